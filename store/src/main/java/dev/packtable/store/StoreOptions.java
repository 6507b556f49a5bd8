package dev.packtable.store;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of one {@link RepositoryStore} instance.
 *
 * @param scratchDirectory where large packs are spooled; its content is disposable
 * @param cacheBytes the heap that all caches share
 * @param maxPackBytes the largest pack that a push may send
 * @param isMaintenanceAutomatic whether this instance starts compaction, GC and the sweep by itself
 * @param gracePeriod how long the cells of a dropped segment stay readable
 * @param sweepInterval the time between sweeps; a push that takes longer may have to store its objects again
 * @param retentionPeriod how long a deleted repository, and history that a ref has lost, can be restored, unless its {@link Lifetime} says otherwise
 */
public record StoreOptions(
        Path scratchDirectory,
        long cacheBytes,
        long maxPackBytes,
        boolean isMaintenanceAutomatic,
        Duration gracePeriod,
        Duration sweepInterval,
        Duration retentionPeriod) {
    public static final Duration DEFAULT_RETENTION_PERIOD = Duration.ofDays(7);

    public static StoreOptions createDefault(Path scratchDirectory) {
        long cacheBytes = Math.min(1L << 30, MemoryLayout.forCurrentHeap().heapCacheBytes());
        return new StoreOptions(
                scratchDirectory,
                cacheBytes,
                16L << 30,
                true,
                Duration.ofMinutes(15),
                Duration.ofHours(6),
                DEFAULT_RETENTION_PERIOD);
    }
}
