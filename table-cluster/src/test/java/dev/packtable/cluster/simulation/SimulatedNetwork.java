package dev.packtable.cluster.simulation;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RequestHandler;
import dev.packtable.cluster.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/** Delivers messages with random delays, and so out of order. It can drop them and cut links in one direction. */
final class SimulatedNetwork {
    private static final long TYPICAL_LATENCY_NANOS = 200_000;
    private static final long KEEPALIVE_TIMEOUT_NANOS = 5_000_000_000L;

    private record Listener(int port, SimulatedProcess process, RequestHandler handler) {}

    private record Link(String sourceId, String targetId) {}

    /** Sees each request before it is sent. */
    interface Interceptor {
        Duration getExtraDelay(String targetId, Request request);
    }

    /** The probability that a message is lost, and also that it is delayed by up to a second. */
    double faultProbability;

    Interceptor interceptor = (_, _) -> Duration.ZERO;
    /** Takes the IDs of the sender and the receiver, and returns an extra delay for one request or reply. */
    ToLongBiFunction<String, String> linkDelayNanos = (_, _) -> 0;

    /** The processes that run release 0.2.0, which the handshake of the others refuses. */
    final Set<String> unsupportedReleaseIds = new HashSet<>();

    private final Simulation simulation;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Set<Link> cutLinks = new HashSet<>();

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    void listen(NodeRecord node, SimulatedProcess process, RequestHandler handler) {
        listeners.put(node.getId(), new Listener(node.getPort(), process, handler));
    }

    /** Makes the address of {@code nodeId} lead to the node that has the same ID in {@code other}. */
    void redirect(String nodeId, SimulatedNetwork other) {
        listeners.put(nodeId, other.listeners.get(nodeId));
    }

    void cutOneWay(String sourceId, String targetId) {
        cutLinks.add(new Link(sourceId, targetId));
    }

    void cutBothWays(String firstId, String secondId) {
        cutOneWay(firstId, secondId);
        cutLinks.add(new Link(secondId, firstId));
    }

    void heal() {
        cutLinks.clear();
        faultProbability = 0;
    }

    Transport createTransport(String sourceId) {
        return new Transport() {
            @Override
            public CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout) {
                CompletableFuture<Reply> result = new CompletableFuture<>();
                simulation.schedule(Math.clamp(timeout.toNanos(), 0, KEEPALIVE_TIMEOUT_NANOS), () -> {
                    if (!result.isDone()) {
                        result.complete(Reply.ofError(Status.NO_RESPONSE, "timed out"));
                    }
                });
                deliver(
                        sourceId,
                        node,
                        request,
                        reply -> transmit(
                                new Link(node.getId(), sourceId), Duration.ZERO, () -> result.complete(reply)));
                return result;
            }

            @Override
            public void send(NodeRecord node, Request request) {
                deliver(sourceId, node, request, _ -> {});
            }
        };
    }

    /** As with TCP, a request reaches only the process that was listening when it was sent. */
    private void deliver(String sourceId, NodeRecord target, Request request, Consumer<Reply> replyConsumer) {
        String targetId = request.getPing().getAnyNode() ? target.getHost() : target.getId();
        Listener listener = listeners.get(targetId);
        if (listener == null
                || listener.port() != target.getPort()
                || listener.process().isKilled()) {
            replyConsumer.accept(Reply.ofError(Status.NOT_SENT, "connection refused"));
            return;
        }
        if (unsupportedReleaseIds.contains(sourceId) != unsupportedReleaseIds.contains(targetId)) {
            replyConsumer.accept(
                    unsupportedReleaseIds.contains(targetId)
                            ? Reply.UNSUPPORTED_RELEASE
                            : Reply.ofError(Status.NOT_SENT, "the node closed the handshake"));
            return;
        }
        transmit(
                new Link(sourceId, targetId),
                interceptor.getExtraDelay(targetId, request),
                () -> listener.process()
                        .execute(() ->
                                listener.process().onSuccess(listener.handler().handle(request), replyConsumer)));
    }

    private void transmit(Link link, Duration extraDelay, Runnable arrival) {
        if (!cutLinks.contains(link) && simulation.random.nextDouble() >= faultProbability) {
            simulation.schedule(
                    extraDelay.toNanos()
                            + linkDelayNanos.applyAsLong(link.sourceId(), link.targetId())
                            + simulation.drawLatency(TYPICAL_LATENCY_NANOS, faultProbability),
                    arrival);
        }
    }
}
