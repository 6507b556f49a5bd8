# MicroRaft workarounds

The package `dev.packtable.cluster.raft` runs each metadata tablet on MicroRaft 0.9. This file lists everything that the package does because of how that version behaves. Go through it when you upgrade the library: remove one workaround, run its test, and keep it out if the test still passes.

```
mvn test -pl table-cluster -am -Dtest='MetadataScenarioTest,MetadataStorageTest,PlacementScenarioTest,ZoneLossDuringMoveTest,StoredReplicaTest,LeadershipTransferTest'
```

A test without a class name is in `MetadataScenarioTest`. `AppendResender`, `LeaderProbe`, `LeaderFlush`, `FollowerBarrier`, `CatchUpSender`, `RaftStateMachine` and `RaftReplica` use the library's internal class `RaftNodeImpl` and its state, and `RaftTiming` uses `TransferLeadershipTask` and `FlushTask`.

## Safety

| What MicroRaft does | Workaround | Test |
| --- | --- | --- |
| It lets a learner vote, so a replica that lost its log can help elect a leader that lacks writes. | `RaftHost` gives such a replica a new `Endpoint` token. | `nodeThatLostWritesNeverHelpsElectLeaderThatLacksThem` |
| It commits on two of four voters, which may share a zone. | `RaftHost` drops the acknowledgements for which `MembershipDriver.wouldCommitInOneZone` holds. A leader in that zone appends no write until its promotion has committed. | `ZoneLossDuringMoveTest.leader*AcknowledgesNoWriteThatOnlyThisZoneHolds` |
| It swallows exceptions of the state machine, and the replica then diverges. | `StateRunner` stops the node. | `replicaStopsWhenItsStateMachineFails` |
| It fetches a snapshot's chunks from several replicas, which must then have identical ones. | `RaftReplica` turns that off, and only a leader's `CatchUpSender` answers a request for a chunk. | `emptiedReplicaCatchesUpOnLongLogInFewRoundTrips` |
| Its lease reads can be stale, and its linearizable reads wait for the followers' disks. | `LeadershipCheck` implements the read-index protocol. | `pausedFormerLeaderNeverServesOldValue` |
| It stores a received snapshot before it truncates the log that conflicts with it. | `StoredReplica.load` drops that log. | `StoredReplicaTest.logIsDroppedIfItConflictsWithTheSnapshot` |
| It deletes the chunks of an abandoned transfer even if a local snapshot now has their index. | `RaftLogStore` skips that delete. | `AbandonedSnapshotTest` |
| It trusts a new leader to hold every committed entry. | `DivergenceCheck` reads the internal `RaftLog`, and stops the replica if the leader does not. | `RestoredMachineTest` |

## Liveness

| What MicroRaft does | Workaround | Test |
| --- | --- | --- |
| It cannot restore a learner whose snapshot already promotes it. | `StoredReplica.toRaftState` restores it as a voter. | `StoredReplicaTest.learnerThatItsSnapshotPromotesIsRestoredAsVoter` |
| It commits the promotion of a fourth voter only on three, which the loss of one zone prevents. | Once two former voters hold the promotion, `MembershipDriver.commitPromotion` acknowledges it for the voter that is removed next. | `ZoneLossDuringMoveTest.groupKeepsServingWheneverTheZoneIsLost` |
| A new leader whose log is full cannot start its term. | `LogLimits` admits a quarter of the log's capacity. | `leaderWithManyUncommittedWritesCanStartNewTerm` |
| It counts the leader's own log toward a commit only after it has sent those entries itself. | `CatchUpSender` submits its flush task. | `MetadataStorageTest.newLeaderCommitsAnEntryThatItSendsOnlyFromTheStoredLog` |
| It restarts a transfer at each newer snapshot, and keeps little log before one. | `LogCompactor` truncates the stored log by its own rules. `CatchUpSender` replaces each message that needs that log or a snapshot. | `MetadataStorageTest.oneTransferIsEnoughBesideAThousandWritesPerSecond` |
| It can restore only a bounded log. | `RaftReplica.dropExcessEntries` and `LogLimits.canAppend` keep the log after the checkpoint shorter. | `MetadataStorageTest.followerWithASlowStateMachineBoundsItsLogAndCatchesUpLater` |
| It ignores the term of a refused pre-vote, so two voters can refuse each other forever. | `RaftReplica.adoptTermOfRefusal` adopts the term. | `voterWithLongerLogButLowerTermIsElected` |
| A re-elected leader takes the refusal of its own old append for a log mismatch, and logs an error. | `RaftReplica.send` removes the index from such a refusal. | `refusalOfAppendFromOldTermReportsNoLogMismatch` |
| It never ends a leadership transfer whose target is removed. | `MembershipDriver` changes no members during a transfer. | `targetOfLeadershipTransferMayLoseItsDisk` |
| It retries a finished leadership transfer if the sender is soon elected again, and logs an error. | `RaftTiming` drops a retry whose term has ended. | `LeadershipTransferTest.leaderThatIsElectedAgainDoesNotRetryItsFinishedTransfer` |
| It terminates a replica that applies its own removal, even if a later entry adds it again. | `MembershipDriver` never adds a removed endpoint again, and `RaftHost` replaces the replica. | `PlacementScenarioTest.deadNodeMayReturnAtAnyStepOfItsReplacement` |

## Latency and memory

| What MicroRaft does | Workaround | Test |
| --- | --- | --- |
| It blocks the group's thread for each flush. | `RaftLogStore` flushes in the background, and `RaftReplica` holds back the messages that depend on the flush. | `writeWaitsForTwoDisksButReadWaitsForNone` |
| It counts the leader's copy of an entry as soon as `flush` returns. | `LeaderFlush` replaces its flush task, and counts that copy once it is durable. | `writeThatBothFollowersHoldDoesNotWaitForTheLeadersDiskAndSurvivesItsCrash` |
| It takes heartbeat periods in whole seconds. | `RaftTiming` runs its clock at twice the real rate. | `replacesLeaderWithinThreeSecondsWithoutRequests` |
| A follower learns of a commit only after it has acknowledged the entry. | `FollowerBarrier` commits up to a read index that is in the log. | `FollowerReadTest.followerAnswersBeforeItsOwnSync` |
| It sends a follower nothing while an append is unanswered. | `AppendResender` repeats the append when a commit is overdue. | `GrayFailureTest.requestsDoNotWaitForRetransmissionsToOneZone` |
| It detects a failed leader only by the heartbeat timeout. | `LeaderProbe` starts a pre-vote after a failed probe. | `waitingRequestReplacesLeaderBeforeHeartbeatTimeout` |
| It looks for the end of a follower's log by one entry per round trip. | `CatchUpSender.skipToEndOfFollowerLog` sets its next index. | `emptiedReplicaCatchesUpOnLongLogInFewRoundTrips` |
| It refuses writes for a heartbeat period if a transfer starts with uncommitted entries. | `RaftReplica.transferLeadership` waits for those entries first. | `leadershipTransferDelaysConcurrentWritesOnlyBriefly` |
| It applies entries on the group's thread. | `RaftStateMachine` passes them to a `StateRunner`, and returns a future. | `RandomScheduleTest.invariantsHoldWithFrequentCheckpointsAndSnapshots` |
| It takes snapshots on that thread, by entry count only, and damages its log if two are close together. | `StateRunner` writes checkpoints instead. `RaftStateMachine.truncateHeapLog` sets an empty snapshot just before MicroRaft would take one. | `logOfLargeEntriesIsCompactedAcrossLeaderChanges` |
| It keeps the whole log on the heap. | `LogCommand` evicts committed commands, and `CatchUpSender` reads them on another thread. | `leaderReadsOlderLargeEntriesFromItsStore` |
| It keeps the chunks of a received snapshot on the heap. | `RaftLogStore` evicts each chunk, and `StateLoader` reads them from the store. | `ReceivedSnapshotTest` |
