package dev.packtable.cluster.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits a client's retries to a tablet to a burst, a low rate, and a multiple of its successes. Otherwise the calls that wait
 * out an outage or an overload would flood the nodes that must end it. Thread-safe.
 */
final class RetryThrottle {
    private static final int MAX_BURST_COUNT = 64;

    /** Above 1, so that the retries of a tablet that has recovered multiply. */
    private static final int RETRIES_PER_SUCCESS = 2;

    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** {@code count} is what the successes have not paid for. */
    private static final class Retries {
        private int count;
        private long lastNanos;

        synchronized boolean tryAcquire(long nowNanos) {
            if (count >= MAX_BURST_COUNT && nowNanos - lastNanos < MIN_INTERVAL_NANOS) {
                return false;
            }
            count = Math.min(count + 1, MAX_BURST_COUNT);
            lastNanos = nowNanos;
            return true;
        }

        /** Returns whether the whole burst is available again. */
        synchronized boolean recordSuccess() {
            count -= RETRIES_PER_SUCCESS;
            return count <= 0;
        }
    }

    private final LongSupplier nanoClock;
    private final Map<Long, Retries> retriesByTabletId = new ConcurrentHashMap<>();

    RetryThrottle(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    boolean tryAcquire(long tabletId) {
        return retriesByTabletId.computeIfAbsent(tabletId, _ -> new Retries()).tryAcquire(nanoClock.getAsLong());
    }

    void recordSuccess(long tabletId) {
        retriesByTabletId.computeIfPresent(tabletId, (_, retries) -> retries.recordSuccess() ? null : retries);
    }
}
