package dev.packtable.store.maintenance;

import dev.packtable.store.pool.StoreContext;
import dev.packtable.table.CellKey;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Deletes the chunks of dropped segments after the grace period. Thread-safe. It only frees space sooner: the sweep
 * deletes whatever a crash, a failure or a full queue leaves.
 */
final class DeletionQueue {
    private static final int MAX_KEY_COUNT =
            (int) Math.min(1_000_000, Runtime.getRuntime().maxMemory() / 8192);

    private final StoreContext context;
    private final BackgroundTasks tasks;
    private final Semaphore capacity = new Semaphore(MAX_KEY_COUNT);

    DeletionQueue(StoreContext context, BackgroundTasks tasks) {
        this.context = context;
        this.tasks = tasks;
    }

    void add(List<CellKey> keys) {
        if (!keys.isEmpty() && capacity.tryAcquire(keys.size())) {
            tasks.schedule("delete chunks", keys.getFirst(), context.options().gracePeriod(), () -> {
                capacity.release(keys.size());
                context.tables().chunks().delete(keys);
            });
        }
    }
}
