package dev.packtable.frontend.affinity;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An HTTP connection to a peer, which one request's thread uses at a time. The socket is not read while that thread is behind. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which the next read reports.
final class PeerConnection implements AutoCloseable {
    private static final int MAX_PART_BYTES = 64 << 10;
    private static final int MAX_QUEUED_MESSAGES = 8;

    private final Queue<HttpObject> messages = new ArrayDeque<>();
    private final Channel channel;
    private final ChannelFuture connecting;
    private @Nullable Throwable failure;
    private boolean isResponsePending;
    private boolean isFinalResponse;
    private boolean isKeepAlive = true;

    private PeerConnection(InetSocketAddress address, @Nullable SslContext tls, EventLoopGroup eventLoops) {
        connecting = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        if (tls != null) {
                            created.pipeline().addLast(tls.newHandler(created.alloc()));
                        }
                        HttpDecoderConfig decoderConfig = new HttpDecoderConfig().setMaxChunkSize(MAX_PART_BYTES);
                        created.pipeline().addLast(new HttpClientCodec(decoderConfig, false, false), new Receiver());
                    }
                })
                .connect(address);
        channel = connecting.channel();
    }

    /** Connects, and checks that the registered process answers, before it is sent a client's token or data. */
    static PeerConnection open(
            Registration peer, @Nullable SslContext tls, EventLoopGroup eventLoops, long deadlineNanos)
            throws IOException {
        PeerConnection connection =
                new PeerConnection(InetSocketAddress.createUnresolved(peer.host(), peer.port()), tls, eventLoops);
        try {
            connection.checkInstance(peer, deadlineNanos);
            return connection;
        } catch (IOException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    /** Does not block. */
    void send(HttpObject message) {
        synchronized (this) {
            isResponsePending = true;
        }
        channel.writeAndFlush(message);
    }

    /** Returns the head of the next response, which can be {@code 100 Continue}. */
    HttpResponse readHead(long deadlineNanos) throws IOException {
        return (HttpResponse) readMessage(deadlineNanos);
    }

    /** Returns the next part of the current response. The caller must release it. */
    HttpContent readPart(long deadlineNanos) throws IOException {
        return (HttpContent) readMessage(deadlineNanos);
    }

    void skipBody(long deadlineNanos) throws IOException {
        HttpContent part;
        do {
            part = readPart(deadlineNanos);
            part.release();
        } while (!(part instanceof LastHttpContent));
    }

    /** Returns whether a read would not block, after waiting for that until {@code deadlineNanos}. */
    synchronized boolean awaitMessage(long deadlineNanos) throws InterruptedIOException {
        while (messages.isEmpty() && failure == null) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for another front end");
            }
        }
        return true;
    }

    synchronized boolean isReusable() {
        return failure == null && isKeepAlive && !isResponsePending && messages.isEmpty();
    }

    /** Cancels the request in progress, if the peer has not started to commit it. */
    @Override
    public synchronized void close() {
        fail(new IOException("the connection is closed"));
        messages.forEach(ReferenceCountUtil::release);
        messages.clear();
        channel.close();
    }

    private void checkInstance(Registration peer, long deadlineNanos) throws IOException {
        if (!connecting.awaitUninterruptibly(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            throw new SocketTimeoutException("timed out connecting");
        }
        if (!connecting.isSuccess()) {
            throw new IOException(String.valueOf(connecting.cause()), connecting.cause());
        }
        send(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/healthz"));
        if (!peer.instanceId().equals(readHead(deadlineNanos).headers().get(AffinityService.INSTANCE_HEADER))) {
            throw new IOException("another process answers at that address");
        }
        skipBody(deadlineNanos);
    }

    private synchronized HttpObject readMessage(long deadlineNanos) throws IOException {
        if (!awaitMessage(deadlineNanos)) {
            throw new SocketTimeoutException("timed out waiting for the response");
        }
        HttpObject message = messages.poll();
        if (message == null) {
            throw new IOException(String.valueOf(failure), failure);
        }
        channel.config().setAutoRead(messages.size() < MAX_QUEUED_MESSAGES);
        if (message instanceof HttpResponse head) {
            isFinalResponse = !head.status().equals(HttpResponseStatus.CONTINUE);
            isKeepAlive &= HttpUtil.isKeepAlive(head);
        } else if (message instanceof LastHttpContent && isFinalResponse) {
            isResponsePending = false;
        }
        return message;
    }

    private synchronized void append(HttpObject message) {
        if (message.decoderResult().isFailure()) {
            fail(message.decoderResult().cause());
        }
        if (failure != null) {
            ReferenceCountUtil.release(message);
            return;
        }
        messages.add(message);
        if (messages.size() >= MAX_QUEUED_MESSAGES) {
            channel.config().setAutoRead(false);
        }
    }

    private synchronized void wakeReader() {
        notifyAll();
    }

    private synchronized void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
        notifyAll();
    }

    private final class Receiver extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            append((HttpObject) message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            wakeReader();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            fail(new IOException("the peer closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
            context.close();
        }
    }
}
