# A group's move waited for a dead learner

**Found by** a model that read the planner. It was reproduced in the simulation only.

**Symptom.** During a move of a Raft group, another replica lost its store and died before its promotion. The move and `remove-node` never ended, and the dead replica was not replaced.

**Cause.** A move ended only when all its target replicas voted, and a moving tablet starts no second move.

**Fix.** Once the destination votes and the learner's node is dead, the move replaces that node and keeps its source. If the source has already been removed, the move ends, and the next one replaces the dead node.

A model tester of the replicated table suspected a second case, which the simulation confirmed. If the source and the destination both died as learners, each cancellation started a move back to the other, and the group kept two voters. Such a move now ends, and the next one replaces its destination.

**Cost.** None known.

**Tests.** `PlacementScenarioTest.groupMoveEndsIfAnotherReplicaDiesAsLearner` and `groupMoveEndsIfItsSourceAndDestinationDieAsLearners`.
