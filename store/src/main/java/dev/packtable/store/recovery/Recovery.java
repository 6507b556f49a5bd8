package dev.packtable.store.recovery;

import dev.packtable.store.Event;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.refs.RepositoryState;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs verification and salvage. Thread-safe.
 *
 * @param detacher moves a member into a pool of its own
 */
public record Recovery(Maintenance maintenance, BiConsumer<RepositoryState, ProgressListener> detacher) {
    /** Verifies and repairs {@code pool}, and runs the GC and compaction among {@code tasks}. */
    public MaintenanceReport verifyPool(PoolId pool, Set<MaintenanceTask> tasks, ProgressListener progress) {
        return new PoolRepair(maintenance.createPoolMaintenance(pool), detacher, progress)
                .runTasks(tasks.contains(MaintenanceTask.GC), tasks.contains(MaintenanceTask.COMPACT));
    }

    /** Moves back or deletes each ref of {@code pool} whose history cannot be read in full, and removes that history. A damaged pool can retain nothing, so it then runs {@code retentionEnder}. */
    public void salvagePool(
            PoolId pool,
            Supplier<Stream<Event>> eventReader,
            ProgressListener progress,
            SalvageListener listener,
            Runnable retentionEnder) {
        new PoolSalvage(maintenance.createPoolMaintenance(pool), eventReader, progress, listener)
                .salvage(retentionEnder);
    }
}
