package dev.packtable.store.support;

import dev.packtable.store.runtime.StoreRuntime;

/**
 * The caches that all requests of one store share.
 *
 * @param bulk holds chunks and re-encoded entries
 * @param derived holds small parsed and computed values, where a large clone cannot evict them
 * @param content holds resolved objects, where their turnover under pushes evicts nothing else
 */
public record StoreCaches(SharedCache bulk, SharedCache derived, SharedCache content, long totalBytes) {
    public static StoreCaches create(StoreRuntime runtime, long totalBytes) {
        long derivedBytes = Math.min(totalBytes / 3, (16 << 20) + totalBytes / 10);
        long contentBytes = totalBytes / 16;
        return new StoreCaches(
                new SharedCache(runtime, totalBytes - derivedBytes - contentBytes),
                new SharedCache(runtime, derivedBytes),
                new SharedCache(runtime, contentBytes),
                totalBytes);
    }
}
