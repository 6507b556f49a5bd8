package dev.packtable.store;

/**
 * Divides the memory of a front end. No other class derives a size from the machine or from the heap's limit.
 *
 * <p>A tenth of {@code limitBytes} stays unused. The rest holds the heap, the JVM itself and the off-heap chunk cache. The
 * heap holds caches, the {@link MemoryPool}, and the small requests, which admission control bounds by their number.
 *
 * @param limitBytes the memory of the whole process
 */
public record MemoryLayout(long limitBytes, long heapBytes, long heapCacheBytes) {
    private static final long MIB = 1 << 20;

    /** The smallest limit that leaves a usable heap. */
    public static final long MIN_LIMIT_BYTES = 512 * MIB;

    private static final int SPARE_PERCENT = 10;
    private static final int HEAP_PERCENT = 30;

    /** A heap grows to this size before the off-heap cache gets any memory. */
    private static final long PREFERRED_MIN_HEAP_BYTES = 512 * MIB;

    /** Classes, compiled code and the compilers' arenas. */
    private static final long FIXED_JVM_BYTES = 256 * MIB;

    private static final int POOL_PERCENT_OF_HEAP = 58;

    public MemoryLayout(long limitBytes, long heapBytes) {
        this(limitBytes, heapBytes, heapBytes / 4);
    }

    /** Returns the layout of a process that is yet to be started, with the heap that suits {@code limitBytes}. */
    public static MemoryLayout forLimit(long limitBytes) {
        long maxHeapBytes = (computeUsableBytes(limitBytes) - computeJvmBytes(limitBytes, 0)) * 4 / 5;
        long heapBytes = Math.max(limitBytes / 100 * HEAP_PERCENT, Math.min(PREFERRED_MIN_HEAP_BYTES, maxHeapBytes));
        return new MemoryLayout(limitBytes, heapBytes / MIB * MIB);
    }

    /** Returns a layout without an off-heap cache. */
    public static MemoryLayout forHeap(long heapBytes) {
        return new MemoryLayout(heapBytes, heapBytes);
    }

    /** Returns the layout of this JVM's heap, without an off-heap cache. */
    public static MemoryLayout forCurrentHeap() {
        return forHeap(Runtime.getRuntime().maxMemory());
    }

    /** Returns what the heap and the JVM leave to the off-heap cache. */
    public long getMaxOffHeapCacheBytes() {
        return Math.max(0, computeUsableBytes(limitBytes) - heapBytes - computeJvmBytes(limitBytes, heapBytes));
    }

    /** A cache of over a quarter of the heap takes its excess from the pool. */
    public MemoryLayout withHeapCacheBytes(long cacheBytes) {
        return new MemoryLayout(limitBytes, heapBytes, cacheBytes);
    }

    /** Returns the size of the cache of encoded ref listings. */
    public long getAdvertisementCacheBytes() {
        return heapBytes / 32;
    }

    /** Returns what all uses together may reserve. */
    public long getPoolBytes() {
        return heapBytes / 100 * POOL_PERCENT_OF_HEAP
                - Math.max(0, heapCacheBytes - heapBytes / 4) * POOL_PERCENT_OF_HEAP / 75;
    }

    /** Returns what {@code use} may reserve of the pool. */
    public long getLimitBytes(MemoryUse use) {
        long shareBytes = switch (use) {
            case REQUESTS, QUERIES, DOWNLOADS, BUFFERS -> heapBytes / 6;
            case RESPONSES -> heapBytes / 3;
            case DELTA_BASES, VERIFICATION -> heapBytes / 8;
            case INGEST -> heapBytes / 2;
        };
        return Math.min(shareBytes, getPoolBytes());
    }

    private static long computeUsableBytes(long limitBytes) {
        return limitBytes / 100 * (100 - SPARE_PERCENT);
    }

    /** Socket buffers, thread stacks and the collector's tables grow with the heap, and page tables with the limit. */
    private static long computeJvmBytes(long limitBytes, long heapBytes) {
        return FIXED_JVM_BYTES + heapBytes / 4 + limitBytes / 128;
    }
}
