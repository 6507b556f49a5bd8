# A returning replica gave up the only copy of acknowledged writes

**Found by** a model that read the fault model, and reproduced in the simulation.

**Symptom.** A and B acknowledge a write while C is down. B is restored from a machine image, and A stops. B and C elect a leader without the write. If every [witness](halted-tablets.md) had restarted, nothing halted, and A truncated its log when it returned.

**Cause.** Raft does not store the commit index, so a restarted replica could not tell acknowledged entries from abandoned ones.

**Fix.** A replica stores its last applied position. After a restart it is still a witness. If an append or a snapshot would replace that entry, `DivergenceCheck` stops the replica, which keeps its log and halts the group. `recover-tablet` then keeps the history whose last write has the higher version. If B and C accepted no write, nothing is lost.

The first version checked only the entries of an append. MicroRaft acknowledges any append below its commit index unseen, so a heartbeat gave the new leader a match index beyond its own log. The previous entry and the length of the leader's log are checked too.

## Three ways in which a witness stayed silent

A second model reviewed the argument below, and reproduced these in the simulation. In each, the old refs stayed without any message.

| Case | Fix | Cost |
| --- | --- | --- |
| A was down for `dead_node_timeout`, and the group replaced it. It deleted its replica when it returned, without a check. | A removed replica sends its position to the group, and is deleted only once a leader has found that in its history. Otherwise the group halts. | One read and one tick before each such deletion. A replica stays on disk while its group has no quorum. |
| A crashed within 50 ms of the only lost write, before its timer stored the position. | The first entry after a pause starts a write of the position at once. Only later ones wait for the timer. | The same limit of 20 small writes a second for each replica. A metadata write that follows another within one sync can wait for that sync. It was not timed. |
| The group had 256 elections meanwhile, and had dropped the term of the position. | A group keeps 16,384 more term starts. Only the leader consults them, before it appends a write, because replicas of 0.2.0 drop them and must apply each write alike. | A leader parses each write once more. A term start takes about 16 bytes in a snapshot, and an estimated 110 on the heap. |

**A mistake.** The first version of the third fix halted on an impossible position whenever the leader saw a loss. Four of 300 overlapping-fault seeds then halted a healthy placement group. A snapshot can end at a membership change, which the leader's state does not count, so a replica's position can be ahead of the leader's without any loss. Checking the real position again in the log had made that harmless, and it still does for recent terms. `positionJustAheadInTheCurrentTermHaltsNothing` tests it.

No format changed. Release 0.2.0 reads the longer list of term starts and keeps its last 256. It keeps the new field of `ReplicaRecord` without updating it, and an older position is still true.

## What stays open

- Until a witness returns, B and C serve the old state. Their disks and messages are exactly those of a run in which A stopped when the image was taken, and there they must serve. No protocol that tolerates one stopped node can tell the runs apart. The review checked this: B could know of its restore only from state outside the image, and a rule that a restarted node waits for both peers would stop the group whenever one node restarts while another is down. `groupServesNoOldValueWhileEveryWitnessIsDown` is expected to fail.
- A is no witness if it crashes before it has stored any position with a lost write, or if it is a follower and is cut off before it learns of that commit. That takes about one sync after the group's first write since the image, or 50 ms if the image fell between two such close writes. One stored position suffices, since A then keeps its whole log. Closing the gap needs a second synced round on two replicas before each acknowledgement, which would double the time of every metadata write for a fault outside the model. It was not built.
- A position that is more than 16,640 terms old is not checked. Halting on such a position would stop a healthy group whenever a node returns from a long absence, and an exact check needs the ID of every term.
- A replaced replica halts the group, but `recover-tablet` considers only the current replicas, so it does not restore that one's writes.

**Tests.** `RestoredMachineTest`: `restartedReplicaKeepsLostWritesForRecovery`, `recoveryKeepsHistoryWithMoreWrites`, `replacedReplicaHaltsGroupBeforeItIsDeleted`, `replicaThatCrashesTenMillisecondsAfterOneWriteKeepsIt` and `clientHaltsGroupAfterHundredsOfTerms`. `MetadataStateTest.snapshotKeepsOldTermsWhichNoWriteChecks`.
