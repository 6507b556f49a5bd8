package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a leader's small appends again while a commit is overdue. MicroRaft has one append in flight per follower, and TCP recovers the
 * loss of a lone packet only after 200 ms, unless a later one arrives. See journal/slow-nodes.md.
 */
final class AppendResender {
    /** Later, TCP and MicroRaft retransmit by themselves. */
    private static final Duration MAX_DELAY = Duration.ofMillis(100);

    /** In a larger append, the packets behind a lost one reveal the loss, and a late commit more likely means an overload. */
    private static final int MAX_APPEND_BYTES = 32 << 10;

    private final RaftReplica replica;
    private final Scheduler scheduler;
    private final RaftNetwork network;

    /** A copy keeps its flow control number. With a new one, MicroRaft would send nothing after the second acknowledgement. */
    private final Map<Endpoint, Request> lastAppends = new LinkedHashMap<>();

    private final RoundTripEstimate commitLatencies = new RoundTripEstimate();

    /** One write is timed at a time, and then the latest one, whose commit includes all earlier ones. */
    private CompletableFuture<?> timedCommit = Done.asFuture();

    private CompletableFuture<?> latestCommit = Done.asFuture();
    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    AppendResender(RaftReplica replica, Scheduler scheduler, RaftNetwork network) {
        this.replica = replica;
        this.scheduler = scheduler;
        this.network = network;
    }

    void sendAppend(Endpoint target, Request append) {
        if (append.getSerializedSize() > MAX_APPEND_BYTES) {
            lastAppends.remove(target);
        } else if (append.getRaft().getEntriesCount() > 0) {
            lastAppends.put(target, append);
        }
        network.send(target.nodeId(), append);
    }

    /** {@code commit} completes on the scheduler. */
    void watchCommit(CompletableFuture<?> commit) {
        latestCommit = commit;
        if (timedCommit.isDone() && !commit.isDone()) {
            timedCommit = commit;
            long startNanos = scheduler.getNanoTime();
            scheduleResend(Duration.ofNanos(commitLatencies.getOverdueNanos()));
            var _ = commit.whenComplete((_, _) -> {
                timer.cancel();
                commitLatencies.recordSample(scheduler.getNanoTime() - startNanos);
                watchCommit(latestCommit);
            });
        }
    }

    private void scheduleResend(Duration delay) {
        if (delay.compareTo(MAX_DELAY) <= 0) {
            timer = scheduler.schedule(delay, () -> {
                scheduleResend(delay.multipliedBy(2));
                resendAppends();
            });
        }
    }

    private void resendAppends() {
        LeaderState leader = replica.getRaftState().leaderState();
        lastAppends.entrySet().removeIf(entry -> {
            RaftEnvelope append = entry.getValue().getRaft();
            FollowerState follower = leader == null ? null : leader.getFollowerStateOrNull(entry.getKey());
            return follower == null
                    || replica.isStopped()
                    || append.getTerm() != replica.getTerm()
                    || follower.matchIndex() >= append.getLogIndex() + append.getEntriesCount();
        });
        lastAppends.forEach((target, append) -> network.send(target.nodeId(), append));
    }
}
