# A returning replica gave up the only copy of acknowledged writes

**Found by** a model that read the fault model, and reproduced in the simulation.

**Symptom.** A and B acknowledge a write while C is down. B is restored from a machine image, and A stops. B and C elect a leader without the write. If every [witness](halted-tablets.md) had restarted, nothing halted, and A truncated its log when it returned.

**Cause.** Raft does not store the commit index, so a restarted replica could not tell acknowledged entries from abandoned ones.

**Fix.** A replica stores its last applied position within 50 ms. After a restart it is still a witness. If an append or a snapshot would replace that entry, `DivergenceCheck` stops the replica, which keeps its log and halts the group. `recover-tablet` then keeps the history whose last write has the higher version. If B and C accepted no write, nothing is lost.

The first version checked only the entries of an append. MicroRaft acknowledges any append below its commit index unseen, so a heartbeat gave the new leader a match index beyond its own log. The previous entry and the length of the leader's log are checked too.

## What stays open

- Until a witness returns, B and C serve the old state. Their disks and messages are exactly those of a run in which A stopped when the image was taken, and there they must serve. No protocol that tolerates one stopped node can tell the runs apart. `groupServesNoOldValueWhileEveryWitnessIsDown` is expected to fail.
- A replica that crashes forgets what it applied in its last 50 ms or so. Closing that would add another synced write before each acknowledgement.
- A leader accepts a witness's position that is more than 256 terms old.

**Cost.** Up to 20 small writes a second for each busy replica, which share the store's group commit. Release 0.2.0 keeps the new field of `ReplicaRecord` without updating it, and an older position is still true.

**Tests.** `RestoredMachineTest.restartedReplicaKeepsLostWritesForRecovery` and `recoveryKeepsHistoryWithMoreWrites`.
