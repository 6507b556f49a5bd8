# A power loss could hide a short rollback

**Found by** a model that read the fault model, which excluded this case. It was not reproduced on a real power loss.

**Symptom.** If a node lost power and its `data_dir` lost under 0.5 s of synced writes, it voted without them.

**Cause.** The watermark was raised in a mapped page before each acknowledgement, but synced only every 500 ms.

**Fix.** `WatermarkFile.raise` syncs. The writes of one group commit share that sync. The two syncs cannot overlap: a watermark ahead of its store would make every node discard its Raft store after a power loss of the whole cluster.

**Cost.** Each group commit waits for a second sync, on the disk of `state_dir`. On an overloaded 2-core VM with ext4, the median of 40 such syncs was 1.7 ms, against 1.1 ms for an append with `fdatasync`. A node whose `state_dir` fails a sync reopens its stores.

**Tests.** `WatermarkFileTest` asks the kernel whether the page is dirty. `SequencedStoreTest.writesWaitForWatermarkAndShareItsSync` checks the order and the sharing.
