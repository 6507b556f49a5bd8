package dev.packtable.frontend.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;

/**
 * Writes a chunk of a plaintext response from the handler's own thread. That saves two thread wake-ups per buffer, and
 * the kernel copies bytes that are still in this core's cache. See journal/response-streaming.md.
 */
final class DirectChunkWriter {
    private static final byte[] LINE_END = {'\r', '\n'};

    private DirectChunkWriter() {}

    /**
     * Writes what the socket takes without blocking, and leaves the rest to the event loop. Releases {@code content}.
     * Every earlier write to {@code channel} must have completed.
     */
    static ChannelFuture writeChunk(Channel channel, ByteBuf content) {
        byte[] header = (Integer.toHexString(content.readableBytes()) + "\r\n").getBytes(US_ASCII);
        ByteBuf chunk =
                Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(header), content, Unpooled.wrappedBuffer(LINE_END));
        try {
            // A write from the codec's context goes to the socket without being encoded again.
            ChannelHandlerContext codecContext = channel.pipeline().context(HttpServerCodec.class);
            if (codecContext == null) {
                throw new ClosedChannelException();
            }
            SocketChannel socket =
                    (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
            chunk.skipBytes((int) socket.write(chunk.nioBuffers()));
            return chunk.isReadable() ? codecContext.writeAndFlush(chunk.retain()) : channel.newSucceededFuture();
        } catch (IOException e) {
            return channel.newFailedFuture(e);
        } finally {
            chunk.release();
        }
    }
}
