package dev.packtable.cluster.client;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delivers an idempotent request to the leader of a Raft group. It follows the replicas' hints, and asks the others
 * while the presumed leader does not respond, so a paused leader costs an election and not a call timeout.
 */
final class LeaderCall {
    private static final Duration READ_HEDGE_DELAY = Duration.ofMillis(50);
    private static final Duration WRITE_HEDGE_DELAY = Duration.ofMillis(200);

    private final ClusterConnection cluster;
    private final Deadline deadline;
    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Set<String> outstandingIds = new HashSet<>();
    private final Set<String> hintedIds = new HashSet<>();
    private final Map<String, String> errors = new TreeMap<>();
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private int nextHostIndex;
    private boolean indeterminate;
    private boolean retrying;

    LeaderCall(ClusterConnection cluster, Deadline deadline, Request.Builder request) {
        this.cluster = cluster;
        this.deadline = deadline;
        this.request = request.build();
    }

    /** Fails with {@link UnavailableException} at the deadline, or {@link IllegalArgumentException} if rejected. */
    CompletableFuture<Response> start() {
        sendRequest(selectFirstNode());
        return result;
    }

    /** A leader that does not answer pings has probably been replaced, and any other replica knows by whom. */
    private String selectFirstNode() {
        List<String> hosts = cluster.getMap().getTablet(request.getTabletId()).getHosts();
        String leaderId = cluster.leaderIds.getOrDefault(request.getTabletId(), hosts.getFirst());
        Predicate<String> isAnswering =
                nodeId -> cluster.health.getRankAndPingIfDue(nodeId) != NodeHealth.Rank.PING_OVERDUE;
        return isAnswering.test(leaderId)
                ? leaderId
                : hosts.stream().filter(isAnswering).findFirst().orElse(leaderId);
    }

    /** Returns whether a copy of the request, other than one that succeeded, may have had or may still have an effect. */
    boolean hasUnresolvedCopies() {
        return indeterminate || !outstandingIds.isEmpty();
    }

    private void sendRequest(@Nullable String presumedLeaderId) {
        Tablet group = cluster.getMap().getTablet(request.getTabletId());
        if (deadline.isExpired()) {
            outstandingIds.forEach(nodeId -> errors.put(nodeId, "no response"));
            result.completeExceptionally(deadline.createFailure(group, errors));
            return;
        }
        outstandingIds.forEach(cluster.health::markSlow);
        if (retrying && !cluster.retries.tryAcquire(group.getId())) {
            scheduleRequest(deadline.getRetryDelay(), presumedLeaderId);
            return;
        }
        selectNode(group.getHosts(), presumedLeaderId).ifPresent(nodeId -> {
            outstandingIds.add(nodeId);
            deadline.getScheduler()
                    .onSuccess(
                            cluster.call(nodeId, request, deadline.getCallTimeout()),
                            reply -> handleReply(nodeId, reply));
        });
        scheduleRequest(request.hasMetadataRead() ? READ_HEDGE_DELAY : WRITE_HEDGE_DELAY, null);
    }

    private Optional<String> selectNode(List<String> hosts, @Nullable String presumedLeaderId) {
        if (presumedLeaderId != null
                && hosts.contains(presumedLeaderId)
                && !outstandingIds.contains(presumedLeaderId)) {
            return Optional.of(presumedLeaderId);
        }
        for (int count = 0; count < hosts.size(); count++) {
            String nodeId = hosts.get(nextHostIndex++ % hosts.size());
            if (!outstandingIds.contains(nodeId)) {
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
        if (result.isDone()) {
            return;
        }
        outstandingIds.remove(nodeId);
        timer.cancel();
        if (reply.isOk()) {
            cluster.retries.recordSuccess(request.getTabletId());
            cluster.leaderIds.put(request.getTabletId(), nodeId);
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
            String leaderId = reply.response().getLeaderId();
            boolean newLeader = !leaderId.isEmpty() && hintedIds.add(leaderId);
            // Followers name a failed leader until the election, so it only takes its turn among the replicas.
            boolean followHint = newLeader
                    || leaderId.equals(nodeId)
                    || cluster.health.getRankAndPingIfDue(leaderId) == NodeHealth.Rank.GOOD;
            retrying = !firstFailure && !newLeader;
            scheduleRequest(retrying ? deadline.getRetryDelay() : Duration.ZERO, followHint ? leaderId : null);
        }
    }
}
