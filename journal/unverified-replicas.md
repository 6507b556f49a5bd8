# `verify` passed without checking a replica

**Found by** a model tester of the operator's tools, who paused a node with a corrupt copy. `verify` exited with 0.

**Cause.** `RepairCall` goes on without a replica that fails or takes 2 s, and did not say so. The same held for a replica that refused its repair.

**Fix.** The report names those nodes in `unverified_nodes`. `packtable verify` prints them and exits with 1. It still checks and repairs the other replicas.

**Cost.** `verify` now fails while a node is down.

**Tests.** `ContentScenarioTest.repairNamesReplicaThatDidNotAnswer` and `repairNamesReplicaThatRefusedItsCopies`, and the end of `ClusterLifecycleTest.refillsEmptiedNode`.
