package dev.packtable.cluster.raft;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.ReadIndex;
import dev.packtable.cluster.proto.ReadIndexRequest;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Serves the linearizable reads of one replica, as leader or follower. Each result completes on the scheduler. */
final class ReplicaReads {
    /** Up to this many reads are carried out while their leadership check is under way, and hold their results meanwhile. */
    private static final int MAX_EARLY_READS = 256;

    private static final int MAX_PENDING_READS = 16_384;

    /** A committed entry waits behind at most this many reads. */
    private static final int MAX_RUNNING_READS = 16;

    /** A read that has waited longer is refused, so that no work is spent on callers that may have given up. */
    private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(3);

    private record QueuedRead(long arrivalNanos, CompletableFuture<Done> admitted) {}

    private final RaftReplica replica;
    private final StateRunner runner;
    private final RaftStateMachine stateMachine;
    private final LeadershipCheck leadershipCheck;
    private final FollowerBarrier followerBarrier;
    private final Scheduler scheduler;
    private final Queue<QueuedRead> queuedReads = new ArrayDeque<>();
    private int pendingReadCount;
    private int runningReadCount;

    ReplicaReads(RaftReplica replica, StateRunner runner, RaftStateMachine stateMachine, RaftContext context) {
        this.replica = replica;
        this.runner = runner;
        this.stateMachine = stateMachine;
        scheduler = context.scheduler();
        leadershipCheck = new LeadershipCheck(replica, scheduler, context.network());
        followerBarrier = new FollowerBarrier(replica, stateMachine, context);
    }

    /** Completes once a majority of the voters has answered. */
    CompletableFuture<Done> confirmLeadership() {
        replica.checkLeader();
        return leadershipCheck.confirm();
    }

    /** Called after an append has been passed to MicroRaft. */
    void recordAppend() {
        if (followerBarrier.hasRounds()) {
            scheduler.execute(followerBarrier::finishCommittedRounds);
        }
    }

    /** Unless {@code acceptsFollower}, only the leader answers. */
    CompletableFuture<MetadataReadResult> read(MetadataRead read, boolean acceptsFollower) {
        if (pendingReadCount >= MAX_PENDING_READS) {
            throw RpcException.ofRefusal("too many reads are waiting");
        }
        CompletableFuture<MetadataReadResult> result =
                acceptsFollower && !replica.getEndpoint().equals(replica.findLeader())
                        ? readAsFollower(read)
                        : readAsLeader(read);
        pendingReadCount++;
        return result.whenComplete((_, _) -> pendingReadCount--);
    }

    /**
     * The state may be read before the leadership check ends: if that succeeds in this term, every write that was acknowledged before
     * this call had been passed to the runner by then.
     */
    private CompletableFuture<MetadataReadResult> readAsLeader(MetadataRead read) {
        int term = replica.getTerm();
        CompletableFuture<Done> confirmed = confirmLeadership();
        CompletableFuture<StateRunner.ReadOutcome> outcome =
                pendingReadCount < MAX_EARLY_READS ? readState(read) : confirmed.thenCompose(_ -> readState(read));
        return confirmed.thenCompose(_ -> outcome).thenCompose(finished -> {
            checkLeaderInTerm(term);
            MetadataReadResult result = finished.result();
            return result == null
                    ? replica.halt(read.getObserved())
                    : replica.completeWhenDurable(finished.summary().getAppliedIndex(), result);
        });
    }

    private void checkLeaderInTerm(int term) {
        replica.checkLeader();
        if (term != replica.getTerm()) {
            throw RpcException.ofRefusal("the term changed during the read");
        }
        replica.checkNotHalted();
    }

    /** Only the leader can halt the group, so a read that proves a loss is refused here, and goes on to the leader. */
    private CompletableFuture<MetadataReadResult> readAsFollower(MetadataRead read) {
        if (!replica.isCaughtUp()) {
            replica.probeLeader();
            throw RpcException.ofRefusal(
                    replica.findLeader() == null
                            ? "not the leader, and knows none"
                            : "not the leader, and has not caught up");
        }
        return followerBarrier
                .awaitReadIndex()
                .thenCompose(readIndex -> readState(read).thenApply(outcome -> {
                    replica.checkNotHalted();
                    MetadataReadResult result = outcome.result();
                    if (result == null || result.getTermId() != readIndex.getTermId()) {
                        throw RpcException.ofRefusal("the replica's history is not the caller's or the leader's");
                    }
                    return result;
                }));
    }

    /**
     * Answers a follower. Its request shows that it knew no higher term after its reads had arrived. Among three voters, the follower
     * and this leader are thus a majority, and no other confirmation is needed.
     */
    CompletableFuture<ReadIndex> getReadIndex(ReadIndexRequest request) {
        if (request.getTargetToken() != replica.getEndpoint().token()) {
            throw RpcException.ofRefusal("not the leader");
        }
        checkLeaderInTerm(request.getTerm());
        ReadIndex readIndex = ReadIndex.newBuilder()
                .setLogIndex(stateMachine.getCommittedIndex())
                .setTermId(replica.getSummary().getTermId())
                .build();
        List<Endpoint> voters = replica.getVoters();
        boolean isConfirmed = voters.size() <= TabletMap.REPLICATION_FACTOR
                && voters.contains(replica.getEndpoint())
                && voters.contains(Endpoint.of(request.getSender()));
        return (isConfirmed ? Done.asFuture() : leadershipCheck.confirm()).thenCompose(_ -> {
            checkLeaderInTerm(request.getTerm());
            return replica.completeWhenDurable(readIndex.getLogIndex(), readIndex);
        });
    }

    /** Sees every entry that the runner was passed before this call. */
    private CompletableFuture<StateRunner.ReadOutcome> readState(MetadataRead read) {
        if (runningReadCount < MAX_RUNNING_READS && queuedReads.isEmpty()) {
            return runRead(read);
        }
        QueuedRead queued = new QueuedRead(scheduler.getNanoTime(), new CompletableFuture<>());
        queuedReads.add(queued);
        return queued.admitted().thenCompose(_ -> runRead(read));
    }

    private CompletableFuture<StateRunner.ReadOutcome> runRead(MetadataRead read) {
        CompletableFuture<StateRunner.ReadOutcome> outcome = runner.read(read);
        if (outcome.isDone()) {
            return outcome;
        }
        runningReadCount++;
        return outcome.whenCompleteAsync((_, _) -> finishRead(), scheduler);
    }

    private void finishRead() {
        runningReadCount--;
        while (runningReadCount < MAX_RUNNING_READS && !queuedReads.isEmpty()) {
            QueuedRead queued = queuedReads.remove();
            if (scheduler.hasElapsed(queued.arrivalNanos(), MAX_QUEUE_DELAY)) {
                queued.admitted().completeExceptionally(RpcException.ofRefusal("the node is overloaded"));
            } else {
                queued.admitted().complete(Done.DONE);
            }
        }
    }
}
