package dev.packtable.cluster.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How long a read waits before it asks another replica. The delay follows recent latencies, so that hedging does not
 * double the load of a cluster that is overloaded. Large batches are tracked apart from small reads. Thread-safe.
 */
final class HedgeDelays {
    private static final long KEY_ALLOWANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final int MAX_SMALL_READ_KEYS = 64;

    /** Of the same kind of read: a link can be too slow for bulk reads and fast enough for small ones. */
    final ReadPenalties penalties = new ReadPenalties();

    private final AtomicLongArray meanNanos = new AtomicLongArray(2);
    private final long minDelayNanos;

    HedgeDelays(Duration minDelay) {
        minDelayNanos = minDelay.toNanos();
    }

    private static int getSizeClass(int keyCount) {
        return keyCount <= MAX_SMALL_READ_KEYS ? 0 : 1;
    }

    /** A sample counts for at most twice the delay, so that one stall does not disable hedging. */
    void recordLatency(long nanos, int keyCount) {
        long sample = Math.min(nanos, 2 * getDelay(keyCount).toNanos());
        meanNanos.updateAndGet(getSizeClass(keyCount), mean -> mean + (sample - mean) / 16);
    }

    Duration getDelay(int keyCount) {
        return Duration.ofNanos(
                Math.max(minDelayNanos + keyCount * KEY_ALLOWANCE_NANOS, 4 * meanNanos.get(getSizeClass(keyCount))));
    }
}
