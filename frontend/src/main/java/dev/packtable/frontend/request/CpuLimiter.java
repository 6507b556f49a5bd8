package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the threads that compute for large responses and for browsing, so that they wait here and not in the kernel's run
 * queue, where polls and pushes would wait behind them. Thread-safe. See journal/stream-scheduling.md.
 *
 * <p>Threads take turns in time slices, and those with a small share of the recent CPU time go first, and then those with
 * little work left. The limit follows their run-queue delay, by additive increase and multiplicative
 * decrease, so it also adapts to a CPU quota and to other processes on the same cores.
 */
public final class CpuLimiter {
    static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A holder that has not renewed its permit for this long is probably waiting for storage, and no longer counts. */
    static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The accepted run-queue delay per unit of run time. A lower value leaves cores idle. */
    private static final double TARGET_DELAY_RATIO = 0.5;

    /** A waiter whose subject and pool have used all CPU time gives way to others for at most this long. */
    private static final long MAX_SHARE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A waiter gets a permit beyond the limit if a holder's share of the CPU time exceeds its own by this much. */
    private static final double MIN_SHARE_GAP = 0.3;

    /**
     * A task whose subject and pool have used all CPU time waits this much longer between its slices for each doubling of its
     * remaining work. So the shortest task runs first, and a long one still advances.
     */
    private static final long SLICE_INTERVAL_NANOS_PER_DOUBLING = TimeUnit.MILLISECONDS.toNanos(500);

    static final long MAX_SLICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final double DECREASE_FACTOR = 0.8;
    private static final double INCREASE_STEP = 0.5;

    private final int coreCount;
    private final LongSupplier nanoClock;
    private final Supplier<SchedulerTimes> timesReader;
    private final SequencedSet<Permit> holders = new LinkedHashSet<>();
    private final Queue<Permit> waiters = new PriorityQueue<>((a, b) -> Long.signum(a.deadlineNanos - b.deadlineNanos));
    private double limit;
    private long intervalStartNanos;
    private long intervalRunNanos;
    private long intervalDelayNanos;

    public CpuLimiter(int coreCount) {
        this(coreCount, System::nanoTime, SchedulerTimes::readCurrentThread);
    }

    CpuLimiter(int coreCount, LongSupplier nanoClock, Supplier<SchedulerTimes> timesReader) {
        this.coreCount = coreCount;
        this.nanoClock = nanoClock;
        this.timesReader = timesReader;
        limit = Math.max(2, coreCount / 2);
        intervalStartNanos = nanoClock.getAsLong();
    }

    /** Runs {@code task} of the caller's request on a platform thread, with a permit. */
    public void runTask(RequestUsage usage, IoTask task) throws IOException {
        RequestCpu.callWithCpuPermit(createPermit(usage), () -> {
            task.run();
            return true;
        });
    }

    public synchronized int getLimit() {
        return (int) limit;
    }

    public synchronized int getWaitingCount() {
        return waiters.size();
    }

    RequestCpu.CpuPermit createPermit(RequestUsage usage) {
        return new Permit(usage);
    }

    private synchronized void enqueue(Permit permit, boolean isFirst) {
        holders.remove(permit);
        permit.share = permit.usage.getCpuShare();
        long nowNanos = nanoClock.getAsLong();
        permit.deadlineNanos = nowNanos
                + (long) (permit.share * MAX_SHARE_DELAY_NANOS)
                + (isFirst
                        ? -MAX_SHARE_DELAY_NANOS / 2
                        : Math.max(0, computeSliceIntervalNanos(permit) - (nowNanos - permit.sliceStartNanos)));
        waiters.add(permit);
        grantPermits();
    }

    private static long computeSliceIntervalNanos(Permit permit) {
        double doublingCount =
                Math.log1p((double) permit.usage.estimateRemainingCpuNanos() / SLICE_NANOS) / Math.log(2);
        return (long) (permit.share
                * Math.min((double) MAX_SLICE_INTERVAL_NANOS, doublingCount * SLICE_INTERVAL_NANOS_PER_DOUBLING));
    }

    private synchronized void remove(Permit permit) {
        if (!holders.remove(permit)) {
            waiters.remove(permit);
        }
        grantPermits();
    }

    private synchronized void grantPermits() {
        long nowNanos = nanoClock.getAsLong();
        while (!holders.isEmpty() && nowNanos - holders.getFirst().grantNanos >= MAX_HOLD_NANOS) {
            holders.removeFirst();
        }
        while (!waiters.isEmpty() && canGrant(waiters.element())) {
            Permit permit = waiters.remove();
            holders.add(permit);
            permit.grantNanos = nowNanos;
            permit.sliceStartNanos = permit.usedSliceNanos == 0 ? nowNanos : permit.sliceStartNanos;
            permit.isGranted = true;
            LockSupport.unpark(permit.thread);
        }
    }

    private synchronized boolean canGrant(Permit permit) {
        int maxCount = Math.max(getLimit(), computeLoadShare());
        return holders.size() < maxCount
                || (holders.size() < 2 * maxCount
                        && holders.stream().anyMatch(holder -> holder.share - permit.share > MIN_SHARE_GAP));
    }

    /** Processes that share cores all fall to the lowest limit, which would starve the one that has the most responses. */
    private synchronized int computeLoadShare() {
        return Math.min(coreCount / 2, Math.ceilDiv(holders.size() + waiters.size(), 2));
    }

    private synchronized void recordSample(long runNanos, long delayNanos, long nowNanos) {
        intervalRunNanos += runNanos;
        intervalDelayNanos += delayNanos;
        if (nowNanos - intervalStartNanos < ADJUSTMENT_INTERVAL_NANOS || intervalRunNanos < SLICE_NANOS) {
            return;
        }
        if (intervalDelayNanos > TARGET_DELAY_RATIO * intervalRunNanos) {
            // A single thread would leave nearly all of a busy machine to other processes.
            limit = Math.max(Math.min(coreCount, 2), limit * DECREASE_FACTOR);
        } else if (!waiters.isEmpty() || 2 * limit < coreCount) {
            // Holders that read from storage compute for only part of their time.
            limit = Math.min(4.0 * coreCount, limit + INCREASE_STEP);
        }
        intervalStartNanos = nowNanos;
        intervalRunNanos = 0;
        intervalDelayNanos = 0;
    }

    private final class Permit implements RequestCpu.CpuPermit {
        private final RequestUsage usage;
        private final CoreYielder yielder = new CoreYielder();
        private volatile Thread thread = Thread.currentThread();
        private volatile boolean isGranted;
        private volatile long grantNanos;
        private long usedSliceNanos;
        private long sliceStartNanos;
        private boolean hasSample;
        private SchedulerTimes sampledTimes = SchedulerTimes.ZERO;
        private long sampleNanos;
        private long deadlineNanos;
        private double share;

        Permit(RequestUsage usage) {
            this.usage = usage;
        }

        @Override
        public void acquire() {
            sampleIfDue();
            thread = Thread.currentThread();
            isGranted = false;
            // A response that waited for its client keeps the rest of its slice, or each such wait would cost it a
            // round.
            boolean hasSliceLeft = usedSliceNanos < SLICE_NANOS;
            usedSliceNanos = hasSliceLeft ? usedSliceNanos : 0;
            enqueue(this, hasSliceLeft);
            while (!isGranted && !thread.isInterrupted()) {
                LockSupport.parkNanos(MAX_HOLD_NANOS / 2);
                grantPermits();
            }
        }

        @Override
        public void renewIfExpired() {
            long nowNanos = nanoClock.getAsLong();
            if (isGranted && usedSliceNanos + nowNanos - grantNanos >= SLICE_NANOS) {
                usedSliceNanos = SLICE_NANOS;
                acquire();
            } else {
                yielder.yieldIfDue(nowNanos, usage::isSubjectDominant);
            }
        }

        @Override
        public void release() {
            usedSliceNanos += nanoClock.getAsLong() - grantNanos;
            remove(this);
        }

        private void sampleIfDue() {
            long nowNanos = nanoClock.getAsLong();
            if (hasSample && nowNanos - sampleNanos < SLICE_NANOS) {
                return;
            }
            SchedulerTimes times = timesReader.get();
            if (hasSample) {
                recordSample(
                        times.runNanos() - sampledTimes.runNanos(),
                        times.delayNanos() - sampledTimes.delayNanos(),
                        nowNanos);
            }
            hasSample = true;
            sampledTimes = times;
            sampleNanos = nowNanos;
        }
    }
}
