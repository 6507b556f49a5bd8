package dev.packtable.frontend.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A listening socket and its connections. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when a refused connection is closed.
public final class HttpServer implements AutoCloseable {
    private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_BODY_PART_BYTES = 64 << 10;

    /** {@code clientTimeout} is how long one read or write may wait for the client. */
    public record Options(
            InetSocketAddress address,
            @Nullable ServerCertificate certificate,
            int threadCount,
            int maxConnections,
            Duration clientTimeout) {}

    private final Options options;
    private final Router router;
    private final Semaphore connectionPermits;
    private final EventLoopGroup eventLoops;
    private final Channel listener;
    private volatile boolean isKeepAliveEnabled = true;

    public HttpServer(Options options, Router router) throws IOException {
        this.options = options;
        this.router = router;
        connectionPermits = new Semaphore(options.maxConnections());
        eventLoops = new MultiThreadIoEventLoopGroup(
                options.threadCount(), new DefaultThreadFactory("http"), NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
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
        // A shutdown closes the channels before it runs the queued tasks, one of which may write the last response.
        eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel channel) {
        if (!connectionPermits.tryAcquire()) {
            channel.close();
            return;
        }
        channel.closeFuture().addListener(_ -> connectionPermits.release());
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
                        new HttpConnection(channel, router, options.clientTimeout(), () -> isKeepAliveEnabled));
    }
}
