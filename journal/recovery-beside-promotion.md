# `recover-tablet` could stop after the placement tablet

**Found by** the simulation, when another change shifted the timing of `PlacementScenarioTest`, and by a model tester of the operator's tools in 3 of 5 runs on real processes.

**Symptom.** The command had recovered the placement tablet, and then failed on a later one with "recover placement tablet 0 first".

**Cause.** The recovered group regrows from one voter at once. Between the leader's append of a promotion and its arrival at the learner, the reports show two voters, of which only one votes.

**Fix.** If the placement group has a leader, the command polls until its deadline before it reports the missing quorum. `hasQuorum` stays as it is, since a learner that is lost in that state does leave the group without a quorum.

**The opposite error.** A model tester of the replicated table saw the command stop with "has a quorum and needs no recovery", which was false. `hasQuorum` assumes that a node is intact while it starts or has another epoch, as after the registration of an emptied node. The command and the node that commits the recovery now wait for such a node's report.

**Cost.** If the leader really has no quorum, or the node never reports, the error takes the request timeout.

**Tests.** `TabletRecoveryTest.recoveryWaitsForPromotionInTheRecoveredPlacementGroup` and `UnknownReplicaRecoveryTest.commandWaitsForEmptiedNodeThatIsStarting`.
