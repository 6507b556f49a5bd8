# A large emptied node is not ready within 2 minutes

**Found by** a model's review of the code, and reproduced in the simulation at a scale of 1 to 1,024.

**Symptom.** A node with over about 12 GB returns with an empty disk, and is not ready 2 minutes later. Requests succeed meanwhile on the other two replicas.

**Cause.** A node is ready only once it has caught up. `CellCopier` copies at most 100 MiB/s, with one batch of 1 MiB in flight for each of four tablets, and pauses at least as long as each batch took.
With small repositories the threshold is lower: [a node with 3.8 GiB](ten-million-repositories.md#restarts) took 5 minutes.

**Still open.** No rate keeps the promise at every size: a link of 10 Gbit/s carries at most 150 GB in 2 minutes. Two options were rejected without building them.

- Reporting ready before the copy ends breaks the promise that [a ready node has caught up](full-node-readiness.md).
- Removing the limit only raises the threshold. It also takes disk and network from the two replicas that every write then needs.

**Test.** `KnownTableIssuesTest.largeEmptiedNodeCatchesUpWithinTwoMinutes` is expected to fail.
