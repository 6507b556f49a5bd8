package dev.packtable.cluster.client;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import java.util.concurrent.CompletableFuture;

/** Sends a batch to every replica, and completes when a write quorum has made it durable. */
final class WriteCall extends ReplicaCall {
    private final Request request;

    private WriteCall(Attempt attempt, WriteCells.Builder write) {
        super(attempt);
        request = attempt.tablet()
                .newRequest()
                .setWriteCells(write.setBatchId(attempt.cluster().createId()))
                .build();
    }

    static CompletableFuture<Done> run(Attempt attempt, WriteCells.Builder write) {
        return new WriteCall(attempt, write).sendToAllReplicas();
    }

    @Override
    Request createRequest() {
        return request;
    }

    @Override
    boolean accept(String nodeId, Request request, Reply reply) {
        return true;
    }

    @Override
    boolean isSatisfied() {
        return attempt.tablet().isWriteQuorum(answeredIds);
    }
}
