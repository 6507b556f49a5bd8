package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads metadata from any replica of its group, preferably the one in the client's zone. Needs cluster version 4. */
final class MetadataReadCall extends ReplicaCall {
    private final Request request;
    private final long startNanos;
    private @Nullable Response response;

    MetadataReadCall(Attempt attempt, Request.Builder request) {
        super(attempt);
        this.request = request.setAcceptsFollower(true).build();
        startNanos = attempt.getScheduler().getNanoTime();
    }

    /** {@code affinity} selects among the replicas that are equally near. */
    CompletableFuture<Response> start(int affinity) {
        return sendWithHedging(1, affinity, 1).thenApply(_ -> requireNonNull(response));
    }

    @Override
    Request createRequest() {
        return request;
    }

    @Override
    HedgeDelays getHedgeDelays() {
        return attempt.cluster().metadataReadHedgeDelays;
    }

    @Override
    boolean isComplete(Reply reply) {
        return reply.isOk();
    }

    /** A follower may only be waiting for one sync, which is no reason for content reads to avoid its node. */
    @Override
    boolean isSlowIfLate() {
        return attempt.getScheduler().hasElapsed(startNanos, LeaderCall.SLOW_NODE_DELAY);
    }

    @Override
    void checkRetryable(Reply reply) {
        if (reply.getStatus() == Status.INVALID) {
            throw new IllegalArgumentException(reply.response().getError());
        }
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        response = reply.response();
        attempt.cluster().recordLeader(request.getTabletId(), nodeId, response);
        return true;
    }

    @Override
    boolean isSatisfied() {
        return response != null;
    }
}
