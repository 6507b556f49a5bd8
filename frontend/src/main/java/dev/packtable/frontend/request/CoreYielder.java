package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Yields the core of one long computation while small requests are in progress. The kernel lets a running thread finish a time
 * slice of milliseconds before a thread that wakes, and a poll wakes ten. Not thread-safe. See journal/tenant-isolation.md.
 *
 * <p>A yield can also give the core to another process. So the yields together last no longer than the time between them.
 */
public final class CoreYielder {
    /** Covers the round trips of a small request to its client and to storage. */
    static final long ACTIVITY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final ThreadLocal<CoreYielder> THREAD_YIELDER = ThreadLocal.withInitial(CoreYielder::new);

    private static volatile long lastActivityNanos = System.nanoTime() - ACTIVITY_WINDOW_NANOS;

    private final LongSupplier nanoClock;
    private final LongSupplier activityNanosReader;
    private final Runnable yieldCall;
    private long lastCheckNanos;
    private long creditNanos = MAX_CREDIT_NANOS;

    @SuppressWarnings("ThreadPriorityCheck") // only latency depends on the yield
    CoreYielder() {
        this(System::nanoTime, () -> lastActivityNanos, Thread::yield);
    }

    CoreYielder(LongSupplier nanoClock, LongSupplier activityNanosReader, Runnable yieldCall) {
        this.nanoClock = nanoClock;
        this.activityNanosReader = activityNanosReader;
        this.yieldCall = yieldCall;
        lastCheckNanos = nanoClock.getAsLong();
    }

    /** Records that a connection or a small request of this process needs a core at {@code nowNanos}. Thread-safe. */
    public static void recordActivity(long nowNanos) {
        // Under load, most calls only read the field.
        if (nowNanos - lastActivityNanos > YIELD_INTERVAL_NANOS) {
            lastActivityNanos = nowNanos;
        }
    }

    /** While one subject crowds out another, the platform threads without a CPU permit yield too, as in a compaction. Thread-safe. */
    public static void setContended(boolean isContended) {
        RequestCpu.setYieldHook(isContended ? CoreYielder::yieldPlatformThread : null);
    }

    private static void yieldPlatformThread() {
        if (!Thread.currentThread().isVirtual()) {
            THREAD_YIELDER.get().yieldIfDue(System.nanoTime(), () -> false);
        }
    }

    /** If {@code isDominant}, the computation's subject crowds out another, and it yields without any condition. */
    void yieldIfDue(long nowNanos, BooleanSupplier isDominant) {
        if (nowNanos - lastCheckNanos < YIELD_INTERVAL_NANOS) {
            return;
        }
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + nowNanos - lastCheckNanos);
        lastCheckNanos = nowNanos;
        if (isDominant.getAsBoolean()
                || (creditNanos > 0 && nowNanos - activityNanosReader.getAsLong() < ACTIVITY_WINDOW_NANOS)) {
            yieldCall.run();
            lastCheckNanos = nanoClock.getAsLong();
            creditNanos = Math.max(-MAX_CREDIT_NANOS, creditNanos - (lastCheckNanos - nowNanos));
        }
    }
}
