package dev.packtable.store.maintenance;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Deletes the chunks of dropped segments after the grace period. Thread-safe. It only frees space sooner: the sweep
 * deletes whatever a crash, a failure or a full queue leaves.
 */
final class DeletionQueue {

    private final PoolMetadata metadata;
    private final ContentTable chunks;
    private final Duration gracePeriod;
    private final BackgroundTasks tasks;
    private final Semaphore capacity;

    DeletionQueue(
            PoolMetadata metadata, ContentTable chunks, Duration gracePeriod, BackgroundTasks tasks, long heapBytes) {
        this.metadata = metadata;
        this.chunks = chunks;
        this.gracePeriod = gracePeriod;
        capacity = new Semaphore((int) Math.min(1_000_000, heapBytes / 8192));
        this.tasks = tasks;
    }

    /** {@code snapshot} was read before the write that dropped {@code keys}. */
    void add(PoolSnapshot snapshot, List<CellKey> keys) {
        PoolId poolId = snapshot.id();
        long version = snapshot.manifest().getVersion();
        if (!keys.isEmpty() && capacity.tryAcquire(keys.size())) {
            boolean isScheduled = tasks.schedule("delete chunks", keys.getFirst(), gracePeriod, () -> {
                capacity.release(keys.size());
                long fence = chunks.getDeletionFence();
                if (!metadata.wasRecoveredSince(poolId, version)) {
                    chunks.delete(keys, fence);
                }
            });
            if (!isScheduled) {
                capacity.release(keys.size());
            }
        }
    }
}
