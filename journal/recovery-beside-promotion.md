# `recover-tablet` could stop after the placement tablet

**Found by** the simulation, when another change shifted the timing of `PlacementScenarioTest`.

**Symptom.** The command had recovered the placement tablet, and then failed on a later one with "recover placement tablet 0 first".

**Cause.** The recovered group regrows from one voter at once. Between the leader's append of a promotion and its arrival at the learner, the reports show two voters, of which only one votes.

**Fix.** If the placement group has a leader, the command polls until its deadline before it reports the missing quorum. `hasQuorum` stays as it is, since a learner that is lost in that state does leave the group without a quorum.

**Cost.** If such a leader really has no quorum, the error takes the request timeout.

**Test.** `TabletRecoveryTest.recoveryWaitsForPromotionInTheRecoveredPlacementGroup`.
