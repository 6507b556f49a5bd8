package dev.packtable.cluster.client;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Which nodes a client's reads should avoid. A node is suspected until it answers a ping, is ready and is not slow. Thread-safe. */
final class NodeHealth {
    private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PING_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long UNRESPONSIVE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** In the order in which reads prefer nodes. */
    enum Rank {
        GOOD,
        /** It was late, failed a request, or reports that it is slow. */
        SLOW,
        /** It may lack cells, and each read of such a cell costs a second request and a repair. */
        CATCHING_UP,
        /** It has left a ping unanswered for {@link NodeHealth#PING_OVERDUE_NANOS}. */
        PING_OVERDUE
    }

    /** {@code firstPingNanos} is the time of the oldest unanswered ping. */
    private record Suspicion(Rank rank, long lastActionNanos, OptionalLong firstPingNanos) {
        long getPingAgeNanos(long nowNanos) {
            return nowNanos - firstPingNanos.orElse(nowNanos);
        }

        Suspicion withPing(long nowNanos) {
            return new Suspicion(rank, nowNanos, OptionalLong.of(firstPingNanos.orElse(nowNanos)));
        }
    }

    private final LongSupplier nanoClock;
    private final Consumer<String> pingSender;
    private final Map<String, Suspicion> suspicions = new ConcurrentHashMap<>();

    /** {@code pingSender} takes a node ID, and must pass the answer to {@link #recordPong}. */
    NodeHealth(LongSupplier nanoClock, Consumer<String> pingSender) {
        this.nanoClock = nanoClock;
        this.pingSender = pingSender;
    }

    void markSlow(String nodeId) {
        suspicions.computeIfAbsent(nodeId, _ -> createSuspicion(Rank.SLOW));
    }

    void markCatchingUp(String nodeId) {
        suspicions.put(nodeId, createSuspicion(Rank.CATCHING_UP));
    }

    void recordPong(String nodeId, boolean ready) {
        suspicions.computeIfPresent(nodeId, (_, _) -> ready ? null : createSuspicion(Rank.CATCHING_UP));
    }

    /** For a ready node that has answered a ping with the report that it is slow. */
    void recordSlowPong(String nodeId) {
        suspicions.put(nodeId, createSuspicion(Rank.SLOW));
    }

    /** A busy node's answer to a ping can be overdue while it answers earlier requests. */
    void recordReply(String nodeId) {
        if (suspicions.containsKey(nodeId)) {
            suspicions.computeIfPresent(
                    nodeId, (_, last) -> new Suspicion(last.rank(), last.lastActionNanos(), OptionalLong.empty()));
        }
    }

    private Suspicion createSuspicion(Rank rank) {
        return new Suspicion(rank, nanoClock.getAsLong(), OptionalLong.empty());
    }

    /** Also pings a suspected node from time to time, so that no user's request has to find out that it is back. */
    Rank getRankAndPingIfDue(String nodeId) {
        Suspicion suspicion = suspicions.get(nodeId);
        if (suspicion == null) {
            return Rank.GOOD;
        }
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - suspicion.lastActionNanos() >= PING_INTERVAL_NANOS
                && suspicions.replace(nodeId, suspicion, suspicion.withPing(nowNanos))) {
            pingSender.accept(nodeId);
        }
        return suspicion.getPingAgeNanos(nowNanos) >= PING_OVERDUE_NANOS ? Rank.PING_OVERDUE : suspicion.rank();
    }

    /** Returns whether a node has left pings unanswered for {@link #UNRESPONSIVE_NANOS}. */
    boolean isUnresponsive(String nodeId) {
        Suspicion suspicion = getRankAndPingIfDue(nodeId) == Rank.PING_OVERDUE ? suspicions.get(nodeId) : null;
        return suspicion != null && suspicion.getPingAgeNanos(nanoClock.getAsLong()) >= UNRESPONSIVE_NANOS;
    }

    /** Returns the nodes that are {@linkplain #isUnresponsive unresponsive} and still being pinged. It sends no ping. */
    List<String> listUnresponsiveIds() {
        long nowNanos = nanoClock.getAsLong();
        return suspicions.entrySet().stream()
                .filter(entry -> entry.getValue().getPingAgeNanos(nowNanos) >= UNRESPONSIVE_NANOS
                        && nowNanos - entry.getValue().lastActionNanos() < UNRESPONSIVE_NANOS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
