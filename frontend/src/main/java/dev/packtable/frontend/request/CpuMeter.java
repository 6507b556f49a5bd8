package dev.packtable.frontend.request;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Charges the CPU time of the platform thread that created it to requests. Thread-safe. */
final class CpuMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long threadId = Thread.currentThread().threadId();
    private long chargedNanos = THREADS.getThreadCpuTime(threadId);

    /** Adds the thread's CPU time since the last call to {@code usage}. */
    void chargeTo(RequestUsage usage) {
        usage.addCpuNanos(advanceTo(THREADS.getThreadCpuTime(threadId)));
    }

    /** {@code totalNanos} can be an older reading than the last, or -1 once the thread has ended. */
    private synchronized long advanceTo(long totalNanos) {
        long elapsedNanos = Math.max(0, totalNanos - chargedNanos);
        chargedNanos += elapsedNanos;
        return elapsedNanos;
    }
}
