# `recover-tablet` discarded serving replicas

**Found by** a model tester of disk faults. The stale map below was found by reading every place that deletes cells.

**Symptom.** Run from a machine that could not reach two serving nodes, the command reduced healthy tablets to one replica. In 1 of 6 runs, that undid 28 acknowledged pushes.

**Cause.** The command trusted its own pings, and the node checked nothing.

**Fix.** `TabletRecovery` collects the replicas' reports on the node. It refuses if they have a quorum, if the group still has a working leader, or if another replica is better than the survivor. It also refuses while the node's map is older than the command's: a placement group recovered from that map would undo finished moves, and their destinations would delete their cells. A resent request succeeds without a second recovery.

**A mistake.** The first version took any leader for a quorum. The overlapping-fault simulation showed a leader that kept its role for a minute with only a learner, which would have blocked its recovery. A leader now has to answer a read.

**No fix exists inside a partition.** Take two runs. In the first, B and C are destroyed. In the second, a partition separates them from the command and the survivor A at the same instant. A and the command receive the same messages in both, for any length of time, so they act alike. Recovery exists for the first run, and so proceeds in the second. Nor can B and C stop serving in the second, since for them it equals the loss of A alone. Only knowledge from outside tells the runs apart, which is why the runbook's first step stops the lost nodes. `recoveryIsRefusedInsideAMinorityPartition` is expected to fail.

A second model checked that argument, and found no gap. A refused connection would show that a process is down, but a destroyed machine and a partition both time out. It also considered keeping the data of B and C when they learn of the recovery. None of these was built:

| Option | Why not |
| --- | --- |
| They stop instead of deleting it | That also stops their other tablets, and follows every intended recovery after which a node returns. |
| They hand their cells to the survivor | Salvage has moved the refs back by then, so the sweep deletes those chunks. A late index cell can name an object number that has been reused. |
| They keep a copy of their stores | The pushes stay invisible, since two metadata histories cannot be merged. It would pin a node's whole data on its disk, for a restore that no command performs. |

The cells of replicas that the command does reach [are now kept](recovery-of-damaged-replicas.md).

**Cost.** One more round of pings per tablet, which times out after 2 s.

**Tests.** `TabletRecoveryTest`.
