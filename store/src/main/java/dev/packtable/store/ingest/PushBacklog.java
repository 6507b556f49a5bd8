package dev.packtable.store.ingest;

import dev.packtable.store.chunk.PoolId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the pushes of each pool that wait for storage, whether for a read, a write or a batch. Thread-safe. See journal/push-overload.md.
 *
 * <p>If more pushes wait than have ended in the last second, a new one will take over a second. That is overload only if their number
 * keeps growing while storage answers. A burst or a leader election leaves a backlog that shrinks, and clients in a closed loop one that
 * stays constant.
 */
final class PushBacklog {
    /** This many pushes may always wait, however slow storage is. */
    static final int MIN_LIMIT = 16;

    static final Duration INTERVAL = Duration.ofSeconds(1);

    /** The backlog is compared with its peak up to the end of this many intervals in which pushes have ended. */
    private static final int BASELINE_INTERVAL_COUNT = 2;

    /** Overload ends after this time without a refusal. */
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

    /** An admitted push, which ends with {@link #close}. */
    interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    /** Guarded by the backlog. */
    private static final class PoolBacklog {
        final List<BooleanSupplier> storageWaits = new ArrayList<>();
        long intervalStartNanos;
        int endedCount;
        int previousEndedCount;
        boolean hasReachedLimit;
        int lateIntervalCount;
        int baselineCount;
        boolean hasRefused;
        long lastRefusalNanos;
        long minLatencyNanos = Long.MAX_VALUE;

        PoolBacklog(long nowNanos) {
            intervalStartNanos = nowNanos;
        }

        void advanceInterval(long nowNanos) {
            if (nowNanos - intervalStartNanos < INTERVAL.toNanos()) {
                return;
            }
            if (!hasReachedLimit) {
                lateIntervalCount = 0;
                baselineCount = 0;
            } else if (endedCount > 0) {
                lateIntervalCount++;
            }
            intervalStartNanos = nowNanos;
            previousEndedCount = endedCount;
            endedCount = 0;
            hasReachedLimit = false;
        }

        boolean isOverloaded(long nowNanos) {
            return hasRefused && nowNanos - lastRefusalNanos < RECOVERY_TIME.toNanos();
        }

        /**
         * Returns how many pushes end in one interval, or in twice {@code minLatencyNanos} if that is longer. A limit below the
         * product of rate and minimum latency would lower the rate, and so the next limit, down to {@link #MIN_LIMIT}.
         */
        long computeLimit() {
            double intervalCount =
                    minLatencyNanos == Long.MAX_VALUE ? 1 : Math.max(1, 2.0 * minLatencyNanos / INTERVAL.toNanos());
            return Math.max(MIN_LIMIT, (long) (intervalCount * Math.max(endedCount, previousEndedCount)));
        }

        boolean tryAdmitPush(long nowNanos) {
            long limit = computeLimit();
            int waitingCount = storageWaits.size() < limit
                    ? 0
                    : (int) storageWaits.stream()
                            .filter(BooleanSupplier::getAsBoolean)
                            .count();
            if (waitingCount < limit) {
                return true;
            }
            hasReachedLimit = true;
            if (lateIntervalCount < BASELINE_INTERVAL_COUNT) {
                baselineCount = Math.max(baselineCount, waitingCount);
            }
            if (!isOverloaded(nowNanos) && (endedCount == 0 || 2 * waitingCount <= 3 * baselineCount)) {
                return true;
            }
            hasRefused = true;
            lastRefusalNanos = nowNanos;
            return false;
        }
    }

    private final LongSupplier nanoClock;
    private final Map<PoolId, PoolBacklog> backlogs = new HashMap<>();

    PushBacklog(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /**
     * Returns nothing if {@code pool} is overloaded and has its limit of waiting pushes.
     *
     * @param isWaitingForStorage false while the push computes, or waits for its client or a callback; must not block
     */
    synchronized Optional<Permit> tryAdmitPush(PoolId pool, BooleanSupplier isWaitingForStorage) {
        long nowNanos = nanoClock.getAsLong();
        PoolBacklog backlog = backlogs.computeIfAbsent(pool, _ -> new PoolBacklog(nowNanos));
        backlog.advanceInterval(nowNanos);
        if (!backlog.tryAdmitPush(nowNanos)) {
            return Optional.empty();
        }
        backlog.storageWaits.add(isWaitingForStorage);
        return Optional.of(() -> finishPush(pool, backlog, isWaitingForStorage, nowNanos));
    }

    private synchronized void finishPush(
            PoolId pool, PoolBacklog backlog, BooleanSupplier isWaitingForStorage, long startNanos) {
        long nowNanos = nanoClock.getAsLong();
        backlog.advanceInterval(nowNanos);
        backlog.endedCount++;
        backlog.minLatencyNanos = Math.min(backlog.minLatencyNanos, nowNanos - startNanos);
        backlog.storageWaits.remove(isWaitingForStorage);
        // The pushes of an overloaded pool can all end in one batch, so its entry stays until its next push.
        if (backlog.storageWaits.isEmpty() && !backlog.isOverloaded(nowNanos)) {
            backlogs.remove(pool);
        }
    }
}
