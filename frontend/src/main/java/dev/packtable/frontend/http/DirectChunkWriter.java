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
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and writes the chunks of a response on the handler's own thread. That saves two thread wake-ups per buffer,
 * and the cipher and the kernel read bytes that are still in this core's cache. See journal/response-streaming.md.
 *
 * @param socketContext the first context of the pipeline, whose writes pass through no handler
 */
record DirectChunkWriter(
        ChannelHandlerContext socketContext, @Nullable SSLEngine tlsEngine) {
    private static final byte[] LINE_END = {'\r', '\n'};
    private static final int MAX_TLS_RECORD_BYTES = 16 << 10;

    /** Exceeds the header, nonce, padding and MAC of a record in every cipher suite. */
    private static final int MAX_TLS_RECORD_OVERHEAD_BYTES = 128;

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
     * Writes what the socket takes without blocking, and leaves the rest to the event loop. Releases {@code content}.
     * Every earlier write to the channel must have completed.
     */
    ChannelFuture writeChunk(ByteBuf content) {
        byte[] header = (Integer.toHexString(content.readableBytes()) + "\r\n").getBytes(US_ASCII);
        ByteBuf chunk =
                Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(header), content, Unpooled.wrappedBuffer(LINE_END));
        try {
            return writeAndRelease(tlsEngine == null ? chunk.retain() : encrypt(tlsEngine, chunk));
        } catch (IOException e) {
            return socketContext.newFailedFuture(e);
        } finally {
            chunk.release();
        }
    }

    private ByteBuf encrypt(SSLEngine engine, ByteBuf plaintext) throws SSLException {
        // Each part can end with a short record, and a key update can precede them all.
        int maxRecordCount = plaintext.readableBytes() / MAX_TLS_RECORD_BYTES + plaintext.nioBufferCount() + 1;
        ByteBuf records = socketContext
                .alloc()
                .directBuffer(plaintext.readableBytes() + maxRecordCount * MAX_TLS_RECORD_OVERHEAD_BYTES);
        try {
            ByteBuffer output = records.nioBuffer(0, records.capacity());
            for (ByteBuffer part : plaintext.nioBuffers()) {
                while (part.hasRemaining()) {
                    SSLEngineResult result = engine.wrap(part, output);
                    if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                        throw new SSLException("cannot encrypt the response: " + result);
                    }
                }
            }
            return records.writerIndex(output.position()).retain();
        } finally {
            records.release();
        }
    }

    private ChannelFuture writeAndRelease(ByteBuf bytes) throws IOException {
        try {
            SocketChannel socket = (SocketChannel)
                    ((AbstractNioChannel) socketContext.channel()).unsafe().ch();
            bytes.skipBytes((int) socket.write(bytes.nioBuffers()));
            return bytes.isReadable()
                    ? socketContext.writeAndFlush(bytes.retain())
                    : socketContext.newSucceededFuture();
        } finally {
            bytes.release();
        }
    }
}
