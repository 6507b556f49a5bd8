package dev.packtable.cluster.rpc;

import java.util.concurrent.TimeUnit;

/** Tells whether a process has lately moved more content than it should move on its control thread. Thread-safe. */
final class BulkTrafficDetector {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_WINDOW_BYTES = 4 << 20;
    private static final long HOLD_NANOS = 4 * WINDOW_NANOS;

    private long windowStartNanos;
    private long windowBytes;
    private volatile long bulkUntilNanos;

    BulkTrafficDetector(long nowNanos) {
        windowStartNanos = nowNanos;
        bulkUntilNanos = nowNanos;
    }

    synchronized void recordBytes(long sizeBytes, long nowNanos) {
        if (nowNanos - windowStartNanos > WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            windowBytes = 0;
        }
        windowBytes += sizeBytes;
        if (windowBytes > MAX_WINDOW_BYTES) {
            bulkUntilNanos = nowNanos + HOLD_NANOS;
        }
    }

    boolean isBulk(long nowNanos) {
        return bulkUntilNanos - nowNanos > 0;
    }
}
