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

**The first fix left a gap.** The read and the deletion are two calls, so a front end that was paused between them for the whole
loss and recovery still deleted that batch. So did a delayed request, and the hint of a delete that had reached one replica. The
content table now has a deletion fence, which is the map epoch of the last recovery of a metadata tablet.

| Where the delete waits | What cancels it |
| --- | --- |
| In the front end | It takes the fence before its metadata read. The client compares that before each attempt, and never refreshes it. |
| In the network, or in a client with an old map | The recovery raises the epoch of every content tablet, so replicas refuse the request. |
| In a hint | The hint records the fence, and a peer skips its deletes if the fence has risen. |

A fence in each request, without new tablet epochs, would not do: a node that has not received the new map would accept the delete
after `verify` had passed. With new epochs, a replica must have that map to answer `verify`. A delete that arrives earlier is part
of the loss, which salvage and `verify` then see.

**Cost.** One metadata read per compaction, and one per pool with garbage in each page of 4,096 swept keys. A recovery makes the
content requests in flight retry, and leaves the cancelled deletes to the next sweep. Hints have the fence only from cluster version 3.

**Tests.** `RecoveryFenceTest` for the store, and `DeletionFenceTest` for each row of the table.
