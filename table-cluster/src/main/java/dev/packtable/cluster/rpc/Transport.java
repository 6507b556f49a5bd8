package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests to storage nodes. Thread-safe. A request is delivered at most once. */
public interface Transport {
    /** The future completes on any thread and never fails: a timeout or a lost connection is a reply's status. */
    CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout);

    /** Sends a request that has no response. */
    void send(NodeRecord node, Request request);
}
