package dev.packtable.cluster.runtime;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks one at a time and in order on the threads of a shared executor. Thread-safe. Tasks must not throw. */
public final class SerialExecutor implements Executor {
    /** After this many tasks, the thread is offered to the executor's other users. */
    private static final int MAX_TASKS_PER_RUN = 256;

    private final Executor threads;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Includes the running task. */
    private final AtomicInteger taskCount = new AtomicInteger();

    private CompletableFuture<?> barrier = Done.asFuture();

    public SerialExecutor(Executor threads) {
        this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            startRun();
        }
    }

    /** Calls {@code action} on this thread if no task is running or waiting. Otherwise returns null. */
    public <T> @Nullable T callIfIdle(Supplier<@Nullable T> action) {
        if (!taskCount.compareAndSet(0, 1)) {
            return null;
        }
        try {
            return action.get();
        } finally {
            resume();
        }
    }

    /** Delays all later tasks until {@code future} has completed, without blocking a thread. Only a task may call it. */
    public void suspendUntil(CompletableFuture<?> future) {
        barrier = future;
    }

    private void startRun() {
        try {
            threads.execute(this::runTasks);
        } catch (RejectedExecutionException _) {
            // The process is stopping, and drops its tasks as a crash would.
        }
    }

    private void runTasks() {
        for (int count = 0; count < MAX_TASKS_PER_RUN; count++) {
            tasks.remove().run();
            if (!barrier.isDone()) {
                Futures.onCompletion(barrier, _ -> resume(), _ -> resume());
                return;
            }
            if (taskCount.decrementAndGet() == 0) {
                return;
            }
        }
        startRun();
    }

    private void resume() {
        if (taskCount.decrementAndGet() > 0) {
            startRun();
        }
    }
}
