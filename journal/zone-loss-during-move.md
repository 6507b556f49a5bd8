# The loss of one zone stopped a group that was moving

**Found by** model testers of the replicated table and of the operator's tools.

**Symptom.** A zone was lost just after `add-node` had promoted a node in it. Up to 25 of 60 repositories stayed unreadable, and `recover-tablet` said that every tablet had a quorum.

**Cause.** A move from C to D passes through the voters A, B, C and D, of which C and D share a zone. MicroRaft then elects with three, and commits on two, so C and D alone could also acknowledge a write. `ClusterReports.hasQuorum` counted the three replicas in the map.

**Options.**

1. Remove C before promoting D. Rejected by reasoning: with two voters, the loss of either node stops the group, which is worse.
2. Promote only under a leader outside the zone, which can remove C with B alone. This was the first fix, and it was not enough: in the simulation, the group still stopped if the zone was lost before the promotion had committed, since that takes three of four.
3. In addition, commit the promotion once A and B hold it. That is safe because every majority of the former three voters, and every three of the four, includes A or B. MicroRaft has no such option, so the leader delivers an acknowledgement of exactly that entry in C's name, and removes C as soon as it commits.

**Fix.** Option 3. A leader that an election puts into the shared zone ignores the acknowledgements of the other voter there. `hasQuorum` counts the voters in the most complete reachable log, and a recovery compares logs by term before length.

**What remains.** If A also loses its leadership in those milliseconds, A and B cannot elect a leader. Nor may they restart the group by themselves, since B could still form a quorum with C and D when a partition ends. The group waits for the zone, or for `recover-tablet`, which [in this case](lossless-recovery-claim.md) loses nothing.

Letting A and B elect by themselves, with a vote in C's name, was rejected by reasoning. The promotion's log entry does not say which voter leaves next. If a leader C has appended the removal of A, which A and B need not know, then C and D are a quorum of B, C and D, and both pairs could elect a leader in one term. `PartialMembershipChangeTest` reaches that state. The tablet map names the source, but each node's copy can be stale. A fix is possible with joint consensus, whose entry names both sets of voters. MicroRaft does not implement it.

A second model reviewed this, and built nothing either. The vote in C's name would be safe if the promotion's entry named C, and if no leader could then remove a voter other than C or D. That needs a new field in the log, and another order of steps for a move whose A loses its disk or is cancelled. An error there loses writes, whereas this bug only waits, so it needs more validation than a last change before a release can get. Fencing C before D's promotion would leave two voters, like option 1. The review did find that [a promotion in the leader's own zone](promotion-in-shared-zone.md) could commit writes there alone.

**Cost.** Up to one more leadership transfer per move. Reports have two new fields, which 0.2.0 ignores. A leader that runs 0.2.0 still has the bug.

**Tests.** `ZoneLossDuringMoveTest`. Five cases fail on the former code. The sixth fails when the rule on acknowledgements is removed. What remains has a case that is expected to fail.
