package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Hello;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One traffic class to one node. It connects on demand, and again after a failure. Its state is confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure of a channel ends in its close listener.
final class Connection {
    private static final int MAX_UNSENT_BYTES = 16 << 20;
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long TIMEOUT_CHECK_PERIOD_MILLIS = 250;
    /** After this long with unanswered calls and no response, a keepalive tells a busy node from a broken connection. */
    private static final long KEEPALIVE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Counted in timeout checks and not in time, so that a pause of this process does not close its connections. */
    private static final int MAX_CHECKS_WITHOUT_RESPONSE = 16;

    /** {@code reply} is null for a request that has no response. {@code allocator} supplies the arrays of attachments. */
    record Call(
            Request request,
            @Nullable CompletableFuture<Reply> reply,
            long deadlineNanos,
            IntFunction<byte[]> allocator) {
        void fail(Status status, String error) {
            if (reply != null) {
                reply.complete(Reply.ofError(status, error));
            }
        }
    }

    private record SentCall(CompletableFuture<Reply> reply, long deadlineNanos, IntFunction<byte[]> allocator) {}

    private final @Nullable String nodeId;
    private final InetSocketAddress address;
    private final TrafficClass trafficClass;
    private final EventLoop loop;
    private final LocalIdentity identity;
    private final Queue<Call> unsentCalls = new ArrayDeque<>();
    private final Map<Long, SentCall> sentCalls = new HashMap<>();
    private @Nullable Channel channel;
    private boolean connecting;
    private @Nullable Future<?> timeoutCheck;
    private long unsentBytes;
    private long lastCallId;
    private int checksWithoutResponse;
    private long lastResponseNanos;
    private long nextConnectNanos = System.nanoTime();
    private String lastError = "connection closed";

    /** With a null {@code nodeId}, any node at {@code address} is accepted. */
    Connection(
            @Nullable String nodeId,
            InetSocketAddress address,
            TrafficClass trafficClass,
            EventLoop loop,
            LocalIdentity identity) {
        this.nodeId = nodeId;
        this.address = address;
        this.trafficClass = trafficClass;
        this.loop = loop;
        this.identity = identity;
    }

    /** May be called on any thread. */
    void submit(Call call) {
        if (loop.isShuttingDown() || !EventLoops.runOn(loop, () -> start(call))) {
            call.fail(Status.NOT_SENT, "the transport is closed");
        }
    }

    private void start(Call call) {
        if (channel != null) {
            write(channel, call);
        } else if (System.nanoTime() - nextConnectNanos < 0) {
            call.fail(Status.NOT_SENT, lastError);
        } else if (unsentBytes > MAX_UNSENT_BYTES) {
            call.fail(Status.NOT_SENT, "the send queue is full");
        } else {
            unsentCalls.add(call);
            unsentBytes += call.request().getSerializedSize();
            connect();
        }
        scheduleTimeoutCheck();
    }

    private void write(Channel target, Call call) {
        if (!target.isWritable()) {
            call.fail(Status.NOT_SENT, "the send queue is full");
        } else if (call.reply() == null) {
            FrameCodec.write(target, Frame.ofRequest(0, call.request()));
        } else {
            sentCalls.put(++lastCallId, new SentCall(call.reply(), call.deadlineNanos(), call.allocator()));
            FrameCodec.write(target, Frame.ofRequest(lastCallId, call.request()));
        }
    }

    private void connect() {
        if (connecting) {
            return;
        }
        connecting = true;
        // Netty would resolve the name on the event loop, where a slow DNS server would stall Raft.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
            if (!EventLoops.runOn(loop, () -> openChannel(resolved))) {
                loop.terminationFuture().addListener(_ -> handleClose());
            }
        });
    }

    private void openChannel(InetSocketAddress resolved) {
        if (resolved.isUnresolved()) {
            lastError = "cannot resolve " + address.getHostString();
            handleClose();
            return;
        }
        ChannelFuture connected = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        startHandshake(created);
                    }
                })
                .connect(resolved);
        connected.addListener(_ -> {
            if (connected.isSuccess()) {
                connected.channel().closeFuture().addListener(_ -> handleClose());
            } else {
                recordError(connected.cause());
                handleClose();
            }
        });
    }

    private void startHandshake(Channel created) {
        EventLoops.configure(created, MAX_UNSENT_BYTES);
        Credentials credentials = identity.credentials().get();
        if (credentials.clientTls != null) {
            created.pipeline()
                    .addLast(credentials.clientTls.newHandler(
                            created.alloc(), address.getHostString(), address.getPort()));
        }
        Hello hello = identity.hello().toBuilder()
                .setContentTraffic(trafficClass != TrafficClass.CONTROL)
                .setBulkTraffic(trafficClass == TrafficClass.BULK)
                .build();
        created.pipeline()
                .addLast(new Handshake.Client(credentials, hello, nodeId, this::finishHandshake, this::recordError));
    }

    private void finishHandshake(Channel authenticated) {
        FrameCodec.install(
                authenticated, this::allocateAttachment, trafficClass == TrafficClass.BULK, new ResponseHandler());
        channel = authenticated;
        lastError = "connection closed";
        recordResponse();
        takeUnsentCalls().forEach(this::start);
    }

    /** Each attachment counts as a response, since a slow network can take seconds for one frame. */
    private byte[] allocateAttachment(long callId, int sizeBytes) {
        recordResponse();
        SentCall call = sentCalls.get(callId);
        return call == null ? new byte[sizeBytes] : call.allocator().apply(sizeBytes);
    }

    private List<Call> takeUnsentCalls() {
        List<Call> calls = List.copyOf(unsentCalls);
        unsentCalls.clear();
        unsentBytes = 0;
        return calls;
    }

    private void recordError(Throwable cause) {
        lastError = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    private void handleClose() {
        channel = null;
        connecting = false;
        nextConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
        takeUnsentCalls().forEach(call -> call.fail(Status.NOT_SENT, lastError));
        failSentCalls(_ -> true, lastError);
    }

    private void failSentCalls(Predicate<SentCall> filter, String error) {
        List<SentCall> failed = sentCalls.values().stream().filter(filter).toList();
        sentCalls.values().removeIf(filter);
        failed.forEach(call -> call.reply().complete(Reply.ofError(Status.NO_RESPONSE, error)));
    }

    /** One periodic check costs less than a timer for each call, and an idle connection has none. */
    private void scheduleTimeoutCheck() {
        if (timeoutCheck == null && hasCalls()) {
            timeoutCheck = loop.schedule(this::checkTimeouts, TIMEOUT_CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** On a connection with few calls, the check would otherwise wake the event loop once more for each. */
    private void cancelTimeoutCheckIfIdle() {
        if (timeoutCheck != null && !hasCalls()) {
            timeoutCheck.cancel(false);
            timeoutCheck = null;
        }
    }

    private boolean hasCalls() {
        return !sentCalls.isEmpty() || !unsentCalls.isEmpty();
    }

    private void checkTimeouts() {
        long now = System.nanoTime();
        for (Call call : takeUnsentCalls()) {
            if (now - call.deadlineNanos() >= 0) {
                call.fail(Status.NOT_SENT, "timed out while connecting");
            } else {
                start(call);
            }
        }
        if (channel != null && !sentCalls.isEmpty() && now - lastResponseNanos > KEEPALIVE_DELAY_NANOS) {
            handleMissingResponse(channel);
        }
        failSentCalls(call -> now - call.deadlineNanos() >= 0, "timed out");
        timeoutCheck = null;
        scheduleTimeoutCheck();
    }

    /** After a partition, a new connection recovers sooner than TCP's retransmission would. */
    private void handleMissingResponse(Channel target) {
        checksWithoutResponse++;
        if (checksWithoutResponse == 1) {
            FrameCodec.write(target, Frame.KEEPALIVE);
        } else if (checksWithoutResponse > MAX_CHECKS_WITHOUT_RESPONSE) {
            lastError = "the node does not respond";
            target.close();
        }
    }

    private void recordResponse() {
        lastResponseNanos = System.nanoTime();
        checksWithoutResponse = 0;
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<Frame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            recordResponse();
            SentCall call = sentCalls.remove(frame.header().getCallId());
            if (call != null) {
                call.reply().complete(new Reply(frame.header().getResponse(), frame.attachments()));
            }
            cancelTimeoutCheckIfIdle();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            recordError(cause);
            context.close();
        }
    }
}
