package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.LeaderState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Sends a leader's small appends again while a commit is overdue. MicroRaft has one append in flight per follower, and TCP recovers the
 * loss of a lone packet only after 200 ms, unless a later one arrives. See journal/slow-nodes.md.
 */
final class AppendResender {
    /** Later, TCP and MicroRaft retransmit by themselves. */
    private static final Duration MAX_DELAY = Duration.ofMillis(100);

    /** With more, the packets behind a lost one reveal the loss, and a late commit more likely means an overload. */
    private static final int MAX_UNCOMMITTED_BYTES = 32 << 10;

    private final RaftReplica replica;
    private final Scheduler scheduler;
    private final LongSupplier uncommittedBytes;
    private final RoundTripEstimate commitLatencies = new RoundTripEstimate();

    /** One write is timed at a time, and then the latest one, whose commit includes all earlier ones. */
    private CompletableFuture<?> timedCommit = Done.asFuture();

    private CompletableFuture<?> latestCommit = Done.asFuture();
    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    AppendResender(RaftReplica replica, Scheduler scheduler, LongSupplier uncommittedBytes) {
        this.replica = replica;
        this.scheduler = scheduler;
        this.uncommittedBytes = uncommittedBytes;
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
        if (leader == null || replica.isStopped() || uncommittedBytes.getAsLong() > MAX_UNCOMMITTED_BYTES) {
            return;
        }
        RaftLog log = replica.getRaftState().log();
        leader.getFollowerStates().forEach((endpoint, follower) -> {
            // The heap has few committed commands, so this skips a follower that is far behind.
            if (follower.matchIndex() > 0
                    && follower.isRequestBackoffSet()
                    && log.containsLogEntry(follower.nextIndex())
                    && !LogCommand.isEvicted(log.getLogEntry(follower.nextIndex()))) {
                follower.resetRequestBackoff();
                ((RaftNodeImpl) replica.getNode()).sendAppendEntriesRequest(endpoint);
            }
        });
    }
}
