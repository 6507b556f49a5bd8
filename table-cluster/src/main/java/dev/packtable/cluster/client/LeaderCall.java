package dev.packtable.cluster.client;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delivers an idempotent request to the leader of a Raft group. It follows the replicas' hints, and asks the others
 * while the presumed leader does not respond, so a paused leader costs an election and not a call timeout.
 *
 * <p>A follower may forward a write, which reaches a leader that only this client cannot, and bypasses a
 * connection that waits for a retransmission.
 */
final class LeaderCall {
    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(200);

    /** Content reads avoid a node that is this late. */
    static final Duration SLOW_NODE_DELAY = Duration.ofMillis(50);

    private final ClusterConnection cluster;
    private final Deadline deadline;
    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Set<String> outstandingIds = new HashSet<>();
    private final Set<String> forwardingIds = new HashSet<>();
    private final Set<String> hintedIds = new HashSet<>();
    private final Map<String, String> errors = new TreeMap<>();
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private final HedgeDelays hedgeDelays;
    private final long startNanos;

    /** The node that last answered as leader, or was last named as one. */
    private String leaderId;

    /** The leader that the client's other calls knew when this one last looked. */
    private String sharedLeaderId;

    private int nextHostIndex;
    private boolean indeterminate;
    private boolean retrying;

    LeaderCall(ClusterConnection cluster, Deadline deadline, Request.Builder request) {
        this.cluster = cluster;
        this.deadline = deadline;
        this.request = request.build();
        hedgeDelays = request.hasMetadataRead() ? cluster.metadataReadHedgeDelays : cluster.metadataWriteHedgeDelays;
        startNanos = deadline.getScheduler().getNanoTime();
        leaderId = cluster.leaderIds.getOrDefault(
                request.getTabletId(),
                cluster.getMap().getTablet(request.getTabletId()).getHosts().getFirst());
        sharedLeaderId = leaderId;
    }

    /** Fails with {@link UnavailableException} at the deadline, or {@link IllegalArgumentException} if rejected. */
    CompletableFuture<Response> start() {
        cluster.forwardingBudget.recordRequest();
        deadline.setPendingFailure(this::createTimeoutError);
        sendRequest(isAnswering(leaderId) ? leaderId : selectHealthiestHost());
        return result;
    }

    private String selectHealthiestHost() {
        return Collections.min(
                cluster.getMap().getTablet(request.getTabletId()).getHosts(),
                Comparator.comparing(cluster.health::getRankAndPingIfDue)
                        .thenComparing(nodeId -> !cluster.isInOwnZone(nodeId)));
    }

    private boolean isAnswering(String nodeId) {
        return cluster.health.getRankAndPingIfDue(nodeId) != NodeHealth.Rank.PING_OVERDUE;
    }

    /** Returns whether a copy of the request, other than one that succeeded, may have had or may still have an effect. */
    boolean hasUnresolvedCopies() {
        return indeterminate || !forwardingIds.isEmpty() || !outstandingIds.isEmpty();
    }

    private void sendRequest(@Nullable String presumedLeaderId) {
        Tablet group = cluster.getMap().getTablet(request.getTabletId());
        if (deadline.isExpired()) {
            result.completeExceptionally(createTimeoutError());
            return;
        }
        if (deadline.getScheduler().hasElapsed(startNanos, SLOW_NODE_DELAY)) {
            outstandingIds.forEach(cluster.health::markSlow);
        }
        String knownLeaderId = cluster.leaderIds.getOrDefault(group.getId(), sharedLeaderId);
        if (!knownLeaderId.equals(sharedLeaderId)) {
            // Another call has found a new leader, so this copy needs no budget.
            sharedLeaderId = knownLeaderId;
            leaderId = knownLeaderId;
            retrying = false;
            sendRequest(knownLeaderId);
            return;
        }
        if (retrying && !cluster.retries.tryAcquire(group.getId())) {
            scheduleRequest(deadline.getRetryDelay(), presumedLeaderId);
            return;
        }
        selectNode(group.getHosts(), presumedLeaderId).ifPresent(nodeId -> {
            boolean mayForward = shouldForward(nodeId);
            if (mayForward || !isLeaderOnlyBusy()) {
                callNode(nodeId, mayForward);
            }
        });
        Duration hedgeDelay = Collections.max(List.of(hedgeDelays.getDelay(1), deadline.getRetryDelay()));
        scheduleRequest(Collections.min(List.of(hedgeDelay, MAX_HEDGE_DELAY)), null);
    }

    private UnavailableException createTimeoutError() {
        Map<String, String> reasons = new TreeMap<>(errors);
        outstandingIds.forEach(nodeId -> reasons.put(nodeId, "no response"));
        if (!isAnswering(leaderId)) {
            reasons.putIfAbsent(leaderId, "the last known leader answers no ping");
        }
        return deadline.createFailure(cluster.getMap().getTablet(request.getTabletId()), reasons);
    }

    /** Returns whether the leader has the request and answers others, so that a follower could only name it again. */
    private boolean isLeaderOnlyBusy() {
        return outstandingIds.contains(leaderId)
                && leaderId.equals(sharedLeaderId)
                && cluster.hasProvedLeaderWithin(request.getTabletId(), hedgeDelays.getDelay(1));
    }

    /** The first copy for a leader that answers no ping needs no budget. */
    private boolean shouldForward(String nodeId) {
        boolean hasPendingCopy = !forwardingIds.isEmpty() || outstandingIds.contains(leaderId);
        return !forwardingIds.contains(nodeId)
                && !nodeId.equals(leaderId)
                && request.hasMetadataWrite()
                && cluster.getMap().isEnabled(ClusterVersion.V4)
                && ((forwardingIds.isEmpty() && !isAnswering(leaderId))
                        || (hasPendingCopy && isLate() && cluster.forwardingBudget.tryAcquire()));
    }

    /** Unlike the timer's delay, this one has no upper limit, so an overloaded leader gets few second copies. */
    private boolean isLate() {
        return deadline.getScheduler().hasElapsed(startNanos, hedgeDelays.getDelay(1));
    }

    /** A follower that waits for its former leader is not outstanding, since it may be elected meanwhile. */
    private void callNode(String nodeId, boolean mayForward) {
        Set<String> pendingIds = mayForward ? forwardingIds : outstandingIds;
        pendingIds.add(nodeId);
        Request copy = mayForward ? request.toBuilder().setAcceptsFollower(true).build() : request;
        long sentNanos = deadline.getScheduler().getNanoTime();
        deadline.getScheduler().onSuccess(cluster.call(nodeId, copy, deadline.getCallTimeout()), reply -> {
            if (result.isDone()) {
                return;
            }
            pendingIds.remove(nodeId);
            if (reply.isOk()) {
                hedgeDelays.recordLatency(deadline.getScheduler().getNanoTime() - sentNanos, 1);
            }
            handleReply(nodeId, reply);
        });
    }

    /** Takes the hosts in turn. Until one has failed, it skips those that answer no ping. */
    private Optional<String> selectNode(List<String> hosts, @Nullable String presumedLeaderId) {
        if (presumedLeaderId != null
                && hosts.contains(presumedLeaderId)
                && !outstandingIds.contains(presumedLeaderId)) {
            nextHostIndex = hosts.indexOf(presumedLeaderId) + 1;
            return Optional.of(presumedLeaderId);
        }
        boolean skipsSilentNodes = errors.isEmpty() && hosts.stream().anyMatch(this::isAnswering);
        for (int count = 0; count < hosts.size(); count++) {
            String nodeId = hosts.get(nextHostIndex++ % hosts.size());
            if (!outstandingIds.contains(nodeId) && (!skipsSilentNodes || isAnswering(nodeId))) {
                return Optional.of(nodeId);
            }
        }
        return Optional.empty();
    }

    private void scheduleRequest(Duration delay, @Nullable String presumedLeaderId) {
        timer.cancel();
        timer = deadline.getScheduler().schedule(delay, () -> sendRequest(presumedLeaderId));
    }

    private void handleReply(String nodeId, Reply reply) {
        String namedLeaderId = reply.response().getLeaderId();
        timer.cancel();
        if (reply.isOk()) {
            cluster.retries.recordSuccess(request.getTabletId());
            cluster.recordLeader(request.getTabletId(), nodeId, reply.response());
            result.complete(reply.response());
        } else if (reply.getStatus() == Status.INVALID) {
            result.completeExceptionally(
                    new IllegalArgumentException(reply.response().getError()));
        } else {
            indeterminate |= reply.getStatus() != Status.REFUSED && reply.getStatus() != Status.NOT_SENT;
            boolean firstFailure = errors.put(nodeId, reply.response().getError()) == null;
            if (!firstFailure) {
                cluster.searchForNewerMap();
            }
            leaderId = namedLeaderId.isEmpty() ? leaderId : namedLeaderId;
            boolean newLeader = !namedLeaderId.isEmpty() && hintedIds.add(namedLeaderId);
            // Followers name a failed leader until the election, so it only takes its turn among the replicas.
            boolean followHint = newLeader
                    || namedLeaderId.equals(nodeId)
                    || cluster.health.getRankAndPingIfDue(namedLeaderId) == NodeHealth.Rank.GOOD;
            retrying = !firstFailure && !newLeader;
            scheduleRequest(retrying ? deadline.getRetryDelay() : Duration.ZERO, followHint ? namedLeaderId : null);
        }
    }
}
