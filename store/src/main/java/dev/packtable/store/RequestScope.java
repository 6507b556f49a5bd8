package dev.packtable.store;

import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What one thread of a request holds of the {@link RequestBudgets}, until its task ends. The static methods act on the
 * calling thread's scope. Background maintenance has none: its few threads bound it, so it is granted everything.
 */
public final class RequestScope {
    /** Admission control bounds the buffers of up to this size, and the time to process one is that of a poll. */
    public static final int SMALL_BYTES = 64 << 10;

    private static final ScopedValue<RequestScope> CURRENT = ScopedValue.newInstance();

    /** A thread holds a base, a delta, a result and a copy of that at once. */
    private static final int BUFFERS_PER_THREAD = 4;

    private static final int CACHE_STEP_BYTES = 256 << 10;
    private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(30);

    private final RequestBudgets budgets;
    private final BooleanSupplier isCancelled;
    private int bufferBytes;
    private int cacheBytes;

    RequestScope(RequestBudgets budgets, BooleanSupplier isCancelled) {
        this.budgets = budgets;
        this.isCancelled = isCancelled;
    }

    /** Returns a task that runs {@code task} for the caller's request, on any thread. */
    public static Runnable propagate(Runnable task) {
        if (!CURRENT.isBound()) {
            return task;
        }
        // The caller is between objects, and its own tasks must not wait for its memory.
        CURRENT.get().releaseBuffers();
        RequestScope child = new RequestScope(CURRENT.get().budgets, CURRENT.get().isCancelled);
        return () -> child.run(task);
    }

    /** Throws {@link UnavailableException} if the request is cancelled, so it must not be called after a commit. */
    public static void checkCancelled() {
        if (CURRENT.isBound() && CURRENT.get().isCancelled.getAsBoolean()) {
            throw new UnavailableException("the request was cancelled");
        }
    }

    /**
     * Runs {@code task}, which processes {@code byteCount} bytes, unless the request is cancelled. It leaves a virtual
     * thread for a long task, since that would keep the thread's carrier from serving polls.
     */
    public static <T> T compute(long byteCount, Supplier<T> task) {
        checkCancelled();
        if (byteCount <= SMALL_BYTES
                || !CURRENT.isBound()
                || !Thread.currentThread().isVirtual()) {
            return task.get();
        }
        RequestScope scope = CURRENT.get();
        CompletableFuture<Supplier<T>> outcome = new CompletableFuture<>();
        scope.budgets.platformThreads.execute(() -> {
            try {
                T result = ScopedValue.where(CURRENT, scope).call(task::get);
                outcome.complete(() -> result);
            } catch (RuntimeException | Error e) {
                outcome.complete(() -> {
                    throw e;
                });
            }
        });
        return outcome.join().get();
    }

    /** Returns whether this thread may allocate heap buffers of {@code size} bytes. Does not wait. */
    public static boolean tryReserveBuffers(int size) {
        if (size <= SMALL_BYTES || !CURRENT.isBound()) {
            return true;
        }
        RequestScope scope = CURRENT.get();
        // These callers can use the disk, and may then wait for slow clients. They leave half to those that cannot.
        boolean hasRoom = scope.budgets.bufferBytes.availablePermits() > scope.budgets.maxBufferBytes / 2;
        return (hasRoom || size <= scope.bufferBytes / BUFFERS_PER_THREAD) && scope.tryGrowBuffers(size, Duration.ZERO);
    }

    /** Like {@link #tryReserveBuffers}, but waits for other requests, and throws if they keep the memory. */
    public static void reserveBuffers(int size) {
        if (size <= SMALL_BYTES || !CURRENT.isBound() || CURRENT.get().tryGrowBuffers(size, Duration.ZERO)) {
            return;
        }
        // Threads that wait while they hold memory could wait for each other.
        CURRENT.get().releaseBuffers();
        if (!CURRENT.get().tryGrowBuffers(size, BUFFER_TIMEOUT)) {
            throw new UnavailableException("other requests hold the memory that an object of " + size + " bytes needs");
        }
    }

    /** Returns whether this thread may keep {@code totalBytes} of delta bases. Does not wait. */
    public static boolean tryReserveCache(long totalBytes) {
        if (totalBytes <= CACHE_STEP_BYTES || !CURRENT.isBound()) {
            return true;
        }
        RequestScope scope = CURRENT.get();
        while (scope.cacheBytes < totalBytes && scope.budgets.cacheBytes.tryAcquire(CACHE_STEP_BYTES)) {
            scope.cacheBytes += CACHE_STEP_BYTES;
        }
        return scope.cacheBytes >= totalBytes;
    }

    void run(Runnable task) {
        try {
            ScopedValue.where(CURRENT, this).run(task);
        } finally {
            releaseBuffers();
            if (cacheBytes > 0) {
                budgets.cacheBytes.release(cacheBytes);
            }
        }
    }

    private boolean tryGrowBuffers(int size, Duration timeout) {
        int neededBytes = (int) Math.min((long) BUFFERS_PER_THREAD * size, budgets.maxBufferBytes);
        try {
            if (neededBytes > bufferBytes
                    && budgets.bufferBytes.tryAcquire(
                            neededBytes - bufferBytes, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                bufferBytes = neededBytes;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return bufferBytes >= neededBytes;
    }

    private void releaseBuffers() {
        if (bufferBytes > 0) {
            budgets.bufferBytes.release(bufferBytes);
            bufferBytes = 0;
        }
    }
}
