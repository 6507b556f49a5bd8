package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.ReadIndex;
import dev.packtable.cluster.proto.ReadIndexRequest;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A follower's half of Raft's read-index protocol. A round asks the leader for its commit index, and ends when this replica has
 * committed that far. Reads that arrive during a round share the next one, which starts when the leader has answered or is late.
 * See journal/follower-reads.md.
 */
final class FollowerBarrier {
    private static final Duration TICK_PERIOD = Duration.ofMillis(5);

    /** Above the round trip between zones, so that a healthy leader gets no probes. */
    private static final Duration PROBE_DELAY = Duration.ofMillis(40);

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final class Round {
        final CompletableFuture<ReadIndex> result;
        final Endpoint leader;
        final int term;
        final long startNanos;

        @Nullable
        ReadIndex readIndex;

        Round(CompletableFuture<ReadIndex> result, Endpoint leader, int term, long startNanos) {
            this.result = result;
            this.leader = leader;
            this.term = term;
            this.startNanos = startNanos;
        }
    }

    private final RaftReplica replica;
    private final RaftStateMachine stateMachine;
    private final Scheduler scheduler;
    private final RaftNetwork network;

    /** Oldest first. */
    private final List<Round> rounds = new ArrayList<>();

    private final RoundTripEstimate roundTrips = new RoundTripEstimate();
    private @Nullable CompletableFuture<ReadIndex> nextResult;
    private Scheduler.Timer tickTimer = Scheduler.Timer.NONE;

    FollowerBarrier(RaftReplica replica, RaftStateMachine stateMachine, RaftContext context) {
        this.replica = replica;
        this.stateMachine = stateMachine;
        scheduler = context.scheduler();
        network = context.network();
    }

    /** Completes once the runner has been passed every write that was acknowledged, or read, before this call. */
    CompletableFuture<ReadIndex> awaitReadIndex() {
        if (nextResult == null) {
            nextResult = new CompletableFuture<>();
            if (rounds.isEmpty() || rounds.getLast().readIndex != null) {
                scheduler.execute(this::startRound);
            }
        }
        return nextResult;
    }

    boolean hasRounds() {
        return !rounds.isEmpty();
    }

    private void startRound() {
        CompletableFuture<ReadIndex> result = nextResult;
        if (result == null) {
            return;
        }
        nextResult = null;
        Endpoint leader = replica.findLeader();
        if (leader == null || leader.equals(replica.getEndpoint())) {
            result.completeExceptionally(RpcException.ofRefusal("the leader has changed"));
            return;
        }
        Round round = new Round(result, leader, replica.getTerm(), scheduler.getNanoTime());
        rounds.add(round);
        Request request = Request.newBuilder()
                .setTabletId(replica.getGroupId())
                .setReadIndex(ReadIndexRequest.newBuilder()
                        .setSender(Endpoint.encode(replica.getEndpoint()))
                        .setTargetToken(leader.token())
                        .setTerm(round.term))
                .build();
        scheduler.onSuccess(network.call(leader.nodeId(), request, TIMEOUT), reply -> handleReply(round, reply));
        scheduleTick();
    }

    /** An index also serves the earlier rounds, whose messages may have been lost. */
    private void handleReply(Round round, Reply reply) {
        boolean isLast = rounds.isEmpty() || rounds.getLast().equals(round);
        if (reply.isOk()) {
            roundTrips.recordSample(scheduler.getNanoTime() - round.startNanos);
            for (Round earlier : rounds.subList(0, rounds.indexOf(round) + 1)) {
                if (earlier.readIndex == null) {
                    earlier.readIndex = reply.response().getReadIndex();
                }
            }
            finishCommittedRounds();
        } else {
            replica.probeLeader();
            failRounds(
                    other -> other.equals(round) && round.readIndex == null,
                    "no read index from " + round.leader.nodeId() + ": "
                            + reply.response().getError());
        }
        if (isLast) {
            startRound();
        }
    }

    private void scheduleTick() {
        tickTimer.cancel();
        tickTimer = scheduler.schedule(TICK_PERIOD, this::runTick);
    }

    private void runTick() {
        finishCommittedRounds();
        failRounds(round -> !round.leader.equals(replica.findLeader()), "the leader has changed");
        failRounds(round -> scheduler.hasElapsed(round.startNanos, TIMEOUT), "the replica is behind its leader");
        if (rounds.stream()
                .anyMatch(round -> round.readIndex == null && scheduler.hasElapsed(round.startNanos, PROBE_DELAY))) {
            replica.probeLeader();
        }
        if (hasRounds()) {
            scheduleTick();
            if (nextResult == null && isRequestOverdue()) {
                nextResult = new CompletableFuture<>();
            }
        }
        startRound();
    }

    /** Returns whether to ask again. The intervals grow with the age of the oldest round. */
    private boolean isRequestOverdue() {
        Round last = rounds.getLast();
        return last.readIndex == null
                && scheduler.getNanoTime() - last.startNanos
                        > Math.max(roundTrips.getOverdueNanos(), last.startNanos - rounds.getFirst().startNanos);
    }

    /** Called when the log or the commit index may have grown. */
    void finishCommittedRounds() {
        for (Round round : List.copyOf(rounds)) {
            ReadIndex readIndex = round.readIndex;
            if (readIndex != null && tryCommit(readIndex, round.term)) {
                rounds.remove(round);
                round.result.complete(readIndex);
            }
        }
        if (rounds.isEmpty() && nextResult == null) {
            tickTimer.cancel();
        }
    }

    /**
     * The leader would announce the commit only after this replica's sync. An entry of the leader's term proves that the logs match up
     * to it, provided that the term's ID is the leader's too: numbers are used again after a loss.
     */
    private boolean tryCommit(ReadIndex readIndex, int term) {
        RaftState raft = replica.getRaftState();
        long index = readIndex.getLogIndex();
        if (index > raft.commitIndex()
                && !replica.isStopped()
                && raft.term() == term
                && raft.leader() != null
                && replica.getSummary().getTermId() == readIndex.getTermId()
                && raft.effectiveGroupMembers().getLogIndex()
                        == raft.committedGroupMembers().getLogIndex()
                && raft.log().containsLogEntry(index)
                && raft.log().getLogEntry(index).getTerm() == term) {
            raft.commitIndex(index);
            ((RaftNodeImpl) replica.getNode()).applyLogEntries();
        }
        return stateMachine.getCommittedIndex() >= index;
    }

    private void failRounds(Predicate<Round> filter, String error) {
        List<Round> failed = rounds.stream().filter(filter).toList();
        rounds.removeAll(failed);
        failed.forEach(round -> round.result.completeExceptionally(RpcException.ofRefusal(error)));
    }
}
