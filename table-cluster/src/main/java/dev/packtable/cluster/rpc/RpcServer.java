package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Hello;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, authenticates them, and passes their requests to a handler on the event loop of their traffic class. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel, and the caller retries.
public final class RpcServer extends ChannelInitializer<Channel> {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    /** Below the size of a chunk, so the next one is loaded only when the socket has taken the last. */
    private static final int MAX_UNSENT_BULK_BYTES = 64 << 10;

    private final EventLoops loops;
    private final LocalIdentity identity;
    private final RequestHandler handler;

    private RpcServer(EventLoops loops, LocalIdentity identity, RequestHandler handler) {
        this.loops = loops;
        this.identity = identity;
        this.handler = handler;
    }

    /** Listens on {@code address} until {@code loops} is closed. */
    public static void listen(
            InetSocketAddress address, EventLoops loops, LocalIdentity identity, RequestHandler handler)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops.selectLoop(TrafficClass.CONTROL))
                .channel(NioServerSocketChannel.class)
                .childHandler(new RpcServer(loops, identity, handler))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
    }

    @Override
    protected void initChannel(Channel channel) {
        EventLoops.configure(channel, MAX_UNSENT_BYTES);
        Credentials credentials = identity.credentials().get();
        if (credentials.serverTls != null) {
            channel.pipeline().addLast(credentials.serverTls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(new Handshake.Server(
                        credentials,
                        identity.hello(),
                        (peer, proof) -> moveToEventLoop(channel, peer, proof),
                        cause -> LOG.warn(
                                "refused a connection from {}: {}", channel.remoteAddress(), cause.getMessage())));
    }

    /** The client sends nothing until it has {@code proof}, so no request is in flight while the thread changes. */
    private void moveToEventLoop(Channel channel, Hello peer, ByteBuf proof) {
        TrafficClass trafficClass = TrafficClass.of(peer);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && trafficClass != TrafficClass.CONTROL) {
            // Encrypts each value into one buffer, instead of regrouping the values into pieces of 16 KiB.
            tls.setWrapDataSize(0);
        }
        if (trafficClass == TrafficClass.BULK) {
            EventLoops.configure(channel, MAX_UNSENT_BULK_BYTES);
            channel.pipeline().addLast(new ChunkedWriteHandler());
        }
        Runnable serve = () -> {
            FrameCodec.install(channel, new ServerConnection(handler, trafficClass, peer.getNodeId()));
            channel.writeAndFlush(proof);
        };
        if (trafficClass == TrafficClass.CONTROL) {
            serve.run();
        } else {
            channel.deregister()
                    .addListener(_ ->
                            loops.selectLoop(trafficClass).register(channel).addListener(_ -> serve.run()));
        }
    }
}
