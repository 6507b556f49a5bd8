package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects a response in pooled direct buffers, which the transport sends without another copy. Holds no buffer before
 * the first write or after a flush. Not thread-safe.
 */
public abstract class ResponseStream extends OutputStream {
    protected static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int MAX_BUFFER_BYTES = 256 << 10;

    private @Nullable ByteBuf buffer;
    private int nextBufferBytes = INITIAL_BUFFER_BYTES;

    /** Sends and releases {@code content}. Blocks while the client is behind. */
    protected abstract void send(ByteBuf content) throws IOException;

    /** Like {@link #send}, but more follows at once, so the transport may hold {@code content} until the next {@link #send}. */
    protected void sendPart(ByteBuf content) throws IOException {
        send(content);
    }

    /**
     * Returns the buffer to append the next {@code byteCount} bytes to, at most 64 KiB. It is the same buffer as last
     * time, unless there was a flush or {@code byteCount} exceeds its {@link ByteBuf#maxWritableBytes}.
     */
    public final ByteBuf reserve(int byteCount) throws IOException {
        if (buffer != null && buffer.maxWritableBytes() < byteCount) {
            sendPart(takeBuffer());
            RequestCpu.yieldCpu();
        }
        if (buffer == null) {
            buffer = ByteBufAllocator.DEFAULT.directBuffer(nextBufferBytes, MAX_BUFFER_BYTES);
        }
        if (buffer.writableBytes() < byteCount) {
            nextBufferBytes = MAX_BUFFER_BYTES;
            buffer.capacity(MAX_BUFFER_BYTES);
        }
        return buffer;
    }

    @Override
    public final void write(int value) throws IOException {
        reserve(1).writeByte(value);
    }

    @Override
    public final void write(byte[] bytes, int offset, int length) throws IOException {
        for (int end = offset + length; offset < end; ) {
            int count = Math.min(end - offset, reserve(1).maxWritableBytes());
            reserve(count).writeBytes(bytes, offset, count);
            offset += count;
        }
    }

    @Override
    public final void flush() throws IOException {
        if (buffer != null) {
            send(takeBuffer());
            RequestCpu.yieldCpu();
        }
    }

    /** Drops the bytes that have not been sent. */
    public void discardBuffer() {
        takeBuffer().release();
    }

    /** Hands the bytes that have not been sent to the caller, who must release them. */
    protected final ByteBuf takeBuffer() {
        ByteBuf content = buffer == null ? Unpooled.EMPTY_BUFFER : buffer;
        buffer = null;
        return content;
    }
}
