package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.FrameHeader;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.runtime.Futures;
import io.grpc.CallOptions;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An experimental {@link Transport} of unary gRPC calls, for measurement only: it has no authentication or TLS. It uses the
 * same event loops as {@link NettyTransport}, with no executor in between. Content goes to a second port.
 */
public final class GrpcTransport implements Transport {
    public static final boolean ENABLED = Boolean.getBoolean("experiment.grpc");

    private static final int CONTENT_PORT_OFFSET = 100;
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int MAX_MESSAGE_BYTES = 256 << 20;
    private static final MethodDescriptor<Frame, Frame> METHOD = MethodDescriptor.newBuilder(
                    new FrameMarshaller(), new FrameMarshaller())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Table/Call")
            .build();

    private record Route(String host, int port) {}

    private final EventLoops loops;
    private final Map<Route, ManagedChannel> channels = new ConcurrentHashMap<>();

    public GrpcTransport(EventLoops loops) {
        this.loops = loops;
    }

    private static int getPort(int port, TrafficClass trafficClass) {
        return port + (trafficClass == TrafficClass.CONTENT ? CONTENT_PORT_OFFSET : 0);
    }

    static void listen(InetSocketAddress address, EventLoops loops, RequestHandler handler) throws IOException {
        ServerServiceDefinition service = ServerServiceDefinition.builder("Table")
                .addMethod(
                        METHOD,
                        ServerCalls.asyncUnaryCall((frame, observer) ->
                                Futures.onSuccess(handler.handle(frame.header().getRequest()), reply -> {
                                    observer.onNext(Frame.ofReply(0, reply));
                                    observer.onCompleted();
                                })))
                .build();
        for (TrafficClass trafficClass : TrafficClass.values()) {
            NettyServerBuilder.forAddress(
                            new InetSocketAddress(address.getAddress(), getPort(address.getPort(), trafficClass)))
                    .bossEventLoopGroup(loops.getGroup(TrafficClass.CONTROL))
                    .workerEventLoopGroup(loops.getGroup(trafficClass))
                    .channelType(NioServerSocketChannel.class)
                    .directExecutor()
                    .flowControlWindow(WINDOW_BYTES)
                    .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                    .addService(service)
                    .build()
                    .start();
        }
    }

    @Override
    public CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout) {
        TrafficClass trafficClass = TrafficClass.of(request);
        ManagedChannel channel = channels.computeIfAbsent(
                new Route(node.getHost(), getPort(node.getPort(), trafficClass)),
                route -> NettyChannelBuilder.forAddress(new InetSocketAddress(route.host(), route.port()))
                        .eventLoopGroup(loops.selectLoop(trafficClass))
                        .channelType(NioSocketChannel.class)
                        .usePlaintext()
                        .disableRetry()
                        .directExecutor()
                        .flowControlWindow(WINDOW_BYTES)
                        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                        .build());
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        ClientCalls.asyncUnaryCall(
                channel.newCall(METHOD, CallOptions.DEFAULT.withDeadlineAfter(timeout)),
                Frame.ofRequest(0, request),
                new ReplyObserver(reply));
        return reply;
    }

    @Override
    public void send(NodeRecord node, Request request) {
        Futures.onSuccess(call(node, request, Duration.ofSeconds(1)), _ -> {});
    }

    private record ReplyObserver(CompletableFuture<Reply> reply) implements StreamObserver<Frame> {
        @Override
        public void onNext(Frame frame) {
            reply.complete(new Reply(frame.header().getResponse(), frame.attachments()));
        }

        @Override
        public void onError(Throwable failure) {
            reply.complete(Reply.ofError(Status.NO_RESPONSE, failure.toString()));
        }

        @Override
        public void onCompleted() {}
    }

    private static final class FrameMarshaller implements MethodDescriptor.Marshaller<Frame> {
        @Override
        public InputStream stream(Frame frame) {
            return new FrameStream(frame);
        }

        @Override
        public Frame parse(InputStream input) {
            try {
                FrameHeader header = FrameHeader.parseFrom(readPart(
                        input, ByteBuffer.wrap(readPart(input, Integer.BYTES)).getInt()));
                List<Attachment> attachments = new ArrayList<>();
                for (int size : header.getAttachmentSizesList()) {
                    attachments.add(new Attachment.Bytes(readPart(input, size)));
                }
                return new Frame(header, attachments);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static byte[] readPart(InputStream input, int size) throws IOException {
            byte[] part = new byte[size];
            new java.io.DataInputStream(input).readFully(part);
            return part;
        }
    }

    /** gRPC drains this stream into its own buffers, and never reads it. */
    private static final class FrameStream extends InputStream implements Drainable, KnownLength {
        private final Frame frame;

        FrameStream(Frame frame) {
            this.frame = frame;
        }

        @Override
        public int available() {
            int size = Integer.BYTES + frame.header().getSerializedSize();
            for (Attachment attachment : frame.attachments()) {
                size += attachment.size();
            }
            return size;
        }

        @Override
        public int drainTo(OutputStream output) throws IOException {
            output.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(frame.header().getSerializedSize())
                    .array());
            frame.header().writeTo(output);
            for (Attachment attachment : frame.attachments()) {
                output.write(attachment.readBytes());
            }
            return available();
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException();
        }
    }
}
