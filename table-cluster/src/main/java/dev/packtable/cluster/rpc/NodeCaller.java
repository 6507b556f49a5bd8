package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A {@link Transport} that finds a node's address in the tablet map. */
public interface NodeCaller {
    CompletableFuture<Reply> call(String nodeId, Request request, Duration timeout);
}
