package dev.packtable.frontend.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and writes the chunks of one response on the handler's own thread. That saves two thread wake-ups per buffer,
 * and the cipher reads bytes that are still in this core's cache. A long response collects up to 1 MiB for each write, in
 * one buffer that it keeps until {@link #release}. Not thread-safe. See journal/response-streaming.md.
 */
final class DirectChunkWriter {
    private static final byte[] LINE_END = {'\r', '\n'};
    private static final int MAX_TLS_RECORD_BYTES = 16 << 10;

    /** Exceeds the header, nonce, padding and MAC of a record in every cipher suite. */
    private static final int MAX_TLS_RECORD_OVERHEAD_BYTES = 128;

    /** With the chunk that passes this size, a write has about 1 MiB. */
    private static final int MAX_HELD_BYTES = 768 << 10;

    /** So only a response of many megabytes has a large buffer, and admission control bounds the number of those. */
    private static final int WRITTEN_BYTES_PER_HELD_BYTE = 16;

    /** The first context of the pipeline, whose writes pass through no handler. */
    private final ChannelHandlerContext socketContext;

    private final @Nullable SSLEngine tlsEngine;
    private ByteBuf heldBytes = Unpooled.EMPTY_BUFFER;
    private long writtenBytes;

    private DirectChunkWriter(ChannelHandlerContext socketContext, @Nullable SSLEngine tlsEngine) {
        this.socketContext = socketContext;
        this.tlsEngine = tlsEngine;
    }

    /**
     * Returns null if only the event loop may write. TLS records must reach the socket in the order of their encryption.
     * BoringSSL's engine is synchronized, and delays its answer to a key update until the next application data, so the
     * event loop writes no record of its own before it closes the connection. The JDK's engine answers at once.
     */
    static @Nullable DirectChunkWriter createFor(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        ChannelHandlerContext socketContext = channel.pipeline().firstContext();
        // Closing a channel empties its pipeline, so a missing SslHandler means plaintext only while it is active.
        if (!channel.isActive() || (tls != null && !(tls.engine() instanceof ReferenceCountedOpenSslEngine))) {
            return null;
        }
        return new DirectChunkWriter(socketContext, tls == null ? null : tls.engine());
    }

    /**
     * Adds {@code content} to the held bytes, which are written if {@code mustFlush} or if they are many. Every earlier write
     * to the channel must have completed.
     */
    ChannelFuture writeChunk(ByteBuf content, boolean mustFlush) {
        try {
            if (content.isReadable()) {
                append(
                        ByteBuffer.wrap((Integer.toHexString(content.readableBytes()) + "\r\n").getBytes(US_ASCII)),
                        content.nioBuffer(),
                        ByteBuffer.wrap(LINE_END));
            }
            return mustFlush
                            || heldBytes.readableBytes()
                                    > Math.min(MAX_HELD_BYTES, writtenBytes / WRITTEN_BYTES_PER_HELD_BYTE)
                    ? writeHeldBytes()
                    : socketContext.newSucceededFuture();
        } catch (IOException e) {
            return socketContext.newFailedFuture(e);
        }
    }

    /** Drops the held bytes. A write in progress keeps its own reference to them. */
    void release() {
        heldBytes.release();
        heldBytes = Unpooled.EMPTY_BUFFER;
    }

    private void append(ByteBuffer... parts) throws SSLException {
        int plaintextBytes =
                Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum();
        // Each part can end with a short record, and a key update can precede them all.
        int maxRecordCount = plaintextBytes / MAX_TLS_RECORD_BYTES + parts.length + 1;
        reserveBytes(plaintextBytes + maxRecordCount * MAX_TLS_RECORD_OVERHEAD_BYTES);
        ByteBuffer output = heldBytes.nioBuffer(heldBytes.writerIndex(), heldBytes.writableBytes());
        for (ByteBuffer part : parts) {
            if (tlsEngine == null) {
                output.put(part);
            } else {
                encrypt(tlsEngine, part, output);
            }
        }
        heldBytes.writerIndex(heldBytes.writerIndex() + output.position());
    }

    /** {@link ByteBuf#ensureWritable} would round up to a power of two, and so double the memory. */
    private void reserveBytes(int byteCount) {
        if (!heldBytes.isWritable(byteCount)) {
            ByteBuf larger = socketContext
                    .alloc()
                    .directBuffer(heldBytes.readableBytes() + byteCount)
                    .writeBytes(heldBytes);
            release();
            heldBytes = larger;
        }
    }

    private static void encrypt(SSLEngine engine, ByteBuffer plaintext, ByteBuffer output) throws SSLException {
        while (plaintext.hasRemaining()) {
            SSLEngineResult result = engine.wrap(plaintext, output);
            if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt the response: " + result);
            }
        }
    }

    /** Writes what the socket takes without blocking, and leaves the rest to the event loop. */
    private ChannelFuture writeHeldBytes() throws IOException {
        ByteBuf bytes = heldBytes.slice();
        writtenBytes += bytes.readableBytes();
        heldBytes.clear();
        SocketChannel socket = (SocketChannel)
                ((AbstractNioChannel) socketContext.channel()).unsafe().ch();
        bytes.skipBytes(socket.write(bytes.nioBuffer()));
        return bytes.isReadable() ? socketContext.writeAndFlush(bytes.retain()) : socketContext.newSucceededFuture();
    }
}
