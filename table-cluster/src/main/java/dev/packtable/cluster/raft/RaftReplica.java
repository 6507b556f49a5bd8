package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.StateSummary;
import dev.packtable.cluster.proto.CommitRecord;
import dev.packtable.cluster.proto.ConfirmTerm;
import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.JoinGroup;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.Ordered;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.CannotReplicateException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one Raft group.
 *
 * <p>MicroRaft believes that a flush is durable at once (see {@link RaftLogStore}). Three rules make that safe: a
 * message leaves only when all earlier writes are durable, except a leader's append or transfer; a leader counts
 * its own copy of an entry only when that is durable (see {@link LeaderFlush}); and a sole voter, which commits without
 * acknowledgements, reveals nothing before it is durable.
 */
final class RaftReplica implements Transport {
    /** On MicroRaft's clock, so 50 ms. The entries that are applied this soon after a commit record share the next one. */
    private static final long COMMIT_RECORD_DELAY_MILLIS = 100;

    private final long groupId;
    private final Endpoint endpoint;
    private final RaftNetwork network;
    private final RaftTiming timing;
    private final LogLimits limits;
    private final RaftLogStore log;
    private final Scheduler scheduler;
    private final StateRunner runner;
    private final LogCompactor compactor;
    private final CatchUpSender catchUpSender;
    private final RaftStateMachine stateMachine;
    private final SplitGuard splitGuard;
    private final FirstElection firstElection;
    private final ReplicaReads reads;
    private final LeaderProbe leaderProbe;
    private final AppendResender appendResender;
    private final LeaderFlush leaderFlush = new LeaderFlush(this);
    private final RaftNode node;
    /** The index of the first entry of the last term in which this replica was leader. */
    private long termStartIndex = Long.MAX_VALUE;
    /** The leader's commit index when this replica first heard from one. */
    private long catchUpIndex = Long.MAX_VALUE;

    /** The term of the append that MicroRaft is handling. */
    private int lastAppendTerm;

    private boolean commitRecordScheduled;
    private boolean diverged;
    private long uncommittedBytes;
    private int pendingWriteCount;
    private @Nullable Endpoint successor;
    private CompletableFuture<?> lastTransfer = Done.asFuture();
    private CompletableFuture<?> appendBarrier = Done.asFuture();

    RaftReplica(StoredReplica stored, RaftContext context, BatchWriter.ChildHost childHost) {
        groupId = stored.record().getGroupId();
        endpoint = Endpoint.of(stored.record().getEndpoint());
        network = context.network();
        timing = new RaftTiming(context.scheduler(), this::getTerm, leaderFlush::start);
        limits = LogLimits.forGroup(groupId, context.limits());
        scheduler = context.scheduler();
        Consumer<Throwable> onFailure = failure -> {
            if (!(failure instanceof CancellationException)) {
                stop();
                context.reportFailure(failure);
            }
        };
        log = new RaftLogStore(context.store(), scheduler, stored, onFailure);
        BatchWriter writer = new BatchWriter(context, log, this::isStopped, childHost);
        compactor = new LogCompactor(stored, context, log, writer, onFailure);
        catchUpSender = new CatchUpSender(this, context, onFailure);
        runner = new StateRunner(stored, context, writer, this::recordCheckpoint, onFailure);
        stateMachine = new RaftStateMachine(this, stored, runner, compactor, context);
        splitGuard = new SplitGuard(this, stateMachine);
        firstElection = new FirstElection(this, timing);
        reads = new ReplicaReads(this, runner, stateMachine, context);
        leaderProbe = new LeaderProbe(this, timing, context);
        appendResender = new AppendResender(this, scheduler, network);
        node = RaftNode.newBuilder()
                .setGroupId(groupId)
                .setRestoredState(stored.toRaftState())
                .setConfig(limits.applyTo(RaftTiming.newConfig())
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(timing)
                .setClock(timing.createClock())
                .setRandom(new Random(context.random().nextLong()))
                .setTransport(this)
                .setStore(log)
                .setStateMachine(stateMachine)
                .build();
        Futures.onCompletion(node.start(), _ -> {}, onFailure);
    }

    /** Called when a split has just created this replica. */
    void startFirstElection() {
        firstElection.start(scheduler);
    }

    void recordElection() {
        termStartIndex = log.getLastIndex() + 1;
        catchUpIndex = 0;
    }

    private void recordCheckpoint(SnapshotChunkRecord header, long logBytes) {
        compactor.recordCheckpoint(header, logBytes);
        catchUpSender.recordCheckpoint();
        compactLog();
    }

    /** Stores the replica's position once the state has {@code applied} an entry, or else with the next commit record. */
    void recordCommitAfter(CompletableFuture<?> applied) {
        if (!commitRecordScheduled) {
            commitRecordScheduled = true;
            Runnable persist = () -> timing.execute(this::persistCommitRecord);
            Futures.onCompletion(applied, _ -> persist.run(), _ -> persist.run());
        }
    }

    private void persistCommitRecord() {
        boolean isApplying = getSummary().getAppliedIndex() < stateMachine.getCommittedIndex();
        CommitRecord commit = getCommit();
        boolean hasChanged = !commit.equals(log.getRecord().getCommit());
        if (hasChanged) {
            log.persistCommit(commit);
        }
        commitRecordScheduled = hasChanged || isApplying;
        if (commitRecordScheduled) {
            timing.schedule(this::persistCommitRecord, COMMIT_RECORD_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns the last entry that this replica has applied, in this boot or an earlier one. */
    CommitRecord getCommit() {
        CommitRecord stored = log.getRecord().getCommit();
        StateSummary summary = getSummary();
        return stored.getIndex() >= summary.getAppliedIndex()
                ? stored
                : CommitRecord.newBuilder()
                        .setIndex(summary.getAppliedIndex())
                        .setPosition(summary.getPosition())
                        .setLastWriteVersion(summary.getLastWriteVersion())
                        .build();
    }

    /** Returns whether this replica has stopped, to keep committed entries that its leader lacks. */
    boolean hasDiverged() {
        return diverged;
    }

    boolean isHalted() {
        return diverged || getSummary().isHalted();
    }

    long getGroupId() {
        return groupId;
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    RaftNode getNode() {
        return node;
    }

    RaftLogStore getLog() {
        return log;
    }

    StateSummary getSummary() {
        return runner.getSummary();
    }

    /** Returns the range of the applied state. */
    HashRange getRange() {
        return getSummary().getRange(groupId);
    }

    RaftState getRaftState() {
        return ((RaftNodeImpl) node).state();
    }

    int getTerm() {
        return node.getTerm().getTerm();
    }

    int getLastLogTerm() {
        return getRaftState().log().lastLogOrSnapshotTerm();
    }

    List<Endpoint> getVoters() {
        return Endpoint.castAll(node.getEffectiveMembers().getVotingMembers());
    }

    @Nullable
    Endpoint findLeader() {
        return timing.isStopped() ? null : (Endpoint) node.getTerm().getLeaderEndpoint();
    }

    /** Returns whether this replica is leader and has applied an entry of its term, and so every earlier entry. */
    boolean isEstablishedLeader() {
        return endpoint.equals(findLeader()) && getSummary().getAppliedIndex() >= termStartIndex;
    }

    boolean isCaughtUp() {
        return findLeader() != null
                && log.getLastIndex() >= catchUpIndex
                && !runner.isLoading()
                && node.getCommittedMembers().getVotingMembers().contains(endpoint);
    }

    /** MicroRaft terminates when it applies its own removal, even if a later entry adds the same endpoint again. */
    boolean isRemoved() {
        return node.getStatus() == RaftNodeStatus.TERMINATED && !timing.isStopped();
    }

    JoinGroup createJoinRequest() {
        return JoinGroup.newBuilder()
                .setEndpoint(Endpoint.encode(endpoint))
                .setTerm(getTerm())
                .setLastLogIndex(log.getLastIndex())
                .build();
    }

    void stop() {
        timing.stop();
        runner.stop();
        catchUpSender.closeFinishedTransfers();
    }

    boolean isStopped() {
        return timing.isStopped();
    }

    ReplicaReads getReads() {
        return reads;
    }

    private <T> CompletableFuture<T> continueOnScheduler(CompletableFuture<T> future) {
        return future.isDone() ? future : future.whenCompleteAsync((_, _) -> {}, scheduler);
    }

    <T> CompletableFuture<T> completeWhenDurable(long logIndex, T result) {
        CompletableFuture<T> durable = new CompletableFuture<>();
        leaderFlush.runWhenSafe(logIndex, () -> durable.complete(result));
        return durable;
    }

    /**
     * Replicates the proof of a loss, so that the group stays halted across restarts. The result always fails.
     *
     * <p>The replicas check the position again when they apply it. It may only have been ahead of this state, which skips
     * membership changes, whereas a snapshot can end at one. They do not check old terms, so those get an impossible version.
     */
    <T> CompletableFuture<T> halt(HistoryPosition position) {
        HistoryPosition observed = getSummary().hasLostInOldTerm(position)
                ? position.toBuilder().setVersion(Long.MAX_VALUE).build()
                : position;
        checkCanAppend();
        return append(MetadataWrite.newBuilder().setObserved(observed).build().toByteString())
                .thenApply(_ -> {
                    throw createHaltedRefusal();
                });
    }

    void checkNotHalted() {
        if (getSummary().isHalted()) {
            throw createHaltedRefusal();
        }
    }

    private RpcException createHaltedRefusal() {
        return RpcException.ofRefusal(
                "the tablet has lost acknowledged writes, and is halted until 'packtable cluster recover-tablet' is run");
    }

    CompletableFuture<WriteOutcome> write(ByteString command) {
        checkLeader();
        checkNotHalted();
        checkCanAppend();
        HistoryPosition observed = MetadataMessages.parseWrite(command).getObserved();
        if (getSummary().hasLostInOldTerm(observed)) {
            return halt(observed);
        }
        return append(command).thenApply(outcome -> {
            if (outcome.getKind() == WriteOutcome.Kind.HALTED) {
                throw createHaltedRefusal();
            }
            return outcome;
        });
    }

    private void checkCanAppend() {
        if (successor != null
                || !appendBarrier.isDone()
                || !limits.canAppend(
                        Math.max(
                                pendingWriteCount,
                                log.getLastIndex() - getSummary().getAppliedIndex()),
                        uncommittedBytes,
                        log.getLastIndex() - compactor.getRestartIndex())) {
            throw RpcException.ofRefusal("the leader cannot append now");
        }
    }

    private CompletableFuture<WriteOutcome> append(ByteString command) {
        uncommittedBytes += command.size();
        pendingWriteCount++;
        CompletableFuture<Ordered<CompletableFuture<WriteOutcome>>> replicated =
                node.replicate(new LogCommand(command));
        appendResender.watchCommit(replicated);
        return replicated
                .whenComplete((_, _) -> finishWrite(command.size()))
                .exceptionally(failure -> {
                    throw Futures.unwrap(failure) instanceof CannotReplicateException
                            ? RpcException.ofRefusal("the leader cannot append now")
                            : new RpcException(
                                    Status.INDETERMINATE, "the leader stepped down before the write committed");
                })
                .thenCompose(committed -> continueOnScheduler(committed.getResult())
                        .thenCompose(outcome -> completeWhenDurable(committed.getCommitIndex(), outcome)))
                .whenComplete((_, _) -> pendingWriteCount--);
    }

    /** Includes the writes that MicroRaft has not appended yet. */
    int getPendingWriteCount() {
        return pendingWriteCount;
    }

    /** Appends the next split, with the present voters as the child's members. The state ignores a repeated one. */
    void proposeSplit(long mapEpoch) {
        GroupSplit.Builder split = GroupSplit.newBuilder()
                .setDepth(getRange().depth() + 1)
                .setMapEpoch(mapEpoch)
                .setLogTerm(getTerm());
        getVoters().forEach(voter -> split.putVoterTokens(voter.nodeId(), voter.token()));
        try {
            var _ = write(MetadataWrite.newBuilder().setSplit(split).build().toByteString());
        } catch (RpcException _) {
            // The caller repeats it for as long as the range differs from the map.
        }
    }

    /** Refuses writes until {@code change} has committed or failed. */
    void suspendAppendsUntil(CompletableFuture<?> change) {
        appendBarrier = CompletableFuture.allOf(appendBarrier, change);
    }

    /** Waits for uncommitted writes first. MicroRaft would refuse writes for a whole heartbeat period if there were any. */
    void transferLeadership(Endpoint target) {
        successor = target;
        finishWrite(0);
    }

    boolean isTransferringLeadership() {
        return !lastTransfer.isDone();
    }

    private void finishWrite(int sizeBytes) {
        uncommittedBytes -= sizeBytes;
        if (uncommittedBytes == 0 && successor != null) {
            // MembershipDriver tries again if the transfer fails.
            lastTransfer = node.transferLeadership(successor);
            successor = null;
        }
    }

    void probeLeader() {
        leaderProbe.start();
    }

    void checkLeader() {
        if (!isEstablishedLeader()) {
            leaderProbe.start();
            throw RpcException.ofRefusal("not the leader");
        }
    }

    Request createConfirmRequest(Endpoint target, int term) {
        return Request.newBuilder()
                .setTabletId(groupId)
                .setConfirmTerm(
                        ConfirmTerm.newBuilder().setTargetToken(target.token()).setTerm(term))
                .build();
    }

    boolean confirmTerm(ConfirmTerm request) {
        return !timing.isStopped() && request.getTargetToken() == endpoint.token() && getTerm() == request.getTerm();
    }

    /** Called periodically, and after each checkpoint. */
    void compactLog() {
        catchUpSender.closeFinishedTransfers();
        if (!isStopped()) {
            compactor.compact(getSummary().getSizeBytes(), catchUpSender.getLowestFollowerIndex());
        }
    }

    void receive(RaftEnvelope envelope) {
        if (envelope.getTargetToken() != endpoint.token()) {
            return;
        }
        switch (envelope.getKind()) {
            case APPEND_SUCCESS -> leaderFlush.runWhenSafe(envelope.getLogIndex(), () -> deliver(envelope));
            case APPEND_FAILURE -> deliver(catchUpSender.skipToEndOfFollowerLog(envelope));
            case INSTALL_SNAPSHOT_RESPONSE -> catchUpSender.sendRequestedChunk(envelope);
            case PRE_VOTE -> {
                deliver(envelope);
                firstElection.handlePreVote();
            }
            case PRE_VOTE_RESPONSE -> {
                timing.execute(() -> adoptTermOfRefusal(envelope));
                if (!firstElection.isYielding()) {
                    deliver(envelope);
                }
            }
            case APPEND -> {
                catchUpIndex = Math.min(catchUpIndex, envelope.getCommitIndex());
                timing.execute(() -> lastAppendTerm = envelope.getTerm());
                deliver(dropExcessEntries(envelope));
                reads.recordAppend();
            }
            default -> deliver(envelope);
        }
    }

    /** A follower whose state lags far behind its log takes no more entries. The leader sends them again. */
    private RaftEnvelope dropExcessEntries(RaftEnvelope append) {
        long maxCount =
                Math.max(0, compactor.getRestartIndex() + limits.getMaxStoredEntryCount() - append.getLogIndex());
        return append.getEntriesCount() <= maxCount
                ? append
                : append.toBuilder()
                        .clearEntries()
                        .addAllEntries(append.getEntriesList().subList(0, (int) maxCount))
                        .build();
    }

    /**
     * MicroRaft ignores the term of a refused pre-vote. With one voter down, the voter with the higher term and the voter
     * with the longer log would then refuse each other forever. A response may also just echo the proposed term.
     */
    private void adoptTermOfRefusal(RaftEnvelope response) {
        if (response.getTerm() > getTerm() + 1 && node.getStatus() != RaftNodeStatus.TERMINATED) {
            ((RaftNodeImpl) node).toFollower(response.getTerm());
        }
    }

    private void stopIfDiverged(RaftEnvelope envelope) {
        CommitRecord commit = getCommit();
        long commitIndex = Math.max(commit.getIndex(), stateMachine.getCommittedIndex());
        if (envelope.getTerm() >= getTerm()
                && new DivergenceCheck(getRaftState().log(), commitIndex, commit.getPosition())
                        .replacesCommittedEntry(envelope)) {
            diverged = true;
            stop();
            log.persistCommit(getCommit());
        }
    }

    private void deliver(RaftEnvelope envelope) {
        if (envelope.getKind() == RaftEnvelope.Kind.APPEND || envelope.hasSnapshot()) {
            timing.execute(() -> stopIfDiverged(envelope));
        }
        splitGuard.filterMessage(envelope).ifPresent(message -> node.handle(RaftCodec.decode(groupId, message)));
    }

    @Override
    public void send(RaftEndpoint raftTarget, RaftMessage message) {
        Endpoint target = (Endpoint) raftTarget;
        if (message instanceof InstallSnapshotRequest install) {
            catchUpSender.sendNextMessage(target, install.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesRequest append
                && (append.getLogEntries().stream().anyMatch(LogCommand::isEvicted)
                        || catchUpSender.needsSnapshot(append.getPreviousLogIndex()))) {
            catchUpSender.sendNextMessage(target, append.getFlowControlSequenceNumber());
        } else if (!(message instanceof PreVoteRequest || message instanceof VoteRequest)
                || !splitGuard.isAwaitingSnapshot()) {
            sendEnvelope(target, RaftCodec.encode(message));
        }
    }

    void sendEnvelope(Endpoint target, RaftEnvelope.Builder envelope) {
        envelope.setTargetToken(target.token()).setSenderLastLogIndex(log.getLastIndex());
        if (envelope.getKind() == RaftEnvelope.Kind.APPEND_FAILURE && lastAppendTerm < envelope.getTerm()) {
            // The refusal of an old term has the new term. A re-elected sender would take it for a log mismatch at this
            // index.
            envelope.clearLogIndex();
        }
        Request request =
                Request.newBuilder().setTabletId(groupId).setRaft(envelope).build();
        if (envelope.getKind() == RaftEnvelope.Kind.APPEND) {
            leaderFlush.runWhenSafe(
                    getVoterCount() > 1 ? envelope.getCommitIndex() : Long.MAX_VALUE,
                    () -> appendResender.sendAppend(target, request));
        } else if (envelope.getKind() == RaftEnvelope.Kind.TRIGGER_ELECTION) {
            network.send(target.nodeId(), request);
        } else {
            log.runWhenDurable(() -> network.send(target.nodeId(), request));
        }
    }

    private int getVoterCount() {
        return node.getCommittedMembers().getVotingMembers().size();
    }

    @Override
    public boolean isReachable(RaftEndpoint target) {
        return network.isVerifiedBy(((Endpoint) target).nodeId());
    }
}
