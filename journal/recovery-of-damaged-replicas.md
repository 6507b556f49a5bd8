# `recover-tablet` discarded cells that a reachable replica still had

**Found by** a model's review of the code, and reproduced in the simulation.

**Symptom.** After the recovery of a content tablet, acknowledged cells were absent although a running node had held them. With two damaged replicas, only the cells of one were kept. With one intact replica, the writes that it had missed and its corrupt cells were lost, unless anti-entropy or the scrubber had copied them in time.

**Cause.** A content store that loses writes keeps its other cells. The recovery kept one replica, and the others deleted everything. Among damaged replicas, a size estimate chose the survivor, and a node has none in its first second.

**Fix.** Before it requests the recovery, the command scans every other reachable replica. `ReplicaMerge` has the survivor verify those keys, and copies each good cell that it lacks. The choice of the survivor now affects only how much is copied. If the copy fails until the deadline, as on a full disk, the command refuses and names the nodes.

**Rejected by reasoning.** A better choice of the survivor would still lose the cells of the others. A handoff after the recovery would race with salvage, which moves refs back past missing chunks. It could also deliver index cells after a push has scanned the index for used object numbers.

**Cost.** The survivor reads each cell that another reachable replica has, and the missing ones pass through the command. An emptied or unreachable replica costs one request or none. It was not timed. A rolled-back replica can bring deleted cells back, as in an ordinary catch-up. No format or message changed.

**Tests.** `DamagedReplicaRecoveryTest`. All four cases fail without the merge.
