# A fork had refs from before its creation

**Found by** model testers of the API and of the store. A push to the parent was acknowledged while the fork was still absent,
and the fork then had the old `main` and a deleted branch.

**Cause.** The write that creates a fork required an unchanged repository record, but a small push changes only ref cells.

**Fix.** It also requires that no branch or tag of the parent has been written since they were read. Other refs are not inherited,
so updates of `refs/pull/` do not conflict.

**Failed attempt.** At first each attempt also reserved the name again, which took two more writes. One client that updated the
parent in a loop then made a fork fail 100 times in a row. A retry now keeps its reservation unless that was fenced.

**Cost.** A fork starts again after each concurrent push to its parent's branches or tags. If they never pause for the length
of one attempt, it is refused with 503.

**Test.** `ForkOrderTest` pushes before each table call of a fork.
