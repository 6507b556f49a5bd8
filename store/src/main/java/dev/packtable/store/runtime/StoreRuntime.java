package dev.packtable.store.runtime;

import dev.packtable.store.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * All that the store takes from its process. Thread-safe.
 *
 * <p>The simulation runs one thread at a time. So store code waits only through {@link #await}, and holds no lock but a
 * {@link Mutex} while it waits or calls a table.
 */
public interface StoreRuntime extends AutoCloseable {
    /** Returns the wall clock, which can be wrong and can jump. */
    long getEpochMillis();

    long getMonotonicNanos();

    /** Returns a source of values that no client can predict, and no other process will choose. */
    RandomGenerator getRandom();

    MeterRegistry getMetrics();

    /** Returns the heap that the process's requests and maintenance tasks reserve from. */
    MemoryPool getMemory();

    default long getHeapBytes() {
        return getMemory().getLayout().heapBytes();
    }

    /** Returns the number of threads in one CPU-bound loop. */
    int getWorkerCount();

    int getThreshold(Threshold threshold);

    /** Returns whether {@code size} selects the code path above {@code threshold}. */
    default boolean exceeds(Threshold threshold, long size) {
        return size > getThreshold(threshold);
    }

    /** Reports that {@code path} is running. */
    default void recordPath(RarePath path) {}

    /** Starts a task that mostly waits. */
    void startIoTask(Runnable task);

    /** Starts a task that mostly computes. If no thread is free, the task runs before this returns. */
    void startCpuTask(Runnable task);

    /** Runs a background task after {@code delay}, unless this runtime is closed first. Few run at once. */
    void schedule(Duration delay, Runnable task);

    /** Returns when {@code future} has completed, even exceptionally. */
    void await(CompletableFuture<?> future) throws InterruptedException;

    /** Returns whether {@code future} completed within {@code timeout}. */
    boolean await(CompletableFuture<?> future, Duration timeout) throws InterruptedException;

    /** Stops the background tasks. */
    @Override
    void close();
}
