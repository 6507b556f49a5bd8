package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the threads that compute for large responses and for browsing, so that they wait here and not in the kernel's run
 * queue, where polls and pushes would wait behind them. Thread-safe. See journal/admission-control.md.
 *
 * <p>Threads take turns in time slices. The limit follows their run-queue delay, by additive increase and multiplicative
 * decrease, so it also adapts to a CPU quota and to other processes on the same cores.
 */
public final class CpuLimiter {
    static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A holder that has not renewed its permit for this long is probably waiting for storage, and no longer counts. */
    static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The accepted run-queue delay per unit of run time. A lower value leaves cores idle. */
    private static final double TARGET_DELAY_RATIO = 0.5;

    private static final double DECREASE_FACTOR = 0.8;
    private static final double INCREASE_STEP = 0.5;

    private final int coreCount;
    private final LongSupplier nanoClock;
    private final Supplier<SchedulerTimes> timesReader;
    private final SequencedSet<Permit> holders = new LinkedHashSet<>();
    private final Deque<Permit> waiters = new ArrayDeque<>();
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
    public void runTask(IoTask task) throws IOException {
        RequestCpu.callWithCpuPermit(createPermit(), () -> {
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

    /** Returns whether most of the threads that could compute are waiting for a permit. */
    public synchronized boolean isSaturated() {
        return waiters.size() > 4 * limit;
    }

    RequestCpu.CpuPermit createPermit() {
        return new Permit();
    }

    private synchronized void enqueue(Permit permit, boolean isFirst) {
        holders.remove(permit);
        if (isFirst) {
            waiters.addFirst(permit);
        } else {
            waiters.addLast(permit);
        }
        grantPermits();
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
        while (!waiters.isEmpty() && holders.size() < Math.max(getLimit(), computeLoadShare())) {
            Permit permit = waiters.remove();
            holders.add(permit);
            permit.grantNanos = nowNanos;
            permit.isGranted = true;
            LockSupport.unpark(permit.thread);
        }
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
            limit = Math.max(Math.clamp(coreCount / 2, 1, 2), limit * DECREASE_FACTOR);
        } else if (!waiters.isEmpty() || 2 * limit < coreCount) {
            // Holders that read from storage compute for only part of their time.
            limit = Math.min(4.0 * coreCount, limit + INCREASE_STEP);
        }
        intervalStartNanos = nowNanos;
        intervalRunNanos = 0;
        intervalDelayNanos = 0;
    }

    private final class Permit implements RequestCpu.CpuPermit {
        private volatile Thread thread = Thread.currentThread();
        private volatile boolean isGranted;
        private volatile long grantNanos;
        private long usedSliceNanos;
        private boolean hasSample;
        private SchedulerTimes sampledTimes = SchedulerTimes.ZERO;
        private long sampleNanos;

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
            if (isGranted && usedSliceNanos + nanoClock.getAsLong() - grantNanos >= SLICE_NANOS) {
                usedSliceNanos = SLICE_NANOS;
                acquire();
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
