package dev.packtable.frontend.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether requests arrive faster than the front end serves them. Thread-safe. See journal/load-shedding.md.
 *
 * <p>Overload starts when requests have kept starting late while the backlog grew. A burst, or the backlog of a leader
 * election, delays requests too, but then the backlog shrinks. Overload ends after two seconds without a late request.
 */
final class OverloadDetector {
    /** The queueing delay at which load shedding holds an overloaded front end. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    static final long MIN_OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    static final int WINDOW_INTERVAL_COUNT = 6;
    static final int RECOVERY_INTERVAL_COUNT = 20;

    /** Refusing helps nobody if a few requests are slow, as on a machine that is busy with something else. */
    static final int MIN_BACKLOG_GROWTH = 64;

    private record Interval(long maxDelayNanos, int backlog) {}

    private final AtomicLong maxDelayNanos = new AtomicLong();
    private final Deque<Interval> window = new ArrayDeque<>();
    private volatile int remainingIntervalCount;

    boolean isOverloaded() {
        return remainingIntervalCount > 0;
    }

    /** Records for how long a connection or request was queued. */
    void recordDelay(long delayNanos) {
        if (delayNanos > maxDelayNanos.get()) {
            maxDelayNanos.accumulateAndGet(delayNanos, Math::max);
        }
    }

    /** Ends an interval of 100 ms. {@code backlog} counts the clients that are connected or being served. */
    synchronized void endInterval(int backlog) {
        Interval last = new Interval(maxDelayNanos.getAndSet(0), backlog);
        window.addLast(last);
        if (window.size() > WINDOW_INTERVAL_COUNT) {
            window.removeFirst();
        }
        boolean isLate = isOverloaded() ? last.maxDelayNanos() > TARGET_DELAY_NANOS : hasGrowingQueue(last);
        remainingIntervalCount = isLate ? RECOVERY_INTERVAL_COUNT : Math.max(0, remainingIntervalCount - 1);
    }

    private boolean hasGrowingQueue(Interval last) {
        long lateCount = window.stream()
                .filter(interval -> interval.maxDelayNanos() > TARGET_DELAY_NANOS)
                .count();
        // A fixed number of clients that start together is a step, and refusing them would only make them retry.
        Interval middle = List.copyOf(window).get(window.size() / 2);
        return last.maxDelayNanos() > MIN_OVERLOAD_DELAY_NANOS
                && 2 * lateCount > WINDOW_INTERVAL_COUNT
                && last.backlog() - window.getFirst().backlog() >= MIN_BACKLOG_GROWTH
                && last.backlog() - middle.backlog() >= MIN_BACKLOG_GROWTH / 2
                && window.stream().allMatch(interval -> interval.backlog() <= last.backlog());
    }
}
