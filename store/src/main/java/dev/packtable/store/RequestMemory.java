package dev.packtable.store;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Accounts for the heap of the calling thread's request. A thread without a request is granted everything. */
public final class RequestMemory {
    /** Admission control bounds the buffers of up to this size, and the time to process one is that of a poll. */
    public static final int SMALL_BYTES = 64 << 10;

    /** A thread holds a base, a delta, a result and a copy of that at once. */
    private static final int BUFFERS_PER_THREAD = 4;

    private static final int CACHE_STEP_BYTES = 256 << 10;
    private static final Duration BUFFER_TIMEOUT = Duration.ofSeconds(30);

    private RequestMemory() {}

    /** Accounts for {@code byteCount} more bytes of parsed input, or throws if there is no room for them. */
    public static void reserveInputMemory(long byteCount) {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.input.addBytes(byteCount);
        }
    }

    /** Releases the memory of the input so far, between two commands of one connection. */
    public static void releaseInputMemory() {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.input.releaseAll();
        }
    }

    /** Accounts for {@code byteCount} more bytes that a query holds to its end, or throws if there is no room for them. */
    public static void reserveMemory(long byteCount) {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.query.addBytes(byteCount);
        }
    }

    /** Releases {@code byteCount} bytes of {@link #reserveMemory}. */
    public static void releaseMemory(long byteCount) {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.query.removeBytes(byteCount);
        }
    }

    /** Returns a scope whose end releases what {@link #reserveMemory} has reserved within it. */
    public static Scope openScope() {
        if (!RequestTask.isBound()) {
            return () -> {};
        }
        MemoryAccount query = RequestTask.getCurrent().context.query;
        long usedBytes = query.getUsedBytes();
        return () -> query.removeBytes(Math.max(0, query.getUsedBytes() - usedBytes));
    }

    /** See {@link #openScope}. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    /** Counts the bytes of {@link #reserveMemory}, past and future, against {@code use}. No task may be running. */
    public static void transferMemory(MemoryUse use) {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.query.transferTo(use);
        }
    }

    /** Returns a reader, for any thread, of what {@link #reserveMemory} has reserved. */
    public static LongSupplier getQueryBytesReader() {
        return RequestTask.isBound() ? RequestTask.getCurrent().context.query::getReservedBytes : () -> 0;
    }

    /** Returns whether this thread may allocate heap buffers of {@code size} bytes. Does not wait. */
    public static boolean tryReserveBuffers(int size) {
        if (size <= SMALL_BYTES || !RequestTask.isBound()) {
            return true;
        }
        // These callers can use the disk, and may then wait for slow clients. They leave half to those that cannot.
        MemoryPool.Reservation buffers = RequestTask.getCurrent().buffers;
        return buffers.tryGrowTo((long) BUFFERS_PER_THREAD * size, buffers.getLimitBytes() / 2);
    }

    /** Like {@link #tryReserveBuffers}, but waits for other requests, and throws if they keep the memory. */
    public static void reserveBuffers(int size) {
        if (size > SMALL_BYTES && RequestTask.isBound()) {
            MemoryPool.Reservation buffers = RequestTask.getCurrent().buffers;
            buffers.awaitSize(Math.min((long) BUFFERS_PER_THREAD * size, buffers.getLimitBytes()), BUFFER_TIMEOUT);
        }
    }

    /** Returns whether this thread may keep {@code totalBytes} of delta bases. Does not wait. */
    public static boolean tryReserveCache(long totalBytes) {
        return totalBytes <= CACHE_STEP_BYTES
                || !RequestTask.isBound()
                || RequestTask.getCurrent()
                        .deltaBases
                        .tryGrowTo(Math.ceilDiv(totalBytes, CACHE_STEP_BYTES) * CACHE_STEP_BYTES);
    }
}
