# A deferred deletion outlived a tablet recovery

**Found by** a model tester of the operator's tools. A pool was compacted while one replica was down, the other two were lost,
and `recover-tablet` restored the metadata from before the compaction. `verify` and a push succeeded. One grace period later,
the whole history was deleted.

**Cause.** `DeletionQueue` and `Sweeper` decided what was garbage, waited, and deleted it without another look. The recovery had
made those chunks referenced again. `PoolMaintenance.deletePool` had the same gap between its read and its write.

**Fix.** Each deletion first reads the pool's version, and is dropped if the generation has changed. The sweep does that for each
page of keys, and leaves a pool without a quorum to its next pass. `deletePool` is conditional on the pool having no member.

Reading the references again instead would not do. After a recovery, an unreferenced write can be above the restored write floor,
so it can still be published.

**What remains.** The read and the deletion are two calls. A front end that is paused between them for the whole loss and recovery
still deletes that batch. Closing this needs the content table to compare a metadata generation, which was not built.

**Cost.** One metadata read per compaction, and one per pool with garbage in each page of 4,096 swept keys.

**Test.** `RecoveryFenceTest`.
