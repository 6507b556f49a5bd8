# `recover-tablet` kept an emptied replica instead of the intact one

**Found by** a model tester of the replicated table, once, on real processes. The simulation showed the other two triggers.

**Symptom.** One node stayed down, one restarted empty, and the intact one restarted but could not dial it. The command reached both, and recovered two of three tablets from the empty one. It also kept empty replicas when the intact node had an older epoch of the tablet, and when that node paused or restarted between two tablets of one command. In the restart test, an acknowledged value then read as absent.

**Cause.** A node that is not admitted has loaded no replica, and a report of another epoch is dropped. `hasQuorum` treated both as unknown, but the choice of the survivor ranked them as empty, so host order decided. Each tablet was also judged by one round of pings, so the node that had just supplied one tablet counted as lost for the next after a timeout of 2 s.

**Fix.** Neither the command nor the node that commits the recovery abandons a reachable host whose replica is unknown. The command also remembers every node that has answered it, across its tablets, and treats such a node as unknown while it is unreachable. It polls until its deadline, and then fails with the node's name. An emptied node that is admitted has a known report, so a tablet with only empty replicas is still recovered. The survivor itself may be unknown: once the operator stops the emptied node, the intact one is the only candidate, and the recovery of the placement group admits it.

**Options not taken.** Reporting stored state before admission covers neither another epoch nor a pause. Refusing only a survivor that is not intact would still discard, while it restarts, the replica that has the missing writes of a halted group.

**Limit.** A node that never answers a command [cannot be told from a lost one](recovery-checks.md), even if it answered an earlier command. The error therefore says to wait for it before repeating the command.

**Cost.** A recovery waits for a host that answers but cannot join, or for the operator to stop it. No format or message changed. `TableClient.recoverTablet` became `recoverTablets`, which takes all tablets of a command.

**Tests.** `UnknownReplicaRecoveryTest`. Six of its eight cases fail without the check. The other two show that recovery from empty replicas remains possible.
