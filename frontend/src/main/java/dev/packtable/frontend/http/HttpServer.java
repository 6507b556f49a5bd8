package dev.packtable.frontend.http;

import static java.util.Objects.requireNonNull;

import dev.packtable.frontend.request.CoreYielder;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A listening socket and its connections. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when a refused connection is closed.
public final class HttpServer implements AutoCloseable {
    private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_BODY_PART_BYTES = 64 << 10;
    private static final AttributeKey<Long> ACCEPT_NANOS = AttributeKey.valueOf(HttpServer.class, "acceptNanos");

    /** {@code clientTimeout} is how long one read or write may wait for the client. */
    public record Options(
            InetSocketAddress address,
            @Nullable ServerCertificate certificate,
            int threadCount,
            int maxConnections,
            Duration clientTimeout) {}

    /** Decides before the TLS handshake whether to serve a new connection. */
    @FunctionalInterface
    public interface ConnectionFilter {
        /** The connection has waited {@code delayNanos} for its event loop, for which {@code queuedCount} others of its client address still wait. */
        boolean admitConnection(long delayNanos, int queuedCount);
    }

    private final Options options;
    private final Router router;
    private final Semaphore connectionPermits;
    private final ConnectionFilter connectionFilter;
    private final EventLoopGroup acceptor;
    private final EventLoopGroup eventLoops;
    private final Map<EventExecutor, ConnectionQueue> connectionQueues = new HashMap<>();
    private final Channel listener;
    private volatile boolean isKeepAliveEnabled = true;

    public HttpServer(Options options, Router router, ConnectionFilter connectionFilter) throws IOException {
        this.connectionFilter = connectionFilter;
        this.options = options;
        this.router = router;
        connectionPermits = new Semaphore(options.maxConnections());
        eventLoops = new MultiThreadIoEventLoopGroup(
                options.threadCount(), new DefaultThreadFactory("http"), NioIoHandler.newFactory());
        // Unlike a submitted task, a scheduled one does not join the batch that the loop is running.
        eventLoops.forEach(loop ->
                connectionQueues.put(loop, new ConnectionQueue(task -> loop.schedule(task, 0, TimeUnit.NANOSECONDS))));
        // On a thread of its own, accepting keeps up with any load, so no queue forms in the kernel, where it has no
        // timeout.
        acceptor = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("http-acceptor"), NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(acceptor, eventLoops)
                .channel(NioServerSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object connection) {
                        long nowNanos = System.nanoTime();
                        CoreYielder.recordActivity(nowNanos);
                        ((Channel) connection).attr(ACCEPT_NANOS).set(nowNanos);
                        context.fireChannelRead(connection);
                    }
                })
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(options.address())
                .awaitUninterruptibly();
        listener = binding.channel();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + options.address() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public int getConnectionCount() {
        return options.maxConnections() - connectionPermits.availablePermits();
    }

    /** Closes each connection after its next response. */
    public void disableKeepAlive() {
        isKeepAliveEnabled = false;
    }

    public void stopAccepting() {
        listener.close().awaitUninterruptibly();
    }

    /** Closes all connections. */
    @Override
    public void close() {
        acceptor.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        // A shutdown closes the channels before it runs the queued tasks, one of which may write the last response.
        eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress client) || !connectionPermits.tryAcquire()) {
            channel.close();
            return;
        }
        channel.closeFuture().addListener(_ -> connectionPermits.release());
        ConnectionQueue queue = requireNonNull(connectionQueues.get(channel.eventLoop()));
        InetAddress address = client.getAddress();
        queue.addConnection(address, () -> tryStartConnection(channel, queue.getQueuedCount(address)));
    }

    private boolean tryStartConnection(Channel channel, int queuedCount) {
        long acceptDelayNanos = System.nanoTime() - channel.attr(ACCEPT_NANOS).get();
        if (!channel.isOpen() || !connectionFilter.admitConnection(acceptDelayNanos, queuedCount)) {
            channel.close();
            return false;
        }
        if (options.certificate() != null) {
            channel.pipeline().addLast(options.certificate().createHandler(channel.alloc()));
        }
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_BODY_PART_BYTES);
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(decoderConfig),
                        new HttpServerKeepAliveHandler(),
                        new HttpConnection(
                                channel, router, options.clientTimeout(), () -> isKeepAliveEnabled, acceptDelayNanos));
        channel.config().setAutoRead(true);
        return true;
    }
}
