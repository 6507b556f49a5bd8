package dev.packtable.store.maintenance;

import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs maintenance in the background. Thread-safe. A failed task is logged, and its next trigger repeats it. */
final class BackgroundTasks {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);

    /** Applies to each kind, so that one task per repository cannot displace the sweep or a compaction. */
    static final int MAX_PENDING_COUNT = 50_000;

    private final StoreRuntime runtime;
    private final AtomicInteger runningCount = new AtomicInteger();
    private final Map<String, Set<Object>> pendingSubjectsByKind = new ConcurrentHashMap<>();
    private final Counter droppedTasks;
    private final Counter failures;

    BackgroundTasks(StoreRuntime runtime) {
        this.runtime = runtime;
        MeterRegistry metrics = runtime.getMetrics();
        failures = metrics.counter("packtable.maintenance.failures");
        droppedTasks = metrics.counter("packtable.maintenance.dropped.tasks");
        metrics.gauge(
                "packtable.maintenance.pending.tasks",
                pendingSubjectsByKind,
                subjects -> subjects.values().stream().mapToInt(Set::size).sum());
        metrics.gauge("packtable.maintenance.running.tasks", runningCount);
    }

    /**
     * Schedules {@code task}, unless one with the same {@code kind} and {@code subject} is waiting, or too many of that kind
     * are. Returns whether it did.
     */
    boolean schedule(String kind, Object subject, Duration delay, Runnable task) {
        Set<Object> pending = getPendingSubjects(kind);
        if (pending.size() >= MAX_PENDING_COUNT && !pending.contains(subject)) {
            if (droppedTasks.count() % MAX_PENDING_COUNT == 0) {
                LOG.warn(
                        "{} tasks '{}' are waiting; further ones are left to their next trigger",
                        MAX_PENDING_COUNT,
                        kind);
            }
            droppedTasks.increment();
            return false;
        }
        if (!pending.add(subject)) {
            return false;
        }
        runtime.schedule(delay, () -> {
            pending.remove(subject);
            runNow(kind, subject, task);
        });
        return true;
    }

    /** Returns whether a task with this {@code kind} and {@code subject} is scheduled and has not started. */
    boolean isPending(String kind, Object subject) {
        return getPendingSubjects(kind).contains(subject);
    }

    void scheduleRecurring(String kind, Duration interval, Runnable task) {
        runtime.schedule(interval.plusMillis(1), () -> {
            runNow(kind, "all pools", task);
            scheduleRecurring(kind, interval, task);
        });
    }

    /** Runs {@code task} on this thread. */
    void runNow(String kind, Object subject, Runnable task) {
        runningCount.incrementAndGet();
        try {
            Parallel.runInBackground(runtime, task);
        } catch (UnavailableException | UnknownOutcomeException e) {
            failures.increment();
            LOG.info("task '{}' for {} did not finish: {}", kind, subject, e.getMessage());
        } catch (RuntimeException | Error e) {
            failures.increment();
            LOG.error("task '{}' for {} failed", kind, subject, e);
        } finally {
            runningCount.decrementAndGet();
        }
    }

    private Set<Object> getPendingSubjects(String kind) {
        return pendingSubjectsByKind.computeIfAbsent(kind, _ -> ConcurrentHashMap.newKeySet());
    }
}
