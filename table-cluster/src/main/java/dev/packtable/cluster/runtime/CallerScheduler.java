package dev.packtable.cluster.runtime;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Runs one asynchronous operation on the thread that waits for it. The operation needs no locks, and its CPU work stays
 * off the event loops. Tasks that arrive after it has completed are dropped.
 */
public final class CallerScheduler implements Scheduler {
    private record TimedTask(long dueNanos, Runnable task) {}

    private final Thread caller = Thread.currentThread();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<TimedTask> timedTasks = new PriorityQueue<>(4, Comparator.comparingLong(TimedTask::dueNanos));
    private volatile boolean finished;
    private Runnable interruptAction = () -> {};

    private CallerScheduler() {}

    /** Returns the operation's result, or throws the unchecked exception with which it failed. */
    public static <T> T run(Function<Scheduler, CompletableFuture<T>> operation) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        CallerScheduler scheduler = new CallerScheduler();
        try {
            CompletableFuture<T> result = operation.apply(scheduler);
            while (!result.isDone()) {
                scheduler.runNextTask();
            }
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            scheduler.finished = true;
        }
    }

    private void runNextTask() throws InterruptedException {
        Runnable task = tasks.poll();
        TimedTask next = timedTasks.peek();
        if (task != null) {
            task.run();
        } else if (Thread.interrupted()) {
            interruptAction.run();
            throw new InterruptedException();
        } else if (next == null) {
            LockSupport.park(this);
        } else if (next.dueNanos() - getNanoTime() > 0) {
            LockSupport.parkNanos(this, next.dueNanos() - getNanoTime());
        } else {
            timedTasks.remove().task().run();
        }
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void setInterruptAction(Runnable action) {
        interruptAction = action;
    }

    @Override
    public void execute(Runnable task) {
        if (!finished) {
            tasks.add(task);
            LockSupport.unpark(caller);
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        TimedTask timedTask = new TimedTask(getNanoTime() + delay.toNanos(), task);
        timedTasks.add(timedTask);
        return () -> timedTasks.remove(timedTask);
    }
}
