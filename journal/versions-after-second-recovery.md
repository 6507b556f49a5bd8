# A second recovery from an empty replica reused versions

**Found by** a model tester of the replicated table, by reading, and reproduced in the simulation.

**Symptom.** A metadata tablet was recovered, later lost all its data, and was recovered again. A client that had used it in between then halted it.

**Cause.** A recovery adds its skip to the survivor's version offset. An empty survivor has the offset 0, so the second recovery gave the same offset as the first.

**Fix.** The tablet map sums the skips of each group in `TabletRecord.skipped_version_count`, and the new offset is at least that.

**Limit.** Before cluster version 3, the map has no such field. If a client halts the tablet there, another recovery raises the offset.

**Cost.** One field in the tablet map, from cluster version 3.

**Test.** `UnknownReplicaRecoveryTest.recoveryFromEmptyReplicaReusesNoVersionOfAnEarlierRecovery`.
