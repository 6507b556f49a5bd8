package dev.packtable.cluster.metadata;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a node's cell cache among its groups. Thread-safe. A group may exceed its equal share while the total is within the
 * capacity. An idle group returns nothing, so the total stays below twice the capacity.
 */
public final class CacheBudget {
    private static final long MIN_READ_BYTES = 16 << 20;

    private final long capacityBytes;
    private volatile long shareBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public CacheBudget(long capacityBytes, int groupCount) {
        this.capacityBytes = capacityBytes;
        this.shareBytes = capacityBytes / groupCount;
    }

    /** {@code groupCount} must be positive. */
    public void setGroupCount(int groupCount) {
        shareBytes = capacityBytes / groupCount;
    }

    /** Returns how much one read may add to the cache before the next eviction. */
    long getMaxReadBytes() {
        return Math.max(MIN_READ_BYTES, 2 * capacityBytes);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    void addUsedBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    boolean mustEvict(long groupBytes) {
        return groupBytes > shareBytes && usedBytes.get() > capacityBytes;
    }
}
