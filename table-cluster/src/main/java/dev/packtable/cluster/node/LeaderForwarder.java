package dev.packtable.cluster.node;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.NodeCaller;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Passes metadata writes on to a leader that their client cannot reach, or reaches late. Thread-safe. */
final class LeaderForwarder {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_PENDING_BYTES = 8 << 20;

    /** A request counts as at least this much, for its response. */
    private static final int MIN_REQUEST_BYTES = 4 << 10;

    private final NodeCaller caller;

    /** Each leader has its own limit, so that one which does not answer cannot use up the others'. */
    private final Map<String, Semaphore> availableBytesByLeader = new ConcurrentHashMap<>();

    LeaderForwarder(NodeCaller caller) {
        this.caller = caller;
    }

    /** The leader gets the request without {@code accepts_follower}, so that nodes with stale views cannot form a loop. */
    CompletableFuture<Reply> forward(String leaderId, Request request) {
        int sizeBytes = Math.max(MIN_REQUEST_BYTES, request.getSerializedSize());
        Semaphore availableBytes =
                availableBytesByLeader.computeIfAbsent(leaderId, _ -> new Semaphore(MAX_PENDING_BYTES));
        if (!availableBytes.tryAcquire(sizeBytes)) {
            throw RpcException.ofRefusal("too many requests are being forwarded to " + leaderId);
        }
        return caller.call(leaderId, request.toBuilder().clearAcceptsFollower().build(), TIMEOUT)
                .thenApply(reply -> {
                    availableBytes.release(sizeBytes);
                    Response response = reply.response();
                    if (reply.isOk()) {
                        return Reply.of(response.toBuilder().setLeaderId(leaderId));
                    }
                    throw new RpcException(
                            switch (response.getStatus()) {
                                case NOT_SENT -> Status.REFUSED;
                                case NO_RESPONSE -> Status.INDETERMINATE;
                                default -> response.getStatus();
                            },
                            "forwarded to " + leaderId + ": " + response.getError());
                });
    }
}
