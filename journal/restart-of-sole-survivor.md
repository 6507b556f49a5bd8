# The only survivor of a recovery never started again

**Found by** a model tester of the replicated table, on real processes.

**Symptom.** Two of three nodes were lost, `recover-tablet` succeeded, and the survivor restarted before new nodes were added. It never became ready. No node could join, and `recover-tablet` said that every tablet had a quorum.

**Cause.** A starting node waits until one peer has verified it. Its only peers were the lost nodes, and a new one needs the placement group to become a peer.

**Fix.** A node with intact stores whose map names it as the only replica of a recovered placement group needs no verification. It still pings every peer once, so any that is reachable can object or send a newer map.

**Cost.** A machine image that was taken in that state, and is restored while no peer is reachable, serves its old data. Restored images are [outside the fault model](diverged-replicas.md).

**Test.** `TabletRecoveryTest.soleSurvivorRestartsWithoutAnyPeer`, after and in the middle of the command.
