package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A blocking HTTP client of the private server of a {@link WarmUp}. Not thread-safe. It uses the server's own libraries,
 * since compiling the JDK's client and TLS would be wasted.
 */
final class WarmUpConnection implements AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int TIMEOUT_SECONDS = 60;

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final InetSocketAddress address;
    private final @Nullable SslContext tls;
    private @Nullable Channel channel;
    private volatile CompletableFuture<Response> pendingResponse = new CompletableFuture<>();

    record Response(boolean isSuccess, boolean isKeepAlive, String body) {}

    /** The server is this process, whose certificate need not name the loopback address, so it is not verified. */
    WarmUpConnection(InetSocketAddress address, boolean usesTls) throws IOException {
        this.address = address;
        tls = usesTls
                ? SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .endpointIdentificationAlgorithm(null)
                        // The cheapest key exchange, since native code needs no warm-up.
                        .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                        .build()
                : null;
    }

    Response sendRequest(FullHttpRequest request) throws IOException {
        String uri = request.uri();
        pendingResponse = new CompletableFuture<>();
        if (channel == null) {
            channel = connect();
        }
        var _ = channel.writeAndFlush(request);
        Response response;
        try {
            response =
                    pendingResponse.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw new IOException("no response to " + uri, e);
        }
        if (!response.isKeepAlive()) {
            disconnect();
        }
        return response;
    }

    /** Makes the next request use a new connection, as each git command does. */
    void disconnect() {
        if (channel != null) {
            channel.close().awaitUninterruptibly();
            channel = null;
        }
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private Channel connect() throws IOException {
        ChannelFuture connecting = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        if (tls != null) {
                            newChannel.pipeline().addLast(tls.newHandler(newChannel.alloc()));
                        }
                        newChannel
                                .pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new ResponseHandler(pendingResponse));
                    }
                })
                .connect(address)
                .awaitUninterruptibly();
        if (!connecting.isSuccess()) {
            throw new IOException("cannot connect to " + address, connecting.cause());
        }
        return connecting.channel();
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        /** A closed connection can report an error late, and must not fail the request of its successor. */
        private final CompletableFuture<Response> firstResponse;

        ResponseHandler(CompletableFuture<Response> firstResponse) {
            this.firstResponse = firstResponse;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            pendingResponse.complete(new Response(
                    response.status().codeClass() == HttpStatusClass.SUCCESS,
                    HttpUtil.isKeepAlive(response),
                    response.content().toString(ISO_8859_1)));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            firstResponse.completeExceptionally(cause);
        }
    }
}
