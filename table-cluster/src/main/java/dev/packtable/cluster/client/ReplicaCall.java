package dev.packtable.cluster.client;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.CellKey;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a tablet's replicas until their answers suffice. It starts with as few as could be enough, adds one when an
 * answer is late or insufficient, and asks a replica that failed again after a delay.
 *
 * <p>The result fails with {@link RpcException} if the operation must be routed or split again, and with
 * {@link UnavailableException} at the deadline.
 */
abstract class ReplicaCall {
    final Attempt attempt;
    /** The replicas whose answer is final. */
    final Set<String> answeredIds = new LinkedHashSet<>();

    private final CompletableFuture<Done> result = new CompletableFuture<>();
    private final Deque<String> remainingIds = new ArrayDeque<>();
    private final Set<String> outstandingIds = new LinkedHashSet<>();
    private final Map<String, String> errors = new TreeMap<>();
    private final Set<String> lateIds = new HashSet<>();
    private int hedgedKeyCount;
    private Scheduler.Timer hedgeTimer = Scheduler.Timer.NONE;

    ReplicaCall(Attempt attempt) {
        this.attempt = attempt;
    }

    abstract Request createRequest();

    /** Takes in a successful reply to {@code request}. Returns false if the replica should be asked again later. */
    abstract boolean accept(String nodeId, Request request, Reply reply);

    /** May throw an unchecked exception to fail the call. */
    abstract boolean isSatisfied();

    CompletableFuture<Reply> callReplica(String nodeId, Request request) {
        return attempt.call(nodeId, request);
    }

    HedgeDelays getHedgeDelays() {
        return attempt.cluster().hedgeDelays;
    }

    /** Returns whether {@code reply} is a successful one of a replica that has caught up. */
    boolean isComplete(Reply reply) {
        return reply.response().getComplete();
    }

    /** Returns whether all of the client's reads should avoid a replica that is late now. */
    boolean isSlowIfLate() {
        return true;
    }

    /** Throws the call's failure if no replica would answer otherwise. */
    void checkRetryable(Reply reply) {
        if (reply.getStatus() == Status.TOO_LARGE) {
            throw new RpcException(Status.TOO_LARGE, reply.response().getError());
        }
    }

    /** Returns a requested cell of which no replica has reported a good copy. */
    Optional<CellKey> findMissingKey() {
        return Optional.empty();
    }

    final boolean haveAllAnswered() {
        return answeredIds.size() == attempt.tablet().getHosts().size();
    }

    /** Returns the replicas that have neither answered nor failed so far. */
    final List<String> getPendingIds() {
        return outstandingIds.stream()
                .filter(nodeId -> !errors.containsKey(nodeId))
                .toList();
    }

    final CompletableFuture<Done> sendToAllReplicas() {
        attempt.tablet().getHosts().forEach(this::sendRequest);
        return result;
    }

    /** Starts with {@code initialCount} replicas. They are ordered by health, then by zone, and then by {@code affinity}. */
    final CompletableFuture<Done> sendWithHedging(int initialCount, int affinity, int keyCount) {
        List<String> replicas = attempt.tablet().getReplicas();
        Map<NodeHealth.Rank, List<String>> idsByRank = new EnumMap<>(NodeHealth.Rank.class);
        for (int index = 1; index <= replicas.size(); index++) {
            String nodeId = replicas.get(Math.floorMod((long) affinity - index, replicas.size()));
            idsByRank.computeIfAbsent(getRank(nodeId), _ -> new ArrayList<>()).add(nodeId);
        }
        for (List<String> nodeIds : idsByRank.values()) {
            nodeIds.sort(Comparator.comparing(nodeId -> !attempt.cluster().isInOwnZone(nodeId)));
            remainingIds.addAll(nodeIds);
        }
        attempt.tablet().findDestination().ifPresent(remainingIds::addLast);
        hedgedKeyCount = keyCount;
        attempt.deadline().setPendingFailure(this::createTimeoutError);
        for (int count = 0; count < initialCount; count++) {
            sendToNextReplica();
        }
        scheduleHedge();
        return result;
    }

    private NodeHealth.Rank getRank(String nodeId) {
        NodeHealth.Rank rank = attempt.cluster().health.getRankAndPingIfDue(nodeId);
        return rank == NodeHealth.Rank.GOOD
                        && getHedgeDelays()
                                .penalties
                                .isPenalized(nodeId, attempt.getScheduler().getNanoTime())
                ? NodeHealth.Rank.SLOW
                : rank;
    }

    private void scheduleHedge() {
        if (remainingIds.isEmpty()) {
            return;
        }
        hedgeTimer = attempt.getScheduler().schedule(getHedgeDelays().getDelay(hedgedKeyCount), () -> {
            if (!result.isDone()) {
                if (isSlowIfLate()) {
                    outstandingIds.forEach(attempt.cluster().health::markSlow);
                }
                lateIds.addAll(outstandingIds);
                sendToNextReplica();
                scheduleHedge();
            }
        });
    }

    private void sendToNextReplica() {
        if (!remainingIds.isEmpty()) {
            sendRequest(remainingIds.remove());
        }
    }

    private void sendRequest(String nodeId) {
        Request request = createRequest();
        long startNanos = attempt.getScheduler().getNanoTime();
        outstandingIds.add(nodeId);
        attempt.getScheduler().onSuccess(callReplica(nodeId, request), reply -> {
            if (!result.isDone()) {
                outstandingIds.remove(nodeId);
                if (hedgedKeyCount > 0) {
                    recordReadReply(nodeId, reply, attempt.getScheduler().getNanoTime() - startNanos);
                }
                handleReply(nodeId, request, reply);
            }
        });
    }

    private void recordReadReply(String nodeId, Reply reply, long latencyNanos) {
        if (isComplete(reply)) {
            getHedgeDelays().recordLatency(latencyNanos, hedgedKeyCount);
            if (!lateIds.remove(nodeId)) {
                getHedgeDelays().penalties.recordTimelyReply(nodeId);
            }
        } else if (reply.isOk()) {
            attempt.cluster().health.markCatchingUp(nodeId);
        }
    }

    private void handleReply(String nodeId, Request request, Reply reply) {
        try {
            checkRetryable(reply);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
            return;
        }
        boolean answered = reply.isOk() && accept(nodeId, request, reply);
        if (answered) {
            answeredIds.add(nodeId);
        } else {
            errors.put(
                    nodeId,
                    reply.isOk()
                            ? "the replica has not caught up"
                            : reply.response().getError());
            scheduleRetry(nodeId);
        }
        completeIfSatisfied();
        if (!result.isDone() && (!answered || outstandingIds.isEmpty())) {
            sendToNextReplica();
        }
    }

    final void completeIfSatisfied() {
        try {
            if (!result.isDone() && isSatisfied()) {
                attempt.cluster().retries.recordSuccess(attempt.tablet().getId());
                lateIds.forEach(nodeId -> getHedgeDelays()
                        .penalties
                        .recordLoss(nodeId, attempt.getScheduler().getNanoTime()));
                hedgeTimer.cancel();
                result.complete(Done.DONE);
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private UnavailableException createTimeoutError() {
        Map<String, String> reasons = new TreeMap<>(errors);
        reasons.keySet().removeAll(answeredIds);
        outstandingIds.forEach(nodeId -> reasons.putIfAbsent(nodeId, "no response"));
        UnavailableException timeout = attempt.deadline().createFailure(attempt.tablet(), reasons);
        return findMissingKey()
                .filter(_ -> attempt.tablet().isWriteQuorum(answeredIds))
                .<UnavailableException>map(key -> new MissingCellException(key, timeout))
                .orElse(timeout);
    }

    private void scheduleRetry(String nodeId) {
        attempt.getScheduler().schedule(attempt.deadline().getRetryDelay(), () -> retry(nodeId));
    }

    private void retry(String nodeId) {
        if (result.isDone()) {
            return;
        }
        if (attempt.deadline().isExpired()) {
            result.completeExceptionally(createTimeoutError());
        } else if (!attempt.isTabletCurrent()) {
            result.completeExceptionally(RpcException.ofRefusal("the tablet map has changed"));
        } else if (!attempt.cluster().retries.tryAcquire(attempt.tablet().getId())) {
            // With equal delays, the same replica would always be first, and take the only retry that is allowed.
            long maxNanos = attempt.deadline().getRetryDelay().toNanos();
            long delayNanos = new SplittableRandom(attempt.cluster().createId()).nextLong(maxNanos / 2, maxNanos);
            attempt.getScheduler().schedule(Duration.ofNanos(delayNanos), () -> retry(nodeId));
        } else {
            if (errors.size() >= attempt.tablet().getCatchUpSourceCount()) {
                attempt.cluster().searchForNewerMap();
            }
            sendRequest(nodeId);
        }
    }
}
