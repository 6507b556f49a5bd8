package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** A {@link Transport} over TCP, with one lazily opened connection for each node and traffic class. */
public final class NettyTransport implements Transport {
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(1);

    private record Route(String nodeId, String host, int port, TrafficClass trafficClass, boolean anyNode) {}

    private final EventLoops loops;
    private final LocalIdentity identity;
    private final Map<String, InetSocketAddress> dialOverrides;
    private final Map<Route, Connection> connections = new ConcurrentHashMap<>();

    public NettyTransport(EventLoops loops, LocalIdentity identity, Map<String, InetSocketAddress> dialOverrides) {
        this.loops = loops;
        this.identity = identity;
        this.dialOverrides = dialOverrides;
    }

    @Override
    public CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout) {
        return startCall(node, TrafficClass.of(request), request, timeout, byte[]::new);
    }

    @Override
    public CompletableFuture<Reply> callBulk(
            NodeRecord node, Request request, Duration timeout, IntFunction<byte[]> allocator) {
        return startCall(node, TrafficClass.BULK, request, timeout, allocator);
    }

    private CompletableFuture<Reply> startCall(
            NodeRecord node,
            TrafficClass trafficClass,
            Request request,
            Duration timeout,
            IntFunction<byte[]> allocator) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        submit(
                node,
                trafficClass,
                new Connection.Call(request, reply, System.nanoTime() + timeout.toNanos(), allocator));
        return reply;
    }

    @Override
    public void send(NodeRecord node, Request request) {
        submit(
                node,
                TrafficClass.of(request),
                new Connection.Call(request, null, System.nanoTime() + SEND_TIMEOUT.toNanos(), byte[]::new));
    }

    private void submit(NodeRecord node, TrafficClass trafficClass, Connection.Call call) {
        Route route = new Route(
                node.getId(),
                node.getHost(),
                node.getPort(),
                trafficClass,
                call.request().getPing().getAnyNode());
        connections.computeIfAbsent(route, this::createConnection).submit(call);
    }

    private Connection createConnection(Route route) {
        InetSocketAddress address = dialOverrides.getOrDefault(
                route.nodeId(), InetSocketAddress.createUnresolved(route.host(), route.port()));
        return new Connection(
                route.anyNode() ? null : route.nodeId(),
                address,
                route.trafficClass(),
                loops.selectLoop(route.trafficClass()),
                identity);
    }
}
