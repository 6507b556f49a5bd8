package dev.packtable.frontend.request;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Tells whether virtual threads run so seldom that waking a carrier is much of a run's cost. Thread-safe. */
final class RunRate {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** That is about 60 git commands a second. Their first runs take under a tenth of one event loop. */
    static final int MAX_LOW_RUN_COUNT = 50;

    private final AtomicInteger runCount = new AtomicInteger();
    private volatile long windowStartNanos;

    RunRate(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Counts a run, and returns whether it is among the first {@link #MAX_LOW_RUN_COUNT} of its window. */
    boolean recordRun(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            runCount.set(0);
        }
        // Under load, most calls only read the counter.
        return runCount.get() < MAX_LOW_RUN_COUNT && runCount.incrementAndGet() <= MAX_LOW_RUN_COUNT;
    }
}
