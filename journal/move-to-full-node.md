# A move to a full node never ended

**Found by** a model tester of the replicated table.

**Symptom.** The destination reached `min_free_disk`, and the move and `remove-node` waited forever, although another node had space.

**Cause.** `MovePlanner.endMoves` cancelled a move only if its destination was dead or being removed.

**Fix.** It also cancels a content move to a full node. That frees the partial copy, after which the same move would start again. Nodes therefore report their space above `min_free_disk`, and a move starts only if the destination has 1.25 times the size of its incoming tablets.

**A mistake.** The first version ended only moves that have a destination. Cancelling the addition of a Raft replica gives a move without one, so such a group kept a single voter forever. A model tester of the replicated table found that, and `PlacementScenarioTest.cancelledAdditionOfReplicaEnds` covers it.

**Cost.** A tablet stays under-replicated if no node has that much space. Reports have one new field, which 0.2.0 ignores.

**Tests.** `FullNodeTest.moveGoesToAnotherNodeIfItsDestinationFillsUp` and `noMoveStartsToNodeThatCannotHoldTheTablet`.
