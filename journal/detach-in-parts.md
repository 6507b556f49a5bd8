# A detach was limited to the objects and refs of one push

**Found by** a model tester of the store. A detach refused a repository with 200,000 refs on a heap of 256 MiB, and any whose
history several pushes had grown beyond the memory or expansion limit of one.

**Cause.** Each round of a detach was one internal push.

**Fix.** `RefCopier` streams the refs in batches. If a push is too large, it first copies the older half of the missing commits
under temporary refs, recursively, and deletes those at the end. No name leads to the copy until the move, so no client sees them.
Each part has its own refs: moving one ref along the history would make the previous side branch unreachable, and send it again.

**What remains.** One commit cannot be split. It fits a front end with the memory of the one that accepted it, and a smaller one
refuses the detach (`detachAcceptsCommitOfLargerFrontend` is expected to fail). Copying its subtrees first would not help, since the
connectivity check still holds all that the commit adds.

**Cost.** Each attempt that is too large first writes its whole pack to scratch space.

**Test.** `LargeSegmentTest.detachCopiesInPartsThatFitTheBudget`.
