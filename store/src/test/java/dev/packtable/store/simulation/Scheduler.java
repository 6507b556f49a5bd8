package dev.packtable.store.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs threads one at a time, in virtual time. A thread runs until it sleeps or waits, and then resumes the thread with
 * the earliest wake-up. That hand-over orders all memory accesses, so no state of a run needs a lock.
 */
final class Scheduler {
    private static final ScopedValue<Scheduler> CURRENT = ScopedValue.newInstance();
    private static final int MAX_STEP_COUNT = 2_000_000;
    private static final Duration WALL_TIMEOUT = Duration.ofMinutes(3);

    private record WakeUp(long timeNanos, long sequence, SimulatedThread thread, long resumeCount) {}

    private final @Nullable Consumer<String> trace;
    private final Queue<WakeUp> wakeUps =
            new PriorityQueue<>(Comparator.comparingLong(WakeUp::timeNanos).thenComparingLong(WakeUp::sequence));
    private final Set<SimulatedThread> threads = new LinkedHashSet<>();
    private final Semaphore completion = new Semaphore(0);
    private SimulatedThread runningThread;
    private long timeNanos;
    private long wakeUpCount;
    private int threadCount;
    private @Nullable Throwable failure;

    /** {@code trace} receives one line per event. */
    Scheduler(@Nullable Consumer<String> trace) {
        this.trace = trace;
    }

    /** Returns the scheduler of the calling thread. */
    static Optional<Scheduler> findCurrent() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /** Runs {@code main}, then kills all other threads. Returns the first failure of any thread. */
    Optional<Throwable> runToCompletion(Runnable main) throws InterruptedException {
        startThread(new SimulatedProcess("driver"), null, Duration.ZERO, () -> {
            main.run();
            killAllProcesses();
        });
        resumeNextThread();
        if (!completion.tryAcquire(WALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            Violation timeout = new Violation(runningThread + " loops, or blocks outside StoreRuntime.await", null);
            timeout.setStackTrace(runningThread.virtualThread.getStackTrace());
            return Optional.of(timeout);
        }
        return Optional.ofNullable(failure);
    }

    long getTimeNanos() {
        return timeNanos;
    }

    SimulatedThread getRunningThread() {
        return runningThread;
    }

    void recordEvent(Supplier<String> description) {
        if (trace != null && !runningThread.process.isKilled) {
            trace.accept("%9.3f %s: %s".formatted(timeNanos / 1e9, runningThread, description.get()));
        }
    }

    SimulatedThread startThread(
            SimulatedProcess process, @Nullable Operation operation, Duration delay, Runnable body) {
        SimulatedThread thread = new SimulatedThread(threadCount++, process, operation, body);
        threads.add(thread);
        scheduleWakeUp(thread, 0, delay.toNanos());
        return thread;
    }

    /** Starts a thread with the process and operation of the running one. */
    SimulatedThread startChildThread(Duration delay, Runnable body) {
        return startThread(runningThread.process, runningThread.operation, delay, body);
    }

    void sleep(Duration duration) {
        throwIfKilled();
        scheduleWakeUp(runningThread, runningThread.resumeCount, duration.toNanos());
        suspendRunningThread();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the caller takes the result from the future itself
    void await(CompletableFuture<?> future, @Nullable Duration timeout) {
        throwIfKilled();
        if (future.isDone()) {
            return;
        }
        SimulatedThread thread = runningThread;
        long resumeCount = thread.resumeCount;
        future.whenComplete((_, _) -> scheduleWakeUp(thread, resumeCount, 0));
        if (timeout != null) {
            scheduleWakeUp(thread, resumeCount, timeout.toNanos());
        }
        suspendRunningThread();
    }

    void killProcess(SimulatedProcess process) {
        process.isKilled = true;
        process.resumeTimeNanos = 0;
        threads.stream()
                .filter(thread -> thread.process == process)
                .forEach(thread -> scheduleWakeUp(thread, thread.resumeCount, 0));
    }

    void throwIfKilled() {
        if (runningThread.process.isKilled) {
            throw new SimulatedProcess.KilledError();
        }
    }

    /** Ends the run with {@code cause}, unless the running thread is only unwinding after a crash. */
    void reportFailure(Throwable cause) {
        if (!runningThread.process.isKilled) {
            recordEvent(() -> "VIOLATION " + cause);
            failure = cause;
            killAllProcesses();
        }
    }

    private void killAllProcesses() {
        threads.stream().map(thread -> thread.process).distinct().forEach(this::killProcess);
    }

    private void scheduleWakeUp(SimulatedThread thread, long resumeCount, long delayNanos) {
        wakeUps.add(new WakeUp(timeNanos + delayNanos, wakeUpCount++, thread, resumeCount));
    }

    private void suspendRunningThread() {
        if (wakeUpCount > MAX_STEP_COUNT) {
            reportFailure(new Violation("livelock: the run exceeds " + MAX_STEP_COUNT + " steps", null));
        }
        SimulatedThread thread = runningThread;
        resumeNextThread();
        thread.runPermit.acquireUninterruptibly();
        throwIfKilled();
    }

    /** The caller must touch no state of the run after this, until it is resumed. */
    private void resumeNextThread() {
        while (!threads.isEmpty()) {
            if (wakeUps.isEmpty()) {
                failure = new Violation("deadlock of " + threads, null);
                killAllProcesses();
            }
            WakeUp wakeUp = wakeUps.remove();
            SimulatedThread thread = wakeUp.thread();
            if (wakeUp.resumeCount() != thread.resumeCount || !threads.contains(thread)) {
                continue;
            }
            timeNanos = wakeUp.timeNanos();
            if (timeNanos < thread.process.resumeTimeNanos) {
                scheduleWakeUp(thread, thread.resumeCount, thread.process.resumeTimeNanos - timeNanos);
                continue;
            }
            thread.resumeCount++;
            runningThread = thread;
            if (thread.virtualThread == null) {
                thread.virtualThread = Thread.ofVirtual()
                        .unstarted(() -> ScopedValue.where(CURRENT, this).run(() -> runThread(thread)));
                thread.virtualThread.start();
            } else {
                thread.runPermit.release();
            }
            return;
        }
        completion.release();
    }

    private void runThread(SimulatedThread thread) {
        try {
            throwIfKilled();
            thread.body.run();
        } catch (RuntimeException | Error e) {
            reportFailure(e);
        }
        threads.remove(thread);
        thread.termination.complete(true);
        resumeNextThread();
    }
}
