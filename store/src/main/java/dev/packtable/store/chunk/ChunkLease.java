package dev.packtable.store.chunk;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One holder's use of a verified chunk, whose array is reused once all its leases are closed. Not thread-safe. A lease that
 * is never closed leaks nothing.
 */
@SuppressWarnings("ByteBufferBackingArray") // A value starts at index 0 of its array.
public final class ChunkLease implements AutoCloseable {
    private final ByteBuffer content;
    private final Consumer<byte[]> recycler;
    private final AtomicInteger openLeaseCount;
    private boolean isClosed;

    /** The chunk is the start of the array of {@code content}, up to its limit. */
    ChunkLease(ByteBuffer content, Consumer<byte[]> recycler) {
        this(content, recycler, new AtomicInteger(1));
    }

    private ChunkLease(ByteBuffer content, Consumer<byte[]> recycler, AtomicInteger openLeaseCount) {
        this.content = content;
        this.recycler = recycler;
        this.openLeaseCount = openLeaseCount;
    }

    /** Returns a lease of {@code chunk}, which is never reused. */
    public static ChunkLease of(byte[] chunk) {
        return new ChunkLease(ByteBuffer.wrap(chunk), _ -> {});
    }

    /** Returns an array that starts with the chunk. The caller must not modify it, nor read it after {@link #close}. */
    public byte[] getArray() {
        if (isClosed) {
            throw new IllegalStateException("the lease of the chunk is closed");
        }
        return content.array();
    }

    public int getSizeBytes() {
        return content.limit();
    }

    /** Returns another lease of the chunk, or null if its array has been recycled. May be called on any thread. */
    @Nullable
    ChunkLease tryShare() {
        return openLeaseCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0
                ? null
                : new ChunkLease(content, recycler, openLeaseCount);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            if (openLeaseCount.decrementAndGet() == 0) {
                recycler.accept(content.array());
            }
        }
    }
}
