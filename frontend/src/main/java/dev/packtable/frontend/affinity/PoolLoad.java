package dev.packtable.frontend.affinity;

import java.util.concurrent.TimeUnit;

/** The CPU time that one pool's forwardable requests need, as far as they arrive at this front end. Thread-safe. */
final class PoolLoad {
    private static final double RATE_TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long INITIAL_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A rare large pack says little about the next request. */
    private static final long MAX_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int COST_SAMPLE_COUNT = 32;

    private double decayedArrivalCount;
    private long lastArrivalNanos;
    private long meanCostNanos = INITIAL_COST_NANOS;

    PoolLoad(long nowNanos) {
        lastArrivalNanos = nowNanos;
    }

    /** Counts a request from a client, and returns the number of cores that the earlier ones keep busy. */
    synchronized double recordArrival(long nowNanos) {
        decayedArrivalCount *= Math.exp(Math.min(0, lastArrivalNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
        lastArrivalNanos = nowNanos;
        double coreCount = decayedArrivalCount * meanCostNanos / RATE_TIME_CONSTANT_NANOS;
        decayedArrivalCount++;
        return coreCount;
    }

    /** Records the CPU time of a request that this front end has served. */
    synchronized void recordCost(long cpuNanos) {
        meanCostNanos += (Math.min(cpuNanos, MAX_COST_NANOS) - meanCostNanos) / COST_SAMPLE_COUNT;
    }

    /** Takes the mean of a peer, which has more samples. */
    synchronized void setMeanCostNanos(long costNanos) {
        meanCostNanos = costNanos;
    }

    synchronized long getMeanCostNanos() {
        return meanCostNanos;
    }
}
