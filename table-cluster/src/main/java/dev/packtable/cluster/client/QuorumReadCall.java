package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Collects the responses of a read quorum, whose union has every acknowledged write. */
class QuorumReadCall extends ReplicaCall {
    final Map<String, Response> responses = new LinkedHashMap<>();
    private final Request request;

    QuorumReadCall(Attempt attempt, Request.Builder request) {
        super(attempt);
        this.request = request.build();
    }

    /** A repeated read goes to the same replicas, whose caches then hold its blocks. */
    final CompletableFuture<Done> sendToQuorum(ByteString firstKey, int keyCount) {
        Tablet tablet = attempt.tablet();
        return tablet.isMoving()
                ? sendToAllReplicas()
                : sendWithHedging(tablet.getQuorumSize(), firstKey.hashCode(), keyCount);
    }

    @Override
    final Request createRequest() {
        return request;
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        responses.put(nodeId, reply.response());
        return reply.response().getComplete() || !attempt.tablet().getReplicas().contains(nodeId);
    }

    @Override
    boolean isSatisfied() {
        return attempt.tablet().isReadQuorum(responses.keySet(), answeredIds);
    }
}
