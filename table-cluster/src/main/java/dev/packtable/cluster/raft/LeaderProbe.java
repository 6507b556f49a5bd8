package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a follower detect a failed leader before the heartbeat timeout. A client sends a request to a follower when the
 * leader is late, so the follower then probes the leader. The probe touches no disk, and an idle group sends none. See
 * journal/tail-latency-under-faults.md.
 *
 * <p>A failed probe only advances this replica's clock. A new term still needs the pre-votes of a majority.
 */
final class LeaderProbe {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderProbe.class);
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(250);
    private static final int ROUND_TRIP_FACTOR = 3;
    private static final Duration TIMEOUT_HALF_LIFE = Duration.ofSeconds(3);
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(1500);

    /** The followers' probes time out together, and simultaneous candidates would split the vote. */
    private static final Duration PRE_VOTE_SPACING = Duration.ofMillis(30);

    private final RaftReplica replica;
    private final RaftTiming timing;
    private final RaftContext context;
    private Scheduler.@Nullable Timer pendingTimer;

    /** Follows the longest recent round trip, so that a slow network or an overload does not repeat elections. */
    private Duration timeout = MIN_TIMEOUT;

    private long timeoutSetNanos;

    LeaderProbe(RaftReplica replica, RaftTiming timing, RaftContext context) {
        this.replica = replica;
        this.timing = timing;
        this.context = context;
    }

    /** Does nothing while a probe is in flight, or if the replica follows no leader. */
    void start() {
        Endpoint leader = replica.findLeader();
        if (pendingTimer != null || leader == null || leader.equals(replica.getEndpoint())) {
            return;
        }

        Scheduler scheduler = context.scheduler();
        long startNanos = scheduler.getNanoTime();
        long halvingCount = (startNanos - timeoutSetNanos) / TIMEOUT_HALF_LIFE.toNanos();
        if (halvingCount != 0) {
            long halvedNanos = timeout.toNanos() >> Math.clamp(halvingCount, 1, Long.SIZE - 1);
            timeout = Duration.ofNanos(Math.max(MIN_TIMEOUT.toNanos(), halvedNanos));
            timeoutSetNanos = startNanos;
        }
        Scheduler.Timer timer = scheduler.schedule(timeout, () -> handleTimeout(leader));
        pendingTimer = timer;
        Request request = replica.createConfirmRequest(leader, replica.getTerm());
        scheduler.onSuccess(context.network().call(leader.nodeId(), request, CALL_TIMEOUT), reply -> {
            if (reply.isFromNode()) {
                handleResponse(timer, scheduler.getNanoTime() - startNanos);
            }
        });
    }

    private void handleResponse(Scheduler.Timer timer, long roundTripNanos) {
        if (ROUND_TRIP_FACTOR * roundTripNanos > timeout.toNanos()) {
            timeout = Duration.ofNanos(ROUND_TRIP_FACTOR * roundTripNanos);
            timeoutSetNanos = context.scheduler().getNanoTime();
        }
        timer.cancel();
        if (timer.equals(pendingTimer)) {
            pendingTimer = null;
        }
    }

    private void handleTimeout(Endpoint leader) {
        pendingTimer = null;
        if (leader.equals(replica.findLeader())) {
            timing.skipHeartbeatTimeout();
            List<Endpoint> followers = replica.getVoters().stream()
                    .filter(voter -> !voter.equals(leader))
                    .toList();
            Duration delay = PRE_VOTE_SPACING.multipliedBy(followers.indexOf(replica.getEndpoint()) + 1L);
            context.scheduler().schedule(delay, () -> startPreVote(leader));
        }
    }

    /** Does what MicroRaft's heartbeat task would do at its next run. */
    private void startPreVote(Endpoint failedLeader) {
        RaftNodeImpl node = (RaftNodeImpl) replica.getNode();
        if (failedLeader.equals(replica.findLeader())
                && node.isLeaderHeartbeatTimeoutElapsed()
                && node.state().role() == RaftRole.FOLLOWER) {
            LOG.info(
                    "group {}: leader {} did not answer a probe within {} ms",
                    replica.getGroupId(),
                    failedLeader,
                    timeout.toMillis());
            node.leader(null);
            node.runPreVote();
        }
    }
}
