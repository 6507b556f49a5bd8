package dev.packtable.store.chunk;

import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.SharedCache;

/**
 * The caches that all requests of one store share. Their creator closes them, after the store.
 *
 * @param bulk holds the chunks that requests use in part
 * @param encoded holds re-encoded entries. The chunks that they are computed from are read far more often, and would evict them.
 * @param derived holds small parsed and computed values, where a large clone cannot evict them
 * @param content holds resolved objects, where their turnover under pushes evicts nothing else
 * @param offHeap holds chunks of every kind
 */
public record StoreCaches(
        SharedCache bulk,
        SharedCache encoded,
        SharedCache derived,
        SharedCache content,
        OffHeapChunkCache offHeap,
        long heapBytes,
        long offHeapBytes)
        implements AutoCloseable {
    /** Returns caches on the heap alone, which need not be closed. */
    public static StoreCaches create(StoreRuntime runtime, long heapBytes) {
        return create(runtime, heapBytes, 0);
    }

    public static StoreCaches create(StoreRuntime runtime, long heapBytes, long offHeapBytes) {
        long derivedBytes = heapBytes / 3;
        long contentBytes = heapBytes / 8;
        long encodedBytes = heapBytes / 4;
        return new StoreCaches(
                new SharedCache(runtime, heapBytes - encodedBytes - derivedBytes - contentBytes),
                new SharedCache(runtime, encodedBytes),
                new SharedCache(runtime, derivedBytes),
                new SharedCache(runtime, contentBytes),
                new OffHeapChunkCache(offHeapBytes, runtime::getMonotonicNanos),
                heapBytes,
                offHeapBytes);
    }

    public void clear() {
        bulk.clear();
        encoded.clear();
        derived.clear();
        content.clear();
        offHeap.removeIf(_ -> true);
    }

    @Override
    public void close() {
        offHeap.close();
    }
}
