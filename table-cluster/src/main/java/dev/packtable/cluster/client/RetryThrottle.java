package dev.packtable.cluster.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits a client's retries to a tablet that answers nobody. Otherwise the calls that wait out an outage would flood the
 * nodes that must end it. The first success lifts the limit. Thread-safe.
 */
final class RetryThrottle {
    private static final int UNTHROTTLED_RETRY_COUNT = 64;
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final class Retries {
        private long count;
        private long lastNanos;

        synchronized boolean tryAcquire(long nowNanos) {
            if (count >= UNTHROTTLED_RETRY_COUNT && nowNanos - lastNanos < MIN_INTERVAL_NANOS) {
                return false;
            }
            count++;
            lastNanos = nowNanos;
            return true;
        }
    }

    private final LongSupplier nanoClock;
    private final Map<Long, Retries> retriesSinceSuccess = new ConcurrentHashMap<>();

    RetryThrottle(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    boolean tryAcquire(long tabletId) {
        return retriesSinceSuccess.computeIfAbsent(tabletId, _ -> new Retries()).tryAcquire(nanoClock.getAsLong());
    }

    void recordSuccess(long tabletId) {
        retriesSinceSuccess.remove(tabletId);
    }
}
