# A leader that promoted a node of its own zone committed in that zone alone

**Found by** a model's review of the code, and reproduced in the simulation.

**Symptom.** During a move from C to D in one zone, C acknowledged a write that only C and D held. The loss of that zone would have lost it, and `recover-tablet` would have called the recovery lossless.

**Cause.** C promotes D itself if it finds no successor: A and B have not answered for a second, or they share a zone. A leader [ignores the other voter of its zone](zone-loss-during-move.md) only once the promotion has committed, since the promotion may need that voter. Until then D also acknowledged the writes that followed the promotion. MicroRaft kept that match index, and committed them as soon as its quorum fell to two of four.

**Fix.** A leader refuses writes while its membership change is uncommitted, if the result has four voters and two of them are in the leader's zone. A newly elected leader needs no such rule, because it accepts writes only after it has committed an entry of its term.

**Rejected by reasoning.** Capping D's acknowledgement at the promotion's index could stall the group. MicroRaft looks for committed entries only when a match index rises, so the later writes would wait for another append, and the transfer that ends the move refuses appends until they have committed. Never promoting without a transfer would block every move in which A and B share a zone.

**Cost.** In that case, clients retry their writes for the one round trip of the promotion. No format or message changed.

**Test.** `ZoneLossDuringMoveTest.leaderThatPromotesInItsOwnZoneAcknowledgesNoWriteThatOnlyThisZoneHolds`.
