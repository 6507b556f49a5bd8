package dev.packtable.cluster.client;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The replicas whose reads a hedge has overtaken. A node with a saturated link or disk still answers pings quickly, so only
 * another read can show that it has recovered. Each failed trial makes the next one later. Thread-safe.
 */
final class ReadPenalties {
    private static final long BASE_NANOS = Duration.ofMillis(125).toNanos();
    private static final int LEVELS_PER_LOSS = 2;
    private static final int MAX_LEVEL = 8;

    private record Penalty(int level, long endNanos) {
        boolean isActive(long nowNanos) {
            return nowNanos - endNanos < 0;
        }
    }

    private final Map<String, Penalty> penalties = new ConcurrentHashMap<>();

    /** The reads that were in flight together count once. */
    void recordLoss(String nodeId, long nowNanos) {
        penalties.compute(nodeId, (_, last) -> {
            if (last != null && last.isActive(nowNanos)) {
                return last;
            }
            int level = Math.min(MAX_LEVEL, (last == null ? 0 : last.level()) + LEVELS_PER_LOSS);
            return new Penalty(level, nowNanos + (BASE_NANOS << level));
        });
    }

    void recordTimelyReply(String nodeId) {
        if (penalties.containsKey(nodeId)) {
            penalties.computeIfPresent(
                    nodeId, (_, last) -> last.level() == 1 ? null : new Penalty(last.level() - 1, last.endNanos()));
        }
    }

    boolean isPenalized(String nodeId, long nowNanos) {
        Penalty penalty = penalties.get(nodeId);
        return penalty != null && penalty.isActive(nowNanos);
    }
}
