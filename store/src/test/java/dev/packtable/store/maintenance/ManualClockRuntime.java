package dev.packtable.store.maintenance;

import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.Threshold;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A runtime whose background tasks run on the test's thread, when that advances the clock. */
final class ManualClockRuntime extends InlineRuntime {
    private record ScheduledTask(long dueMillis, long sequence, Runnable task) {}

    private final Queue<ScheduledTask> tasks = new PriorityQueue<>(
            Comparator.comparingLong(ScheduledTask::dueMillis).thenComparingLong(ScheduledTask::sequence));
    private final RandomGenerator random;
    private final Map<Threshold, Integer> thresholds;
    private volatile long nowMillis;
    private long taskCount;

    ManualClockRuntime(long startMillis, Map<Threshold, Integer> thresholds) {
        nowMillis = startMillis;
        random = new Random(startMillis);
        this.thresholds = thresholds;
    }

    void advanceClock(Duration duration) {
        long endMillis = nowMillis + duration.toMillis();
        while (!tasks.isEmpty() && tasks.element().dueMillis() <= endMillis) {
            ScheduledTask next = tasks.remove();
            nowMillis = next.dueMillis();
            next.task().run();
        }
        nowMillis = endMillis;
    }

    @Override
    public long getEpochMillis() {
        return nowMillis;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public int getThreshold(Threshold threshold) {
        return thresholds.getOrDefault(threshold, threshold.getDefaultValue());
    }

    @Override
    public void startIoTask(Runnable task) {
        Thread.startVirtualThread(task);
    }

    @Override
    public synchronized void schedule(Duration delay, Runnable task) {
        tasks.add(new ScheduledTask(nowMillis + delay.toMillis(), taskCount++, task));
    }

    @Override
    public void await(CompletableFuture<?> future) {
        future.handle((_, _) -> true).join();
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
        return future.handle((_, _) -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
