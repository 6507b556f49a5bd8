# A restarted full node was never ready

**Found by** a failure of `RecoveryTest`, after which the test and the runbook were changed instead of the product.

**Symptom.** A node below `min_free_disk` that had missed a chunk stayed unready after a restart, although the same node was ready before it.

**Cause.** Readiness waited for the missed writes, which the full disk refused.

**Fix.** While its disk is full, a node is ready once it has applied or deferred every hint. Its replicas are not reported as caught up until they have the writes, so `cluster status` shows their tablets as degraded. Quorums are unaffected, since they never depended on missed writes. A node that has lost data still has to catch up first.

**Rejected:** letting the missed writes use the reserved space. They can exceed any reserve.

**Cost.** On a full node, `/readyz` does not imply that the node has every write.

**Tests.** `FullNodeTest.restartedNodeIsReadyButDegradedUntilItHasSpaceForMissedWrites`. `ContentScenarioTest.restartedNodeIsNotCaughtUpUntilItHasEveryMissedWrite` used a full disk to delay the repair. It now delays the repair's reads, and has the same assertions.
