# A failed GC kept the reserved space

**Found by** a model's review of the code. On a full cluster, a GC whose output did not fit left it there for two sweeps, so no
other GC could write either.

**Cause.** Only the sweep deleted the chunks of a failed compaction.

**Fix.** A compaction that fails while it writes waits for its running batches, and deletes its chunks. No other write has its
write ID, and it has not tried to publish. The output of a failed publication or a crash is still left to the sweep.

**Cost.** A writer keeps the key of each chunk. During an outage, the failure is reported up to one table timeout later.

**Test.** `ReservedSpaceTest.outputThatDoesNotFitIsDeleted`.
