# A power loss could hide a short rollback

**Found by** a model that read the fault model, which excluded this case. It was not reproduced on a real power loss.

**Symptom.** If a node lost power and its `data_dir` lost under 0.5 s of synced writes, it voted without them.

**Cause.** The watermark was raised in a mapped page before each acknowledgement, but synced only every 500 ms.

**Fix.** `WatermarkFile.raise` syncs. The writes of one group commit share that sync. The two syncs cannot overlap: a watermark ahead of its store would make every node discard its Raft store after a power loss of the whole cluster.

**Cost.** Each group commit waits for a second sync, on the disk of `state_dir`. On an overloaded 2-core VM with ext4, the median of 40 such syncs was 1.7 ms, against 1.1 ms for an append with `fdatasync`. A node whose `state_dir` fails a sync reopens its stores.

**Tests.** `WatermarkFileTest` asks the kernel whether the page is dirty. `SequencedStoreTest.writesWaitForWatermarkAndShareItsSync` checks the order and the sharing.

## Overlapping the syncs

The two syncs of one write still cannot overlap. "Watermark at n, store at n - 1" would then follow from a power loss between them, and also from the loss of an acknowledged write, and nothing could tell the two apart. It would take a watermark file that holds the batch itself, so that a start can replay it. That was not built.

The watermark of one group commit can overlap the store's sync of the next, on a thread of its own. One `SequencedStore` on RocksDB, Poisson arrivals of 500-byte writes for 1 s, three alternating runs, on a shared machine:

| Writes per second | Median in sequence, ms | Overlapped, ms | CPU in sequence, ms | Overlapped, ms |
| --- | --- | --- | --- | --- |
| 50 | 3.4 to 4.8 | 2.9 to 3.6 | 30 to 40 | 40 |
| 500 | 2.7 to 3.2 | 1.9 to 2.1 | 160 to 220 | 230 to 270 |
| 2,000 | 2.1 to 2.6 | 1.7 to 2.0 | 300 to 330 | 410 to 440 |
| 10,000 | 2.1 to 2.3 | 2.1 to 2.4 | 510 to 530 | 620 to 680 |

It saves a quarter of the latency at medium rates, and costs a quarter more CPU, since the groups get smaller. The Raft store does it, because a pool's commits wait for each other. The content store does not: it takes more writes, and they are independent.
