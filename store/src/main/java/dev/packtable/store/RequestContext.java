package dev.packtable.store;

import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory, cancellation and CPU permit of one request. The static methods act on the calling thread's request, which
 * the store's tasks inherit. Background maintenance has none: its few threads bound it, so it is granted everything.
 */
public final class RequestContext {
    /** Admission control bounds the buffers of up to this size, and the time to process one is that of a poll. */
    public static final int SMALL_BYTES = 64 << 10;

    private static final ScopedValue<TaskState> CURRENT = ScopedValue.newInstance();

    /** A thread holds a base, a delta, a result and a copy of that at once. */
    private static final int BUFFERS_PER_THREAD = 4;

    private static final int CACHE_STEP_BYTES = 256 << 10;
    private static final int ACCOUNT_STEP_BYTES = 16 << 10;
    private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(30);

    private final MemoryPool memory;
    private final long maxRequestBytes;
    private final Executor platformThreads;
    private final BooleanSupplier isCancelled;
    private final Account input;
    private final Account query;
    private volatile boolean hasCommitted;

    /** {@code maxRequestBytes} limits the request's parsed input, and separately the data of its query. */
    public RequestContext(
            MemoryPool memory, long maxRequestBytes, Executor platformThreads, BooleanSupplier isCancelled) {
        this.memory = memory;
        this.maxRequestBytes = maxRequestBytes;
        this.platformThreads = platformThreads;
        this.isCancelled = isCancelled;
        input = new Account(MemoryUse.REQUESTS);
        query = new Account(MemoryUse.QUERIES);
    }

    /** Runs the request, and releases all that it has reserved. */
    public void runRequest(Runnable request) {
        try {
            new TaskState().runTask(request);
        } finally {
            input.releaseAll();
            query.releaseAll();
        }
    }

    /** Returns a task that runs {@code task} for the caller's request, on any thread. */
    public static Runnable propagate(Runnable task) {
        if (!CURRENT.isBound()) {
            return task;
        }
        // The caller is between objects, and its own tasks must not wait for its memory.
        CURRENT.get().buffers.close();
        TaskState child = CURRENT.get().context.new TaskState();
        return () -> child.runTask(task);
    }

    /**
     * Throws {@link UnavailableException} if the request is cancelled, so it must not be called after a commit. It also
     * calls {@link #yieldCpu}, and is cheap enough to call for each object.
     */
    public static void checkCancelled() {
        yieldCpu();
        throwIfCancelled();
    }

    /** Records that the request has changed a repository, so that no later failure is reported as a refusal. */
    public static void recordCommit() {
        if (CURRENT.isBound()) {
            CURRENT.get().context.hasCommitted = true;
        }
    }

    public static boolean hasCommitted() {
        return CURRENT.isBound() && CURRENT.get().context.hasCommitted;
    }

    private static void throwIfCancelled() {
        if (CURRENT.isBound() && CURRENT.get().context.isCancelled.getAsBoolean()) {
            throw new UnavailableException("the request was cancelled");
        }
    }

    /** Runs {@code task}, which processes {@code byteCount} bytes, unless the request is cancelled. */
    public static <T> T compute(long byteCount, Supplier<T> task) {
        // Other requests may be waiting for the result, so this does not yield.
        throwIfCancelled();
        return byteCount <= SMALL_BYTES ? task.get() : callOnPlatformThread(task::get);
    }

    /**
     * Runs {@code task} to its end on a thread that the kernel preempts, and throws what it threw. A busy virtual thread
     * keeps its carrier from serving polls, even if it yields: see journal/response-streaming.md.
     */
    @SuppressWarnings("unchecked") // task throws only E and unchecked exceptions
    public static <T, E extends Exception> T callOnPlatformThread(ScopedValue.CallableOp<T, E> task) throws E {
        if (!CURRENT.isBound() || !Thread.currentThread().isVirtual()) {
            return task.call();
        }
        TaskState state = CURRENT.get();
        CompletableFuture<ScopedValue.CallableOp<T, E>> outcome = new CompletableFuture<>();
        state.context.platformThreads.execute(() -> {
            try {
                T result = ScopedValue.where(CURRENT, state).call(task);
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
        if (!CURRENT.isBound()) {
            return task.call();
        }
        return callOnPlatformThread(() -> {
            permit.acquire();
            CURRENT.get().cpuPermit = permit;
            try {
                return task.call();
            } finally {
                CURRENT.get().cpuPermit = null;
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
        CURRENT.get().cpuPermit = null;
        try {
            return task.call();
        } finally {
            permit.acquire();
            CURRENT.get().cpuPermit = permit;
        }
    }

    /** Lets other requests compute, if this thread has a CPU permit and its time slice has ended. */
    public static void yieldCpu() {
        CpuPermit permit = findCpuPermit();
        if (permit != null) {
            permit.renewIfExpired();
        }
    }

    /** Accounts for {@code byteCount} more bytes of parsed input, or throws if there is no room for them. */
    public static void reserveInputMemory(long byteCount) {
        if (CURRENT.isBound()) {
            CURRENT.get().context.input.addBytes(byteCount);
        }
    }

    /** Releases the memory of the input so far, between two commands of one connection. */
    public static void releaseInputMemory() {
        if (CURRENT.isBound()) {
            CURRENT.get().context.input.releaseAll();
        }
    }

    /** Accounts for {@code byteCount} more bytes that a query holds to its end, or throws if there is no room for them. */
    public static void reserveMemory(long byteCount) {
        if (CURRENT.isBound()) {
            CURRENT.get().context.query.addBytes(byteCount);
        }
    }

    /** Releases {@code byteCount} bytes of {@link #reserveMemory}. */
    public static void releaseMemory(long byteCount) {
        if (CURRENT.isBound()) {
            CURRENT.get().context.query.removeBytes(byteCount);
        }
    }

    /** Counts the bytes of {@link #reserveMemory}, past and future, against {@code use}. No task may be running. */
    public static void transferMemory(MemoryUse use) {
        if (CURRENT.isBound()) {
            CURRENT.get().context.query.transferTo(use);
        }
    }

    /** Returns a reader, for any thread, of what {@link #reserveMemory} has reserved. */
    public static LongSupplier getQueryBytesReader() {
        return CURRENT.isBound() ? CURRENT.get().context.query::getReservedBytes : () -> 0;
    }

    /** Returns whether this thread may allocate heap buffers of {@code size} bytes. Does not wait. */
    public static boolean tryReserveBuffers(int size) {
        if (size <= SMALL_BYTES || !CURRENT.isBound()) {
            return true;
        }
        // These callers can use the disk, and may then wait for slow clients. They leave half to those that cannot.
        MemoryPool.Reservation buffers = CURRENT.get().buffers;
        return buffers.tryGrowTo((long) BUFFERS_PER_THREAD * size, buffers.getLimitBytes() / 2);
    }

    /** Like {@link #tryReserveBuffers}, but waits for other requests, and throws if they keep the memory. */
    public static void reserveBuffers(int size) {
        if (size > SMALL_BYTES && CURRENT.isBound()) {
            MemoryPool.Reservation buffers = CURRENT.get().buffers;
            buffers.awaitSize(Math.min((long) BUFFERS_PER_THREAD * size, buffers.getLimitBytes()), BUFFER_TIMEOUT);
        }
    }

    /** Returns whether this thread may keep {@code totalBytes} of delta bases. Does not wait. */
    public static boolean tryReserveCache(long totalBytes) {
        return totalBytes <= CACHE_STEP_BYTES
                || !CURRENT.isBound()
                || CURRENT.get().deltaBases.tryGrowTo(Math.ceilDiv(totalBytes, CACHE_STEP_BYTES) * CACHE_STEP_BYTES);
    }

    private static @Nullable CpuPermit findCpuPermit() {
        return CURRENT.isBound() ? CURRENT.get().cpuPermit : null;
    }

    /** One thread's share of a limit on the threads that compute at once. */
    public interface CpuPermit {
        /** Waits for a time slice. */
        void acquire();

        /** Waits for another time slice if the current one has ended. */
        void renewIfExpired();

        void release();
    }

    /** What one task of the request holds until it ends. */
    private final class TaskState {
        final RequestContext context = RequestContext.this;
        final MemoryPool.Reservation buffers = memory.createReservation(MemoryUse.BUFFERS);
        final MemoryPool.Reservation deltaBases = memory.createReservation(MemoryUse.DELTA_BASES);

        @Nullable
        CpuPermit cpuPermit;

        void runTask(Runnable task) {
            try (buffers;
                    deltaBases) {
                ScopedValue.where(CURRENT, this).run(task);
            }
        }
    }

    /** Memory that grows in small amounts. It reserves whole steps, so a small request needs no reservation. */
    private final class Account {
        private volatile MemoryPool.Reservation reservation;
        private final AtomicLong usedBytes = new AtomicLong();

        Account(MemoryUse use) {
            reservation = memory.createReservation(use);
        }

        void addBytes(long byteCount) {
            long limitBytes = Math.min(maxRequestBytes, reservation.getLimitBytes());
            if (byteCount > limitBytes - usedBytes.get()) {
                throw new RequestTooLargeException(
                        "the request exceeds this front end's limit of " + limitBytes + " bytes of request memory");
            }
            reservation.growTo(usedBytes.addAndGet(Math.max(0, byteCount)) / ACCOUNT_STEP_BYTES * ACCOUNT_STEP_BYTES);
        }

        void removeBytes(long byteCount) {
            reservation.shrinkTo(usedBytes.addAndGet(-byteCount) / ACCOUNT_STEP_BYTES * ACCOUNT_STEP_BYTES);
        }

        long getReservedBytes() {
            return reservation.getSizeBytes();
        }

        void transferTo(MemoryUse use) {
            reservation.close();
            reservation = memory.createReservation(use);
            addBytes(0);
        }

        void releaseAll() {
            usedBytes.set(0);
            reservation.close();
        }
    }
}
