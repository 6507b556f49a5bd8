package dev.packtable.frontend.admission;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the pushes of a subject that crowds out another. Thread-safe. See journal/tenant-isolation.md.
 *
 * <p>Priorities order only the threads of requests. Over half of a push's cost is elsewhere, in handshakes, the table client,
 * garbage collection, compaction and storage, and only a lower rate of pushes leaves those idle for other subjects.
 */
final class PushPacer {
    /** Of the cores, for the request threads of the paced pushes. */
    static final double MAX_CPU_SHARE = 0.125;

    /** Clients in a closed loop would only repeat a refused push, so many of them may wait. */
    static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A large push must not delay the subject's next ones by seconds. */
    static final long MAX_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double SMOOTHING_FACTOR = 1.0 / 64;

    private final int coreCount;
    private double meanCostNanos = TimeUnit.MILLISECONDS.toNanos(1);
    private long nextStartNanos;

    PushPacer(int coreCount, long nowNanos) {
        this.coreCount = coreCount;
        nextStartNanos = nowNanos;
    }

    /** Returns for how long a push must wait before it starts, or nothing if that would exceed {@link #MAX_DELAY_NANOS}. */
    synchronized OptionalLong tryReserveStart(long nowNanos) {
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        if (delayNanos > MAX_DELAY_NANOS) {
            return OptionalLong.empty();
        }
        nextStartNanos = nowNanos + delayNanos + (long) (meanCostNanos / (MAX_CPU_SHARE * coreCount));
        return OptionalLong.of(delayNanos);
    }

    synchronized void recordCost(long cpuNanos) {
        meanCostNanos += SMOOTHING_FACTOR * (Math.min(cpuNanos, MAX_COST_NANOS) - meanCostNanos);
    }
}
