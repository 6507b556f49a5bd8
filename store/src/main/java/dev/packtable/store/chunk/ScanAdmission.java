package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.StoreRuntime;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides before a large pack is read how much of the off-heap cache it gets. Thread-safe. Its chunks then take only free space,
 * so none is copied in vain. See journal/clone-cache-admission.md.
 */
final class ScanAdmission {
    /** No scan replaces a chunk that another kind of request has read this recently. */
    private static final Duration MIN_IDLE_TIME = Duration.ofMinutes(2);

    /** A scan replaces what is used this many times less often, so two equally popular packs do not take turns. */
    private static final double MIN_INTERVAL_RATIO = 1.5;

    /** Scanning the keys of this much cache costs less than reading one byte from storage. */
    private static final int SCANNED_CACHE_BYTES_PER_UNCACHED_BYTE = 64;

    private final OffHeapChunkCache cache;
    private final StoreRuntime runtime;
    private final ScanRates rates = new ScanRates();

    ScanAdmission(OffHeapChunkCache cache, StoreRuntime runtime) {
        this.cache = cache;
        this.runtime = runtime;
    }

    /** See {@link ChunkStore#prepareRead}. */
    void prepareRead(List<ChunkAddress> addresses, CachePriority priority, Runnable obsoleteChunkEvictor) {
        Map<ByteString, Long> uncachedBytesByWrite = sumUncachedBytes(addresses);
        long nowNanos = runtime.getMonotonicNanos();
        if (priority == CachePriority.LOW) {
            uncachedBytesByWrite.keySet().forEach(writeId -> rates.recordScan(writeId, nowNanos));
        }
        long uncachedBytes = uncachedBytesByWrite.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        if (uncachedBytes <= cache.getFreeBytes()
                || uncachedBytes * SCANNED_CACHE_BYTES_PER_UNCACHED_BYTE <= cache.getUsedBytes()) {
            return;
        }
        obsoleteChunkEvictor.run();
        if (priority == CachePriority.LOW) {
            ByteString mainWriteId = Collections.max(uncachedBytesByWrite.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            evictLessUsed(
                    uncachedBytes,
                    MIN_INTERVAL_RATIO * rates.estimateIntervalNanos(mainWriteId, nowNanos),
                    uncachedBytesByWrite.keySet(),
                    nowNanos);
        }
    }

    private Map<ByteString, Long> sumUncachedBytes(List<ChunkAddress> addresses) {
        Map<ByteString, Long> bytesByWrite = new HashMap<>();
        for (ChunkAddress address : addresses) {
            if (address instanceof ChunkAddress.Stored stored) {
                bytesByWrite.merge(
                        stored.key().column(),
                        cache.contains(stored) ? 0 : OffHeapPages.roundUpToPages(stored.size()),
                        Long::sum);
            }
        }
        return bytesByWrite;
    }

    private void evictLessUsed(long neededBytes, double minIntervalNanos, Set<ByteString> keptWriteIds, long nowNanos) {
        cache.evictUntilFree(neededBytes, minIntervalNanos, (address, lastUseNanos) -> {
            double idleNanos = lastUseNanos.isPresent() ? nowNanos - lastUseNanos.getAsLong() : Double.MAX_VALUE;
            ByteString writeId = address.key().column();
            return idleNanos < MIN_IDLE_TIME.toNanos() || keptWriteIds.contains(writeId)
                    ? 0
                    : Math.min(idleNanos, rates.estimateIntervalNanos(writeId, nowNanos));
        });
    }
}
