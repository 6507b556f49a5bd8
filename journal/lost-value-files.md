# A node without its value files was ready

**Found by** a model tester of disk faults, by reading.

**Symptom.** A node whose value files were deleted or truncated reported healthy replicas at once. Only the scrubber restored them, at 8 MB/s, so an operator could take the next disk away too early.

**Cause.** The watermark covers RocksDB only.

**Fix.** A starting node compares each value's location with the sizes of the files, and never reuses the ID of a damaged file. `LostValueRepair` copies the lost values, and the node is not ready until every peer has answered for those that it still lacks.

Treating the whole store as rolled back was rejected. Catch-up skips stored keys, so their records would have to be deleted, and a volume that was merely unmounted would lose them for good. The node can stay in read quorums, because it answers "corrupt" for such a cell and never "absent".

The first version held back the replicas' health but not the node's readiness. Its test passed on a slow machine, where the copy ended before the elections did, and failed on a fast one. A second test now stops the only node that has the values.

**Cost.** One scan of the location records before the node listens.

**Tests.** `DiskFaultTest.nodeWithLostValuesHasEveryCellOnceReady`, `nodeWithLostValuesIsNotReadyUntilTheirLastHolderReturns` and `SpaceReclaimerTest.newValuesDoNotReuseIdOfLostFile`.
