package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.FrameHeader;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.runtime.Futures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the requests of one authenticated connection to a handler. Its state is confined to its event loop.
 *
 * <p>A read of cells is small but its response is large, so it waits here until the connection can take a response.
 * That bounds the memory of a slow caller, and the reads of a closed connection are never carried out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel, and the caller retries.
final class ServerConnection extends SimpleChannelInboundHandler<Frame> {
    static final int MAX_RUNNING_READS = 8;
    static final int MAX_WAITING_READS = 1024;
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

    private final RequestHandler handler;
    private final TrafficClass trafficClass;
    private final String peerId;
    private final Queue<FrameHeader> waitingReads = new ArrayDeque<>();
    private int runningReadCount;

    ServerConnection(RequestHandler handler, TrafficClass trafficClass, String peerId) {
        this.handler = handler;
        this.trafficClass = trafficClass;
        this.peerId = peerId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
        Channel channel = context.channel();
        FrameHeader header = frame.header();
        Request request = header.getRequest();
        if (!header.hasRequest()) {
            FrameCodec.write(channel, Frame.KEEPALIVE);
        } else if (!trafficClass.accepts(request)) {
            throw new IOException(
                    "request " + request.getBodyCase() + " does not belong to traffic class " + trafficClass);
        } else if (!isSentBy(request, peerId)) {
            throw new IOException("request " + request.getBodyCase() + " names a sender other than '" + peerId + "'");
        } else if (!request.hasReadCells()) {
            startRequest(channel, header);
        } else if (waitingReads.size() < MAX_WAITING_READS) {
            waitingReads.add(header);
            startWaitingReads(channel);
        } else {
            FrameCodec.write(
                    channel,
                    Frame.ofReply(header.getCallId(), Reply.ofError(Status.REFUSED, "the node is overloaded")));
        }
    }

    /** Returns false if {@code request} names its sender, and that is not {@code nodeId}. */
    private static boolean isSentBy(Request request, String nodeId) {
        return nodeId.equals(
                switch (request.getBodyCase()) {
                    case RAFT -> request.getRaft().getSender().getNodeId();
                    case READ_INDEX -> request.getReadIndex().getSender().getNodeId();
                    case JOIN_GROUP -> request.getJoinGroup().getEndpoint().getNodeId();
                    case PULL_HINTS -> request.getPullHints().getNodeId();
                    case PING ->
                        request.getPing().hasHeartbeat()
                                ? request.getPing().getHeartbeat().getNodeId()
                                : nodeId;
                    case REGISTER_NODE -> request.getRegisterNode().getId();
                    default -> nodeId;
                });
    }

    /** A direct call could recurse through refused reads, or write a frame between two parts of another. */
    private void scheduleWaitingReads(Channel channel) {
        if (!waitingReads.isEmpty()) {
            channel.eventLoop().execute(() -> startWaitingReads(channel));
        }
    }

    private void startWaitingReads(Channel channel) {
        while (runningReadCount < MAX_RUNNING_READS && channel.isWritable() && !waitingReads.isEmpty()) {
            runningReadCount++;
            startRequest(channel, waitingReads.remove());
        }
    }

    private void startRequest(Channel channel, FrameHeader header) {
        long callId = header.getCallId();
        Request request = header.getRequest();
        boolean isRead = request.hasReadCells();
        CompletableFuture<Reply> result = handler.handle(
                trafficClass == TrafficClass.BULK
                        ? request.toBuilder().setBulk(true).build()
                        : request);
        if (callId == 0 && !isRead) {
            return;
        }
        Futures.onSuccess(result, reply -> {
            Runnable respond = () -> {
                FrameCodec.write(channel, Frame.ofReply(callId, reply));
                if (isRead) {
                    runningReadCount--;
                    scheduleWaitingReads(channel);
                }
            };
            if (!EventLoops.runOn(channel.eventLoop(), respond)) {
                reply.attachments().forEach(Attachment::release);
            }
        });
    }

    /** Stops reading the requests of a caller that does not read its responses. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        Channel channel = context.channel();
        channel.config().setAutoRead(channel.isWritable());
        scheduleWaitingReads(channel);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("closing the connection from {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }
}
