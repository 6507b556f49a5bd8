package dev.packtable.frontend.http;

import dev.packtable.frontend.request.ClientConnection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, which serves one request at a time. A pipelined request is not answered: the connection closes after
 * the current response, which tells the client to send it again. The event loop owns the mutable state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // channelInactive observes each close.
final class HttpConnection extends ChannelInboundHandlerAdapter implements ClientConnection {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    /** Longer than the 60 s for which common load balancers reuse an idle connection. */
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(75);

    private final Channel channel;
    private final Router router;
    private final Duration clientTimeout;
    private final BooleanSupplier isKeepAliveEnabled;
    private @Nullable RequestBody requestBody;
    private long acceptDelayNanos;
    private boolean isResponsePending;
    private boolean hasPipelinedRequest;
    private volatile boolean isHandlerRunning;
    private volatile long idleStartNanos = System.nanoTime();
    private volatile boolean isDisconnecting;
    private volatile boolean isResetOnClose;

    HttpConnection(
            Channel channel,
            Router router,
            Duration clientTimeout,
            BooleanSupplier isKeepAliveEnabled,
            long acceptDelayNanos) {
        this.acceptDelayNanos = acceptDelayNanos;
        this.channel = channel;
        this.router = router;
        this.clientTimeout = clientTimeout;
        this.isKeepAliveEnabled = isKeepAliveEnabled;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Unlike with IdleStateHandler, a client cannot extend this timeout by sending its headers byte by byte.
        long timeoutNanos = Math.min(MAX_IDLE_TIME.toNanos(), clientTimeout.toNanos());
        Future<?> idleCheck = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> closeIfIdle(timeoutNanos), timeoutNanos, timeoutNanos / 4, TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(_ -> idleCheck.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            hasPipelinedRequest |= isResponsePending;
            if (!hasPipelinedRequest) {
                startHandler(request);
            }
        }
        if (message instanceof HttpContent content) {
            if (requestBody == null || hasPipelinedRequest) {
                content.release();
            } else if (content.decoderResult().isFailure()) {
                content.release();
                requestBody.abort();
            } else {
                requestBody.append(content.content(), content instanceof LastHttpContent);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (requestBody != null) {
            requestBody.abort();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the connection from {}", channel.remoteAddress(), cause);
        disconnect();
    }

    @Override
    public boolean isOpen() {
        return !isDisconnecting && channel.isActive();
    }

    @Override
    public void disconnect() {
        isDisconnecting = true;
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (isResetOnClose && tls != null) {
            // This skips the TLS handler, whose close_notify would mark the response as complete.
            tls.close();
        } else {
            channel.close();
        }
    }

    Channel getChannel() {
        return channel;
    }

    Duration getClientTimeout() {
        return clientTimeout;
    }

    void sendContinue() {
        channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }

    /** Until the response is complete, the end of the connection or of this process sends a reset, which no client takes for its end. */
    void startCloseDelimitedResponse() {
        isResetOnClose = true;
        channel.eventLoop().execute(() -> setLingerSeconds(0));
    }

    boolean isReusable() {
        return isKeepAliveEnabled.getAsBoolean();
    }

    /** Called by the handler's thread before its last write. */
    void startIdleTimeout() {
        idleStartNanos = System.nanoTime();
        isHandlerRunning = false;
    }

    /** Called on the event loop once the last write of a response has ended. */
    void completeResponse(boolean isSuccess) {
        startIdleTimeout();
        isResponsePending = false;
        if (isResetOnClose && isSuccess) {
            isResetOnClose = false;
            setLingerSeconds(-1);
        }
        if (hasPipelinedRequest || !isSuccess) {
            disconnect();
        }
    }

    private void setLingerSeconds(int seconds) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, seconds);
        }
    }

    private void startHandler(HttpRequest request) {
        isResponsePending = true;
        isHandlerRunning = true;
        Exchange exchange = new Exchange(this, request);
        requestBody = exchange.getRequestBody();
        if (router.startsBriefly(exchange)) {
            exchange.getRequest().allowFirstRunOn(channel.eventLoop());
        }
        exchange.getRequest().startThread(acceptDelayNanos, () -> router.serve(exchange));
        acceptDelayNanos = 0;
    }

    private void closeIfIdle(long timeoutNanos) {
        if (!isHandlerRunning && System.nanoTime() - idleStartNanos >= timeoutNanos) {
            disconnect();
        }
    }
}
