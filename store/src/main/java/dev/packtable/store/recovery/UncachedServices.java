package dev.packtable.store.recovery;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.maintenance.PoolMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import java.time.Duration;

/** A reader that starts with empty caches, since a cached copy would hide a lost chunk, and the memory of those caches. */
record UncachedServices(StoreServices services, MemoryPool.Reservation reservation) implements AutoCloseable {
    private static final long MIN_CACHE_BYTES = 8 << 20;
    private static final int CACHE_BYTES_PER_STORED_BYTE = 4;

    /** Outlasts the verification of a large pool. */
    private static final Duration TIMEOUT = Duration.ofHours(1);

    /** Waits for the memory. Two large pools can be verified at once, and more small ones. */
    static UncachedServices open(PoolMaintenance maintenance) {
        ObjectLoader loader =
                maintenance.services().readPoolOrThrow(maintenance.poolId()).loader();
        long storedBytes = loader.getManifest().getSegments().stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .sum();
        MemoryPool.Reservation reservation =
                maintenance.runtime().getMemory().createReservation(MemoryUse.VERIFICATION);
        long cacheBytes = Math.min(
                Math.max(MIN_CACHE_BYTES, CACHE_BYTES_PER_STORED_BYTE * storedBytes), reservation.getLimitBytes() / 2);
        reservation.awaitSize(cacheBytes, TIMEOUT);
        return new UncachedServices(maintenance.services().withEmptyCaches(cacheBytes), reservation);
    }

    @Override
    public void close() {
        reservation.close();
    }
}
