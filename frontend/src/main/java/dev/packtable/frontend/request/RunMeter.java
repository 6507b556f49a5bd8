package dev.packtable.frontend.request;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the runs of virtual threads on the carrier that created it. Only that carrier and its mounted thread may use it.
 *
 * <p>Reading the CPU clock is a system call that locks the kernel's run queue. A short run was hardly preempted, so its elapsed
 * time counts instead. See journal/usage-accounting.md.
 */
final class RunMeter {
    static final long MAX_SHORT_RUN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Bounds the carrier's own CPU time between two readings, which a preempted run can be charged for. */
    static final int MAX_UNMEASURED_RUN_COUNT = 32;

    private final LongSupplier nanoClock;
    private final LongSupplier cpuClock;
    private long runStartNanos;
    private long accountedCpuNanos;
    private int unmeasuredRunCount;

    RunMeter(LongSupplier nanoClock, LongSupplier cpuClock) {
        this.nanoClock = nanoClock;
        this.cpuClock = cpuClock;
        accountedCpuNanos = cpuClock.getAsLong();
    }

    static RunMeter createForCurrentThread() {
        long threadId = Thread.currentThread().threadId();
        var threads = ManagementFactory.getThreadMXBean();
        return new RunMeter(System::nanoTime, () -> threads.getThreadCpuTime(threadId));
    }

    void startRun() {
        runStartNanos = nanoClock.getAsLong();
    }

    /** Returns the CPU time since the last call or {@link #startRun}, whichever is later. */
    long measureRunNanos() {
        long elapsedNanos = nanoClock.getAsLong() - runStartNanos;
        runStartNanos += elapsedNanos;
        if (elapsedNanos <= MAX_SHORT_RUN_NANOS && ++unmeasuredRunCount <= MAX_UNMEASURED_RUN_COUNT) {
            accountedCpuNanos += elapsedNanos;
            return elapsedNanos;
        }
        long totalCpuNanos = cpuClock.getAsLong();
        long runNanos = Math.clamp(totalCpuNanos - accountedCpuNanos, 0, elapsedNanos);
        accountedCpuNanos = totalCpuNanos;
        unmeasuredRunCount = 0;
        return runNanos;
    }
}
