package dev.packtable.cluster.raft;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.report.RaftNodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Run by a group's leader: hands leadership to the tablet's first replica, and away from a slow node. */
final class LeaderBalancer {
    private static final Duration TRANSFER_DELAY = Duration.ofSeconds(10);

    private final RaftReplica replica;
    private final Scheduler scheduler;
    private final RaftNetwork network;
    private long successorUsableSinceNanos;
    private int term;

    LeaderBalancer(RaftReplica replica, RaftContext context) {
        this.replica = replica;
        scheduler = context.scheduler();
        network = context.network();
    }

    /** Called periodically while this replica is leader and no membership change is due. */
    void moveLeadershipIfDue(Tablet tablet, Predicate<String> isNodeSlow) {
        if (term != replica.getTerm()) {
            term = replica.getTerm();
            successorUsableSinceNanos = scheduler.getNanoTime();
        }
        String nodeId = replica.getEndpoint().nodeId();
        boolean isSlow = isNodeSlow.test(nodeId);
        List<String> targetIds = tablet.getTargetReplicas();
        // A node that is not ready is busy catching up.
        List<String> candidateIds = (isSlow ? targetIds : targetIds.subList(0, 1))
                .stream()
                        .filter(id -> !id.equals(nodeId) && network.isReady(id) && !isNodeSlow.test(id))
                        .toList();
        if (candidateIds.isEmpty()) {
            successorUsableSinceNanos = scheduler.getNanoTime();
            return;
        }
        // A move may have chosen this leader for its zone, and would never finish if it left at once.
        Duration delay = isSlow && !tablet.isMoving() ? Duration.ZERO : TRANSFER_DELAY;
        scheduler.onSuccess(
                replica.getNode().getReport(), report -> transferIfDue(report.getResult(), candidateIds, delay));
    }

    private void transferIfDue(RaftNodeReport report, List<String> candidateIds, Duration delay) {
        Optional<Endpoint> successor = candidateIds.stream()
                .flatMap(id -> replica.getVoters().stream()
                        .filter(voter -> voter.nodeId().equals(id)))
                .filter(voter -> MembershipDriver.isFollowing(report, voter))
                .findFirst();
        if (successor.isEmpty()) {
            successorUsableSinceNanos = scheduler.getNanoTime();
        } else if (scheduler.hasElapsed(successorUsableSinceNanos, delay) && !replica.isTransferringLeadership()) {
            successorUsableSinceNanos = scheduler.getNanoTime();
            replica.transferLeadership(successor.get());
        }
    }
}
