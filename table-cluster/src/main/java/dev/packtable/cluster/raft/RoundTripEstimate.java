package dev.packtable.cluster.raft;

import java.time.Duration;

/** Tells when a message or its answer has probably been lost. Not thread-safe. */
final class RoundTripEstimate {
    private static final long MARGIN_NANOS = Duration.ofMillis(1).toNanos();

    private long meanNanos;

    /** A sample counts for at most twice the limit, so that one stall does not raise it much. */
    void recordSample(long nanos) {
        meanNanos += (Math.min(nanos, 2 * getOverdueNanos()) - meanNanos) / 8;
    }

    long getOverdueNanos() {
        return 2 * meanNanos + MARGIN_NANOS;
    }
}
