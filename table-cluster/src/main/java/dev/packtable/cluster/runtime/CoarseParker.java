package dev.packtable.cluster.runtime;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Parks threads with a timeout that may be up to 5 ms late. Each timed park of a virtual thread wakes the JDK's timer thread
 * twice, although few of them expire. This has one periodic check instead, which stops while no thread is parked.
 */
final class CoarseParker {
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);
    private static final Map<Thread, Long> DUE_NANOS = new ConcurrentHashMap<>();
    private static final AtomicBoolean CHECK_SCHEDULED = new AtomicBoolean();

    private CoarseParker() {}

    /** May return early, like {@link LockSupport#park}. {@code dueNanos} is a value of {@link System#nanoTime}. */
    static void parkUntil(long dueNanos) {
        DUE_NANOS.put(Thread.currentThread(), dueNanos);
        scheduleCheck();
        LockSupport.park();
        DUE_NANOS.remove(Thread.currentThread());
    }

    private static void scheduleCheck() {
        if (!CHECK_SCHEDULED.get() && CHECK_SCHEDULED.compareAndSet(false, true)) {
            DELAYED_EXECUTOR.execute(CoarseParker::unparkDueThreads);
        }
    }

    private static void unparkDueThreads() {
        CHECK_SCHEDULED.set(false);
        long nowNanos = System.nanoTime();
        DUE_NANOS.forEach((thread, dueNanos) -> {
            scheduleCheck();
            if (nowNanos - dueNanos >= 0) {
                LockSupport.unpark(thread);
            }
        });
    }
}
