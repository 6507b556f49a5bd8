package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.runtime.Futures;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, authenticates them, and passes their requests to a handler on the event loop of their traffic class. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel, and the caller retries.
public final class RpcServer extends ChannelInitializer<Channel> {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
    private static final int MAX_UNSENT_BYTES = 1 << 20;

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
        TrafficClass trafficClass = peer.getContentTraffic() ? TrafficClass.CONTENT : TrafficClass.CONTROL;
        Runnable serve = () -> {
            FrameCodec.install(channel, new FrameHandler(trafficClass, peer.getNodeId()));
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

    /** Returns false if {@code request} names its sender, and that is not {@code nodeId}. */
    private static boolean isSentBy(Request request, String nodeId) {
        return nodeId.equals(
                switch (request.getBodyCase()) {
                    case RAFT -> request.getRaft().getSender().getNodeId();
                    case JOIN_GROUP -> request.getJoinGroup().getEndpoint().getNodeId();
                    case PULL_HINTS -> request.getPullHints().getNodeId();
                    case PING -> request.getPing().getHeartbeat().getNodeId();
                    case REGISTER_NODE -> request.getRegisterNode().getId();
                    default -> nodeId;
                });
    }

    private final class FrameHandler extends SimpleChannelInboundHandler<Frame> {
        private final TrafficClass trafficClass;
        private final String peerId;

        FrameHandler(TrafficClass trafficClass, String peerId) {
            this.peerId = peerId;
            this.trafficClass = trafficClass;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
            if (!frame.header().hasRequest()) {
                FrameCodec.write(context.channel(), Frame.KEEPALIVE);
                return;
            }
            Request request = frame.header().getRequest();
            if (TrafficClass.of(request) != trafficClass) {
                throw new IOException(
                        "request " + request.getBodyCase() + " does not belong to traffic class " + trafficClass);
            }
            if (!isSentBy(request, peerId)) {
                throw new IOException(
                        "request " + request.getBodyCase() + " names a sender other than '" + peerId + "'");
            }
            long callId = frame.header().getCallId();
            Channel channel = context.channel();
            CompletableFuture<Reply> result = handler.handle(request);
            if (callId != 0) {
                Futures.onSuccess(
                        result,
                        reply -> EventLoops.runOn(
                                channel.eventLoop(), () -> FrameCodec.write(channel, Frame.ofReply(callId, reply))));
            }
        }

        /** Stops reading the requests of a caller that does not read its responses. */
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            context.channel().config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                LOG.warn("closing the connection from {}", context.channel().remoteAddress(), cause);
            }
            context.close();
        }
    }
}
