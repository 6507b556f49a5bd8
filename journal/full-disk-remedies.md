# The remedies for a full disk did not work

**Found by** a model tester of disk faults, which followed the runbook.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restarted full node applied no missed delete. | Anti-entropy retried a page of hints until its writes succeeded. | Hints whose writes do not fit are deferred, and later ones are applied. |
| It gave no tablet to an added node. | The planner balanced only tablets whose replicas had all caught up. | A complete replica on a full node counts as caught up for that purpose. |
| With all replicas below `min_free_disk`, GC could not write 1 KB. | Nodes refused all content writes alike. | GC's bitmaps, and compactions of segments with dead objects, may use half of `min_free_disk`. |

**Cost.** `WriteCells.use_reserved_space` is sent from cluster version 3. Before that, GC is still refused. Skipping deferred hints [needs an upgraded peer](hint-paging.md). A compaction whose output exceeds the reserved space fails, and its chunks occupy that space until a sweep.

**Tests.** `FullNodeTest` for the table, and `ReservedSpaceTest` for the store.
