package dev.packtable.store.maintenance;

import dev.packtable.store.support.Parallel;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs maintenance on a few platform threads. Thread-safe. A failed task is logged, and its next trigger repeats it. */
final class BackgroundTasks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);
    private static final int THREAD_COUNT = 4;
    private static final int MAX_PENDING_COUNT = 100_000;

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            THREAD_COUNT,
            Thread.ofPlatform().daemon().name("maintenance-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final Set<TaskId> pending = ConcurrentHashMap.newKeySet();
    private final Counter failures;

    BackgroundTasks(MeterRegistry metrics) {
        failures = metrics.counter("packtable.maintenance.failures");
        metrics.gauge("packtable.maintenance.pending.tasks", pending, Set::size);
        metrics.gauge("packtable.maintenance.running.tasks", executor, ThreadPoolExecutor::getActiveCount);
    }

    /** Schedules {@code task}, unless one with the same {@code kind} and {@code subject} is waiting. */
    @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure
    void schedule(String kind, Object subject, Duration delay, Runnable task) {
        TaskId id = new TaskId(kind, subject);
        if (pending.size() < MAX_PENDING_COUNT && pending.add(id)) {
            executor.schedule(() -> runTask(id, task), delay.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runTask logs every failure
    void scheduleRecurring(String kind, Duration interval, Runnable task) {
        long millis = Math.max(1, interval.toMillis());
        executor.scheduleWithFixedDelay(() -> runNow(kind, "all pools", task), millis, millis, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code task} on this thread. */
    void runNow(String kind, Object subject, Runnable task) {
        runTask(new TaskId(kind, subject), task);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runTask(TaskId id, Runnable task) {
        pending.remove(id);
        try {
            Parallel.runInBackground(task);
        } catch (UnavailableException | UnknownOutcomeException e) {
            failures.increment();
            LOG.info("task '{}' for {} did not finish: {}", id.kind(), id.subject(), e.getMessage());
        } catch (RuntimeException | Error e) {
            failures.increment();
            LOG.error("task '{}' for {} failed", id.kind(), id.subject(), e);
        }
    }

    private record TaskId(String kind, Object subject) {}
}
