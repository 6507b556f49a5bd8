package dev.packtable.store.maintenance;

import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs maintenance in the background. Thread-safe. A failed task is logged, and its next trigger repeats it. */
final class BackgroundTasks {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);

    private static final int MAX_PENDING_COUNT = 100_000;

    private final StoreRuntime runtime;
    private final AtomicInteger runningCount = new AtomicInteger();
    private final Set<TaskId> pending = ConcurrentHashMap.newKeySet();
    private final Counter failures;

    BackgroundTasks(StoreRuntime runtime) {
        this.runtime = runtime;
        MeterRegistry metrics = runtime.getMetrics();
        failures = metrics.counter("packtable.maintenance.failures");
        metrics.gauge("packtable.maintenance.pending.tasks", pending, Set::size);
        metrics.gauge("packtable.maintenance.running.tasks", runningCount);
    }

    /** Schedules {@code task}, unless one with the same {@code kind} and {@code subject} is waiting. */
    void schedule(String kind, Object subject, Duration delay, Runnable task) {
        TaskId id = new TaskId(kind, subject);
        if (pending.size() < MAX_PENDING_COUNT && pending.add(id)) {
            runtime.schedule(delay, () -> runTask(id, task));
        }
    }

    /** Returns whether a task with this {@code kind} and {@code subject} is scheduled and has not started. */
    boolean isPending(String kind, Object subject) {
        return pending.contains(new TaskId(kind, subject));
    }

    void scheduleRecurring(String kind, Duration interval, Runnable task) {
        runtime.schedule(interval.plusMillis(1), () -> {
            runNow(kind, "all pools", task);
            scheduleRecurring(kind, interval, task);
        });
    }

    /** Runs {@code task} on this thread. */
    void runNow(String kind, Object subject, Runnable task) {
        runTask(new TaskId(kind, subject), task);
    }

    private void runTask(TaskId id, Runnable task) {
        pending.remove(id);
        runningCount.incrementAndGet();
        try {
            Parallel.runInBackground(runtime, task);
        } catch (UnavailableException | UnknownOutcomeException e) {
            failures.increment();
            LOG.info("task '{}' for {} did not finish: {}", id.kind(), id.subject(), e.getMessage());
        } catch (RuntimeException | Error e) {
            failures.increment();
            LOG.error("task '{}' for {} failed", id.kind(), id.subject(), e);
        } finally {
            runningCount.decrementAndGet();
        }
    }

    private record TaskId(String kind, Object subject) {}
}
