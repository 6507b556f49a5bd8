package dev.packtable.store.simulation;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The {@link StoreRuntime} of one simulated front end. */
record SimulatedRuntime(
        SimulatedProcess process,
        Scheduler scheduler,
        SeededRandom random,
        double zeroProbability,
        Map<Threshold, Integer> thresholds,
        Coverage coverage,
        MeterRegistry metrics,
        MemoryPool memory)
        implements StoreRuntime {
    private static final long HEAP_BYTES = 1L << 30;
    static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

    SimulatedRuntime(
            SimulatedProcess process,
            Scheduler scheduler,
            SeededRandom random,
            double zeroProbability,
            Map<Threshold, Integer> thresholds,
            Coverage coverage,
            MeterRegistry metrics) {
        this(
                process,
                scheduler,
                random,
                zeroProbability,
                thresholds,
                coverage,
                metrics,
                new MemoryPool(MemoryLayout.forHeap(HEAP_BYTES), scheduler::sleep));
    }

    /** Returns values that are mostly within the sizes of the workload, so that it reaches both sides of each. */
    static Map<Threshold, Integer> createThresholds(SeededRandom random) {
        Map<Threshold, Integer> thresholds = new EnumMap<>(Threshold.class);
        for (Threshold threshold : Threshold.values()) {
            int value = threshold.name().endsWith("_BYTES")
                    ? random.nextLogUniform(128, 16 << 10)
                    : random.nextLogUniform(1, 24);
            int defaultValue = threshold.getDefaultValue();
            thresholds.put(threshold, random.nextBoolean(0.2) ? defaultValue : Math.min(value, defaultValue));
        }
        // The bitmaps and chunks of the workload are smaller than its other sizes.
        for (Threshold threshold : List.of(Threshold.RECORD_NUMBERS_BYTES, Threshold.REWRITTEN_CHUNK_BYTES)) {
            if (random.nextBoolean(0.4)) {
                thresholds.put(threshold, random.nextLogUniform(8, 64));
            }
        }
        return thresholds;
    }

    @Override
    public long getEpochMillis() {
        return START_EPOCH_MILLIS + TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNanos()) + process.clockOffsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return scheduler.getTimeNanos();
    }

    /** The store starts occasional work when it draws a 0 below a small bound, so some runs make that more likely. */
    @Override
    public RandomGenerator getRandom() {
        return new RandomGenerator() {
            @Override
            public long nextLong() {
                return random.nextLong();
            }

            @Override
            public int nextInt(int bound) {
                return bound <= 100 && random.nextBoolean(zeroProbability) ? 0 : random.nextInt(bound);
            }
        };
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
        return 3;
    }

    @Override
    public int getThreshold(Threshold threshold) {
        coverage.recordHit(threshold);
        return thresholds.get(threshold);
    }

    @Override
    public boolean exceeds(Threshold threshold, long size) {
        boolean isExceeded = StoreRuntime.super.exceeds(threshold, size);
        coverage.recordHit(new Coverage.Comparison(threshold, isExceeded));
        return isExceeded;
    }

    @Override
    public void recordPath(RarePath path) {
        coverage.recordHit(path);
        scheduler.recordEvent(path::name);
    }

    @Override
    public void startIoTask(Runnable task) {
        scheduler.startChildThread(random.nextDuration(1, 30), task);
    }

    @Override
    public void startCpuTask(Runnable task) {
        if (random.nextBoolean(0.1)) {
            task.run();
        } else {
            startIoTask(task);
        }
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        scheduler.startThread(process, null, delay.plus(random.nextDuration(1, 2000)), task);
    }

    @Override
    public void await(CompletableFuture<?> future) {
        scheduler.await(future, null);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        scheduler.await(future, timeout);
        return future.isDone();
    }

    @Override
    public void close() {
        scheduler.killProcess(process);
    }
}
