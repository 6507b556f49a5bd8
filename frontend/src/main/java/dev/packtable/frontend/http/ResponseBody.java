package dev.packtable.frontend.http;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.ResponseStream;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A response that fits one buffer is one socket write, headers included. A longer one is chunked, and holds at most two
 * buffers: the handler fills one while the event loop writes the other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the next one, which is awaited.
final class ResponseBody extends ResponseStream {
    private final HttpConnection connection;
    private final Channel channel;
    private final ActiveRequest request;
    private final HttpResponse head;
    private final boolean hasBody;
    private @Nullable ChannelFuture lastWrite;
    private @Nullable DirectChunkWriter directWriter;

    ResponseBody(HttpConnection connection, ActiveRequest request, HttpResponse head, boolean hasBody) {
        this.connection = connection;
        this.channel = connection.getChannel();
        this.request = request;
        this.head = head;
        this.hasBody = hasBody;
    }

    boolean isCommitted() {
        return lastWrite != null;
    }

    @Override
    protected void send(ByteBuf content) throws IOException {
        sendContent(content, /* mustFlush= */ true);
    }

    @Override
    protected void sendPart(ByteBuf content) throws IOException {
        sendContent(content, /* mustFlush= */ false);
    }

    @Override
    public void discardBuffer() {
        super.discardBuffer();
        releaseDirectWriter();
    }

    private void releaseDirectWriter() {
        if (directWriter != null) {
            directWriter.release();
        }
    }

    private void sendContent(ByteBuf content, boolean mustFlush) throws IOException {
        countSentBytes(content);
        try {
            if (lastWrite == null) {
                lastWrite = writeHead(content.retain());
            } else {
                awaitWrite(lastWrite);
                lastWrite = directWriter != null
                        ? directWriter.writeChunk(content, mustFlush)
                        : channel.writeAndFlush(new DefaultHttpContent(content.retain()));
            }
        } finally {
            content.release();
        }
    }

    void finish() throws IOException {
        if (directWriter != null) {
            send(takeBuffer());
            releaseDirectWriter();
        }
        if (lastWrite != null) {
            awaitWrite(lastWrite);
        }
        ByteBuf content = takeBuffer();
        countSentBytes(content);
        // A small response is not awaited, which saves a thread switch. The idle timeout bounds its buffer's life.
        boolean isSmall = !isCommitted() && content.capacity() <= INITIAL_BUFFER_BYTES;
        if (isSmall) {
            connection.startIdleTimeout();
        }
        ChannelPromise write =
                channel.newPromise().addListener(result -> connection.completeResponse(result.isSuccess()));
        channel.writeAndFlush(isCommitted() ? new DefaultLastHttpContent(content) : createFullResponse(content), write);
        lastWrite = write;
        if (!isSmall) {
            awaitWrite(write);
        }
    }

    private void countSentBytes(ByteBuf content) {
        request.getUsage().addSentBytes(hasBody ? content.readableBytes() : 0);
    }

    private ChannelFuture writeHead(ByteBuf firstContent) {
        boolean canChunk = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        HttpUtil.setTransferEncodingChunked(head, canChunk && !HttpUtil.isContentLengthSet(head));
        if (hasBody && HttpUtil.isTransferEncodingChunked(head)) {
            directWriter = DirectChunkWriter.createFor(channel);
        }
        if (!canChunk && !HttpUtil.isContentLengthSet(head)) {
            connection.startCloseDelimitedResponse();
        }
        channel.write(head);
        return channel.writeAndFlush(new DefaultHttpContent(firstContent));
    }

    private HttpResponse createFullResponse(ByteBuf content) {
        HttpUtil.setContentLength(head, content.readableBytes());
        return new DefaultFullHttpResponse(
                head.protocolVersion(), head.status(), content, head.headers(), EmptyHttpHeaders.INSTANCE);
    }

    private void awaitWrite(ChannelFuture write) throws IOException {
        long timeoutMillis = connection.getClientTimeout().toMillis();
        boolean isDone = write.isDone() || request.waitForClient(() -> write.await(timeoutMillis));
        if (!isDone || !write.isSuccess()) {
            connection.disconnect();
            throw new IOException("the client stopped reading the response", write.cause());
        }
    }
}
