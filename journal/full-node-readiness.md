# A restarted full node was never ready, and then ready too early

**Found by** a failure of `RecoveryTest`. A model's review found that the first fix broke a released promise.

**Symptom.** A node below `min_free_disk` that had missed a chunk stayed unready after a restart, although the same node was ready before it.

**Cause.** Readiness waited for the missed writes, which the full disk refused.

**The failed fix.** A full node reported ready once it had applied or deferred every hint. `/readyz` then no longer meant that the node had caught up, and a rolling restart that trusts it could stop a second replica of the missed cells.

**Fix.** Readiness waits for the missed writes again. Until the node has them, they may use a quarter of `min_free_disk`. Later writes may not, or anti-entropy would fill that space with everything that the node refuses. If the missed writes need more, the node stays unready until it has space. It still votes, applies deletes and gives up tablets, so [each remedy](full-disk-remedies.md) ends the wait.

Anti-entropy also sampled the free space only before and after a page of hints. If the disk was full only in between, the deferred writes did not delay readiness. It now counts the deferrals.

**Cost.** After such a restart, GC may have a quarter of `min_free_disk` on that node instead of half.

**Tests.** `FullNodeTest.restartedNodeIsNotReadyUntilItHasSpaceForMissedWrites` and `restartedNodeUsesReservedSpaceOnlyUntilItIsReady`, one byte apart, and `restartedNodeWaitsForWritesThatABriefLackOfSpaceDeferred`.
