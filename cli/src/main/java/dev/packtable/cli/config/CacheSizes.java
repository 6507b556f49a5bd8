package dev.packtable.cli.config;

import dev.packtable.cli.support.CommandException;

/** Divides the cache of a front end between its heap and the rest of its memory. */
public record CacheSizes(long heapBytes, long offHeapBytes) {
    /** Classes, compiled code, thread stacks and socket buffers. */
    private static final long JVM_OVERHEAD_BYTES = 448 << 20;

    /** The garbage collector's tables and the kernel's page tables grow with the memory. */
    private static final int MEMORY_BYTES_PER_OVERHEAD_BYTE = 32;

    /** An operator who lowers the heap limit to share a machine also limits the default cache. */
    private static final int MAX_DEFAULT_OFF_HEAP_BYTES_PER_HEAP_BYTE = 2;

    static CacheSizes computeDefault(long memoryBytes, long maxHeapBytes) {
        return new CacheSizes(
                maxHeapBytes / 4,
                Math.min(
                        computeSpareBytes(memoryBytes, maxHeapBytes),
                        MAX_DEFAULT_OFF_HEAP_BYTES_PER_HEAP_BYTE * maxHeapBytes));
    }

    /** Puts a quarter of {@code cacheSize} on the heap, up to the default, and whatever does not fit beside it. */
    static CacheSizes divide(ByteSize cacheSize, long memoryBytes, long maxHeapBytes) {
        long spareBytes = computeSpareBytes(memoryBytes, maxHeapBytes);
        long heapBytes = Math.max(Math.min(cacheSize.bytes(), maxHeapBytes) / 4, cacheSize.bytes() - spareBytes);
        if (heapBytes > maxHeapBytes / 4 * 3) {
            throw new CommandException(
                    "cache_size %s is over three quarters of the %s heap plus the %s of memory beside it"
                            .formatted(cacheSize, new ByteSize(maxHeapBytes), new ByteSize(spareBytes)));
        }
        return new CacheSizes(heapBytes, cacheSize.bytes() - heapBytes);
    }

    private static long computeSpareBytes(long memoryBytes, long maxHeapBytes) {
        return Math.max(
                0, memoryBytes - maxHeapBytes - JVM_OVERHEAD_BYTES - memoryBytes / MEMORY_BYTES_PER_OVERHEAD_BYTE);
    }
}
