package dev.packtable.cli.config;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.MemoryLayout;

/** Divides the cache of a front end between its heap and the rest of its memory. */
public record CacheSizes(long heapBytes, long offHeapBytes) {

    /** An operator who lowers the heap limit to share a machine also limits the default cache. */
    private static final int MAX_DEFAULT_OFF_HEAP_BYTES_PER_HEAP_BYTE = 2;

    static CacheSizes computeDefault(MemoryLayout layout) {
        return new CacheSizes(
                layout.heapCacheBytes(),
                Math.min(
                        layout.getMaxOffHeapCacheBytes(),
                        MAX_DEFAULT_OFF_HEAP_BYTES_PER_HEAP_BYTE * layout.heapBytes()));
    }

    /** Puts a quarter of {@code cacheSize} on the heap, up to the default, and whatever does not fit beside it. */
    static CacheSizes divide(ByteSize cacheSize, MemoryLayout layout) {
        long spareBytes = layout.getMaxOffHeapCacheBytes();
        long heapBytes =
                Math.max(Math.min(cacheSize.bytes() / 4, layout.heapCacheBytes()), cacheSize.bytes() - spareBytes);
        if (heapBytes > layout.heapBytes() / 4 * 3) {
            throw new CommandException(
                    "cache_size %s is over three quarters of the %s heap plus the %s of memory beside it"
                            .formatted(cacheSize, new ByteSize(layout.heapBytes()), new ByteSize(spareBytes)));
        }
        return new CacheSizes(heapBytes, cacheSize.bytes() - heapBytes);
    }
}
