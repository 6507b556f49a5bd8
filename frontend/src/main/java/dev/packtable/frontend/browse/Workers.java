package dev.packtable.frontend.browse;

import dev.packtable.store.BulkReader;
import dev.packtable.store.GitObject;
import dev.packtable.store.RequestCpu;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a loop of one request on several threads.
 *
 * @param cpuLimiter runs a task with a CPU permit, and waits for it
 */
record Workers(BulkReader bulkReader, Executor cpuLimiter, Semaphore loadPermits) {
    Workers(BulkReader bulkReader, Executor cpuLimiter) {
        this(bulkReader, cpuLimiter, new Semaphore(bulkReader.getMaxConcurrentLoadCount(), /* fair= */ true));
    }

    /** Loads the stored data of {@code objects}, which were found together. Few loads run at once, since each holds its chunks on the heap. */
    void loadObjects(Collection<GitObject> objects) {
        loadPermits.acquireUninterruptibly();
        try {
            objects.forEach(GitObject::loadBatch);
        } finally {
            loadPermits.release();
        }
    }

    /** Calls {@code planner} for the indexes below {@code count} in ascending order, and then runs the computation that it returns, if any. */
    void forEachIndex(int count, IntFunction<@Nullable Runnable> planner) {
        // Each worker takes a permit of its own.
        RequestCpu.callWithoutCpuPermit(() -> {
            bulkReader.forEachIndex(
                    count, index -> Optional.ofNullable(planner.apply(index)).ifPresent(cpuLimiter::execute));
            return true;
        });
    }

    /**
     * Passes slices of {@code items} to {@code loader}, which mostly waits for storage, and then runs the computation that it returns. The
     * round trips of some slices thus overlap the computation of others. {@code loader} returns null if there is nothing to compute.
     */
    <T> void forEachSlice(List<T> items, int sliceSize, Function<List<T>, @Nullable Runnable> loader) {
        if (items.size() <= sliceSize) {
            Optional.ofNullable(loader.apply(items)).ifPresent(Runnable::run);
            return;
        }
        RequestCpu.callWithoutCpuPermit(() -> {
            bulkReader.forEachIndexOnVirtualThreads(Math.ceilDiv(items.size(), sliceSize), slice -> {
                int start = slice * sliceSize;
                Optional.ofNullable(loader.apply(items.subList(start, Math.min(items.size(), start + sliceSize))))
                        .ifPresent(cpuLimiter::execute);
            });
            return true;
        });
    }
}
