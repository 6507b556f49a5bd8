# A fork had refs from before its creation

**Found by** model testers of the API and of the store. A push to the parent was acknowledged while the fork was still absent,
and the fork then had the old `main` and a deleted branch.

**Cause.** The write that creates a fork required an unchanged repository record, but a small push changes only ref cells.

**Fix.** It also requires that no branch or tag of the parent has been written since they were read. Other refs are not inherited,
so updates of `refs/pull/` do not conflict.

**Failed attempts.** At first each attempt also reserved the name again, which took two more writes. One client that updated the
parent in a loop then made a fork fail 100 times in a row. A retry now keeps its reservation unless that was fenced. Another
model tester still starved a fork for 54 s on a busy machine, since a parent with a hidden branch needs a new ref layer in each
attempt. From its second conflict on, a fork therefore writes a `PushPause`, which its commit deletes.

Fencing the fork whenever a reader finds its name absent would need no pause. It was not built, because a forge that polls for the
fork would starve it.

**Cost.** While a fork retries, a new push to its parent waits for it, for at most 5 s. Each read of a repository has one more key
range. Front ends of 0.2.0 ignore the pause.

**Test.** `ForkOrderTest` pushes before each table call of a fork.
