# A move deleted the last good copy

**Found by** a model tester of the replicated table.

**Symptom.** B missed a push. C went down with a good disk, and a bit flipped in A's copy. D replaced C after `dead_node_timeout`. C returned and deleted the chunk, and clones got 500.

**Cause.** `CellCopier` treated a cell with only a corrupt copy like a deleted one. D's catch-up therefore completed, which ended the move. Anti-entropy dropped its hint in the same way.

**Fix.** A cell of which only corrupt copies were found is deferred until every replica has answered. The catch-up stays incomplete, and the hint stays with the peer. A cell that is corrupt everywhere blocks nothing.

**Rejected without building it:** always finishing the move, and having C hand over all its cells before it deletes them. Until C returned, B and D would be a read quorum that calls an acknowledged cell absent. C would also bring back everything that was deleted while it was down.

**Cost.** The move waits while C is down, but only if neither A nor B has a good copy of the cell. Meanwhile the tablet needs both A and B, although D has all its other cells, and D scans its keys again after every 5 s. `remove-node --accept-data-loss` ends the wait once C has been unreachable for `dead_node_timeout`. The first version took any removal for that consent, which a model tester pointed out. Before cluster version 3, the consent [is not in the map](removal-before-finalization.md). A removed node keeps its cells until `Handoff` has compared the keys of the new replicas, and supplied each cell that only some have. If A has been emptied or moved by then, the cell looks deleted and is lost. `PullHints.after_sequence`, which pages past kept hints, is sent [to upgraded peers](hint-paging.md).

**Tests.** `LastGoodCopyTest`: four cases fail without the wait, two check that it ends, one that a plain removal does not end it, and one covers the handoff.

The random schedules could not find this bug, since they corrupted no cell. `OverlappingFaults` adds schedules in which corruption, outages and moves overlap. With the deferral removed, 8 of seeds 1 to 40 failed, 3 of them among the 12 default ones: six with a lost or missing copy, and two with a quorum read that misses an acknowledged cell.
