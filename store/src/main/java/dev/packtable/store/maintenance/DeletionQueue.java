package dev.packtable.store.maintenance;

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
    private final ContentTable chunks;
    private final Duration gracePeriod;
    private final BackgroundTasks tasks;
    private final Semaphore capacity;

    DeletionQueue(ContentTable chunks, Duration gracePeriod, BackgroundTasks tasks, long heapBytes) {
        this.chunks = chunks;
        this.gracePeriod = gracePeriod;
        capacity = new Semaphore((int) Math.min(1_000_000, heapBytes / 8192));
        this.tasks = tasks;
    }

    void add(List<CellKey> keys) {
        if (!keys.isEmpty() && capacity.tryAcquire(keys.size())) {
            tasks.schedule("delete chunks", keys.getFirst(), gracePeriod, () -> {
                capacity.release(keys.size());
                chunks.delete(keys);
            });
        }
    }
}
