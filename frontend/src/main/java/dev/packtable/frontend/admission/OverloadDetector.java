package dev.packtable.frontend.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether requests arrive faster than the front end serves them. Thread-safe. See journal/load-shedding.md.
 *
 * <p>Overload starts when the delay is long, and the backlog has grown in proportion to the time for which requests have been
 * late. A burst or a leader election leaves a backlog that shrinks, and clients in a closed loop one that stops growing.
 * Overload ends after two seconds without a late request, or if refusing does not shrink the backlog: those clients are in a
 * closed loop that started slowly, and return as soon as they are refused.
 */
final class OverloadDetector {
    /** The queueing delay at which load shedding holds an overloaded front end. */
    static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    static final long MIN_OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final int MIN_LATE_INTERVAL_COUNT = 6;
    static final int RECOVERY_INTERVAL_COUNT = 20;

    /** A script with a fixed number of clients can pile them all up on the front end that is slow, as beside an import. */
    static final int MIN_BACKLOG_GROWTH = 192;

    /** Bounds the history, so that an overload that starts beside a closed loop is found within seconds. */
    private static final int MAX_LATE_INTERVAL_COUNT = 80;

    /** Under overload, a few intervals can pass in which no request starts. */
    private static final int MAX_PUNCTUAL_INTERVAL_COUNT = 3;

    /** The intervals over which the backlog is averaged while overloaded. */
    static final int SHRINK_INTERVAL_COUNT = 8;

    /** An open loop that is taken for a closed one builds its queue again, which may happen only once in this many intervals. */
    private static final int MIN_INTERVALS_BETWEEN_RETRACTIONS = 100;

    private final AtomicLong maxDelayNanos = new AtomicLong();

    /** The backlog of each interval since requests became late, the oldest first. */
    private final List<Integer> backlogs = new ArrayList<>();

    private int punctualIntervalCount;
    private long intervalIndex;
    private int sampleCount;
    private long nextRetractionIndex;
    private int shrunkBacklog;
    private long backlogSum;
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
        long delayNanos = maxDelayNanos.getAndSet(0);
        boolean isLate = delayNanos > TARGET_DELAY_NANOS;
        punctualIntervalCount = isLate ? 0 : Math.min(punctualIntervalCount + 1, MAX_PUNCTUAL_INTERVAL_COUNT + 1);
        if (isOverloaded() || punctualIntervalCount > MAX_PUNCTUAL_INTERVAL_COUNT) {
            backlogs.clear();
        } else if (isLate || !backlogs.isEmpty()) {
            backlogs.add(backlog);
        }
        if (backlogs.size() > MAX_LATE_INTERVAL_COUNT) {
            backlogs.removeFirst();
        }
        intervalIndex++;
        if (isOverloaded()) {
            int remainingCount = isLate ? RECOVERY_INTERVAL_COUNT : remainingIntervalCount - 1;
            remainingIntervalCount = tryRetractOverload(backlog) ? 0 : remainingCount;
        } else if (delayNanos > MIN_OVERLOAD_DELAY_NANOS && isBacklogGrowing()) {
            shrunkBacklog = backlog - (backlog - backlogs.getFirst()) * 2 / 5;
            backlogSum = 0;
            sampleCount = 0;
            remainingIntervalCount = RECOVERY_INTERVAL_COUNT;
        }
    }

    private boolean tryRetractOverload(int backlog) {
        backlogSum += backlog;
        if (++sampleCount < SHRINK_INTERVAL_COUNT) {
            return false;
        }
        boolean hasShrunk = backlogSum / sampleCount <= shrunkBacklog;
        backlogSum = 0;
        sampleCount = 0;
        if (hasShrunk || intervalIndex < nextRetractionIndex) {
            return false;
        }
        nextRetractionIndex = intervalIndex + MIN_INTERVALS_BETWEEN_RETRACTIONS;
        return true;
    }

    /** A constant excess of arrivals doubles the backlog in the second half of the late intervals, and adds a third in the last quarter. */
    private boolean isBacklogGrowing() {
        int count = backlogs.size();
        if (count < MIN_LATE_INTERVAL_COUNT) {
            return false;
        }
        int backlog = backlogs.getLast();
        int firstHalfPeak = findPeak(count / 2);
        return backlog - firstHalfPeak >= Math.max(MIN_BACKLOG_GROWTH, firstHalfPeak / 2)
                && backlog >= findPeak(count * 3 / 4) * 9 / 8
                && backlog == findPeak(count);
    }

    private int findPeak(int intervalCount) {
        return backlogs.subList(0, intervalCount).stream().reduce(0, Math::max);
    }
}
