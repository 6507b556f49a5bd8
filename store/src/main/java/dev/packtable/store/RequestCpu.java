package dev.packtable.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Schedules the computation of the calling thread's request. A thread without a request computes in place. */
public final class RequestCpu {
    private static volatile @Nullable Runnable yieldHook;

    private RequestCpu() {}

    /** Makes all computations of the process call {@code hook} often, even those without a request. It may only yield the core. */
    public static void setYieldHook(@Nullable Runnable hook) {
        yieldHook = hook;
    }

    /** Runs {@code task}, which processes {@code byteCount} bytes, unless the request is cancelled. */
    public static <T> T compute(long byteCount, Supplier<T> task) {
        // Other requests may be waiting for the result, so this keeps any CPU permit.
        runYieldHook();
        RequestCancellation.throwIfCancelled();
        return byteCount <= RequestMemory.SMALL_BYTES ? task.get() : callOnPlatformThread(task::get);
    }

    /**
     * Runs {@code task} to its end on a thread that the kernel preempts, and throws what it threw. A busy virtual thread
     * keeps its carrier from serving polls, even if it yields: see journal/response-streaming.md.
     */
    @SuppressWarnings("unchecked") // task throws only E and unchecked exceptions
    public static <T, E extends Exception> T callOnPlatformThread(ScopedValue.CallableOp<T, E> task) throws E {
        if (!RequestTask.isBound() || !Thread.currentThread().isVirtual()) {
            return task.call();
        }
        RequestTask state = RequestTask.getCurrent();
        CompletableFuture<ScopedValue.CallableOp<T, E>> outcome = new CompletableFuture<>();
        state.context.threads.startPlatformThread(() -> {
            try {
                T result = state.call(task);
                outcome.complete(() -> result);
            } catch (Exception e) {
                outcome.complete(() -> {
                    throw (E) e;
                });
            } catch (Error e) {
                outcome.complete(() -> {
                    throw e;
                });
            }
        });
        return outcome.join().call();
    }

    /** Like {@link #callOnPlatformThread}, for a long task that computes only while it holds {@code permit}. */
    public static <T, E extends Exception> T callWithCpuPermit(CpuPermit permit, ScopedValue.CallableOp<T, E> task)
            throws E {
        if (!RequestTask.isBound()) {
            return task.call();
        }
        return callOnPlatformThread(() -> {
            permit.acquire();
            RequestTask.getCurrent().cpuPermit = permit;
            try {
                return task.call();
            } finally {
                RequestTask.getCurrent().cpuPermit = null;
                permit.release();
            }
        });
    }

    /** Runs {@code task}, which waits, without this thread's CPU permit. */
    public static <T, E extends Exception> T callWithoutCpuPermit(ScopedValue.CallableOp<T, E> task) throws E {
        CpuPermit permit = findCpuPermit();
        if (permit == null) {
            return task.call();
        }
        permit.release();
        RequestTask.getCurrent().cpuPermit = null;
        try {
            return task.call();
        } finally {
            permit.acquire();
            RequestTask.getCurrent().cpuPermit = permit;
        }
    }

    /** Lets other requests compute, if the time slice of this thread's CPU permit has ended, or if small requests need its core. */
    public static void yieldCpu() {
        CpuPermit permit = findCpuPermit();
        if (permit != null) {
            permit.renewIfExpired();
        } else {
            runYieldHook();
        }
    }

    private static void runYieldHook() {
        Runnable hook = yieldHook;
        if (hook != null) {
            hook.run();
        }
    }

    private static @Nullable CpuPermit findCpuPermit() {
        return RequestTask.isBound() ? RequestTask.getCurrent().cpuPermit : null;
    }

    /** One thread's share of a limit on the threads that compute at once. */
    public interface CpuPermit {
        /** Waits for a time slice. */
        void acquire();

        /** Waits for another time slice if the current one has ended. */
        void renewIfExpired();

        void release();
    }
}
