# `recover-tablet` denied the loss of an acknowledged write

**Found by** a model's review of the code, and reproduced in the simulation.

**Symptom.** After the loss of a zone during a move, the command printed "No acknowledged write is lost", and an acknowledged write was gone.

**Cause.** The claim required only that the best surviving log names four voters, and that the two lost ones, C and D, share a zone. But C and D are a quorum of any three voters that include both, and the survivors need not know that such a group was active:

- The move takes a replica out of that zone. The promotion reaches only the leader and the learner, and C and D elect another leader.
- The move puts a second replica into that zone. C and D commit the removal of the source by themselves.

**Fix.** Both survivors must be committed voters, and replicas both before and after the move. Every quorum then includes one of them. Otherwise the command names the log index after which writes may be lost.

**Cost.** The command can report a possible loss where there was none.

**Tests.** `PartialMembershipChangeTest` has both sequences.

## The synthetic acknowledgement is safe

The same review suspected `MembershipDriver.commitPromotion`, which [acknowledges a promotion in the source's name](zone-loss-during-move.md). No loss was found. The acknowledgement covers only entries up to the promotion, which two of the three former voters hold. Two more cases of the test check that a promotion on one former voter does not commit, and that the source cannot win an election afterward. The first fails when the condition on the second voter is removed.
