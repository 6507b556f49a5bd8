package dev.packtable.store.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Runs every task on the calling thread. Its clocks do not advance. */
public class InlineRuntime implements StoreRuntime {
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final RandomGenerator random = new SplittableRandom(0);
    private final MemoryPool memory =
            new MemoryPool(MemoryLayout.forHeap(1L << 30), duration -> Tasks.sleep(this, duration));

    @Override
    public long getEpochMillis() {
        return 0;
    }

    @Override
    public long getMonotonicNanos() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public MeterRegistry getMetrics() {
        return metrics;
    }

    @Override
    public MemoryPool getMemory() {
        return memory;
    }

    @Override
    public int getWorkerCount() {
        return 1;
    }

    @Override
    public int getThreshold(Threshold threshold) {
        return threshold.getDefaultValue();
    }

    @Override
    public void startIoTask(Runnable task) {
        task.run();
    }

    @Override
    public void startCpuTask(Runnable task) {
        task.run();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        throw new UnsupportedOperationException("this runtime has no background tasks");
    }

    @Override
    public void await(CompletableFuture<?> future) {
        assertThat(future).as("a future that no other thread can complete").isDone();
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        return future.isDone();
    }

    @Override
    public void close() {}
}
