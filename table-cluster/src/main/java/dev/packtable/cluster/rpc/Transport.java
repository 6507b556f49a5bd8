package dev.packtable.cluster.rpc;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Sends requests to storage nodes. Thread-safe. A request is delivered at most once. */
public interface Transport {
    /** The future completes on any thread and never fails: a timeout or a lost connection is a reply's status. */
    CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout);

    /**
     * Like {@link #call} for a read of cells, as {@link TrafficClass#BULK}. Each attachment of the reply is at the start of
     * an array from {@code allocator}, which is given the attachment's size. A transport without sockets copies it there.
     */
    default CompletableFuture<Reply> callBulk(
            NodeRecord node, Request request, Duration timeout, IntFunction<byte[]> allocator) {
        return call(node, request, timeout).thenApply(reply -> reply.copyAttachments(allocator));
    }

    /** Sends a request that has no response. */
    void send(NodeRecord node, Request request);
}
