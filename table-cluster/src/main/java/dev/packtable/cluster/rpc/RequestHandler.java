package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.Request;
import java.util.concurrent.CompletableFuture;

/** The receiving side of a {@link Transport}. */
public interface RequestHandler {
    /**
     * Called on the node's scheduler for {@link TrafficClass#CONTROL} requests, and on any thread for others. The future never
     * fails.
     */
    CompletableFuture<Reply> handle(Request request);
}
