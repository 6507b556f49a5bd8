package dev.packtable.frontend.request;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Each subject's and each pool's fraction of the CPU time that requests have used in about the last second. Thread-safe.
 * It has a fixed number of counters, so two keys share one with a probability of 1 in 4,096.
 */
public final class CpuShares {
    private static final int INDEX_BITS = 12;
    private static final int COUNTER_COUNT = 1 << INDEX_BITS;
    private static final double DECAY_FACTOR = 0.9;

    /** Shares are of at least this total, so nobody has a large share of a front end that is nearly idle. */
    private static final long MIN_TOTAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A nearly idle front end visits its counters only after this much CPU time, or this many intervals. */
    private static final long MIN_DECAYED_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final int MAX_PENDING_INTERVAL_COUNT = 20;

    /** A subject that was served is expected to send another request within this many intervals. */
    static final int CONTENTION_INTERVAL_COUNT = 100;

    private final AtomicLongArray subjectNanos = new AtomicLongArray(COUNTER_COUNT);
    private final AtomicLongArray poolNanos = new AtomicLongArray(COUNTER_COUNT);
    private final LongAdder addedNanos = new LongAdder();
    private int pendingIntervalCount;
    private volatile long totalNanos = MIN_TOTAL_NANOS;
    private volatile int activeSubjectCount;
    private volatile boolean hasDominantSubject;
    private volatile boolean hasServedCrowdedOutSubject;
    private volatile int remainingContentionIntervalCount;

    /** The counters of one subject and one pool. */
    public final class Account {
        private final int subjectIndex;
        private final int poolIndex;

        private Account(int subjectIndex, int poolIndex) {
            this.subjectIndex = subjectIndex;
            this.poolIndex = poolIndex;
        }

        void addCpuNanos(long nanos) {
            subjectNanos.addAndGet(subjectIndex, nanos);
            poolNanos.addAndGet(poolIndex, nanos);
            addedNanos.add(nanos);
        }

        /** Returns the mean of the subject's and the pool's share, from 0 to 1. */
        double getShare() {
            return Math.min(1, (subjectNanos.get(subjectIndex) + poolNanos.get(poolIndex)) / (2.0 * totalNanos));
        }

        /** Returns whether the subject has used little of the CPU time, and another most of it. */
        boolean isSubjectCrowdedOut() {
            return hasDominantSubject && subjectNanos.get(subjectIndex) < totalNanos / 4;
        }

        /** Records a successful request. The 401 that git's first request gets is no reason to slow another subject. */
        void recordSuccess() {
            if (!hasServedCrowdedOutSubject && isSubjectCrowdedOut()) {
                hasServedCrowdedOutSubject = true;
            }
        }

        /** Returns whether the subject has used most of the CPU time while another subject was active. */
        boolean isSubjectDominant() {
            return activeSubjectCount > 1 && subjectNanos.get(subjectIndex) > totalNanos / 2;
        }
    }

    public Account getAccount(String subject, long poolId) {
        return new Account(computeIndex(subject.hashCode()), computeIndex(poolId));
    }

    /** Returns whether one subject uses most of the CPU time, and another has recently been served beside it. */
    public boolean isContended() {
        return hasDominantSubject && remainingContentionIntervalCount > 0;
    }

    /** Call it ten times a second, from one thread. */
    public void decayCounters() {
        int remainingCount = Math.max(0, remainingContentionIntervalCount - 1);
        remainingContentionIntervalCount = hasServedCrowdedOutSubject ? CONTENTION_INTERVAL_COUNT : remainingCount;
        hasServedCrowdedOutSubject = false;
        pendingIntervalCount++;
        if (addedNanos.sum() < MIN_DECAYED_NANOS
                && pendingIntervalCount < MAX_PENDING_INTERVAL_COUNT
                && !hasDominantSubject) {
            return;
        }
        double factor = Math.pow(DECAY_FACTOR, pendingIntervalCount);
        pendingIntervalCount = 0;
        addedNanos.reset();
        decay(poolNanos, factor);
        decay(subjectNanos, factor);
        long sumNanos = 0;
        long maxNanos = 0;
        int activeCount = 0;
        for (int i = 0; i < COUNTER_COUNT; i++) {
            sumNanos += subjectNanos.get(i);
            maxNanos = Math.max(maxNanos, subjectNanos.get(i));
            activeCount += subjectNanos.get(i) > 0 ? 1 : 0;
        }
        totalNanos = Math.max(MIN_TOTAL_NANOS, sumNanos);
        activeSubjectCount = activeCount;
        hasDominantSubject = maxNanos > totalNanos / 2;
    }

    private static void decay(AtomicLongArray counters, double factor) {
        for (int i = 0; i < COUNTER_COUNT; i++) {
            if (counters.get(i) != 0) {
                counters.updateAndGet(i, nanos -> (long) (nanos * factor));
            }
        }
    }

    /** Fibonacci hashing. */
    private static int computeIndex(long key) {
        return (int) ((key * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - INDEX_BITS));
    }
}
