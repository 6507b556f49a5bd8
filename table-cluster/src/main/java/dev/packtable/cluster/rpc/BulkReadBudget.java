package dev.packtable.cluster.rpc;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the direct memory of a node's unsent responses to bulk reads, over all its connections. Thread-safe.
 *
 * <p>Beyond the limit it admits only reads of one cell. So callers that have stopped reading make the others send more
 * requests, but never make them wait.
 */
final class BulkReadBudget {
    /** A value of the usual size, before and after its encryption. */
    static final int BYTES_PER_CELL = 2 * (256 << 10);

    private final long maxCellCount;
    private final AtomicLong unsentCellCount = new AtomicLong();

    BulkReadBudget(long maxBytes) {
        maxCellCount = maxBytes / BYTES_PER_CELL;
    }

    boolean tryAcquire(int cellCount) {
        if (unsentCellCount.addAndGet(cellCount) > maxCellCount && cellCount > 1) {
            release(cellCount);
            return false;
        }
        return true;
    }

    void release(int cellCount) {
        unsentCellCount.addAndGet(-cellCount);
    }
}
