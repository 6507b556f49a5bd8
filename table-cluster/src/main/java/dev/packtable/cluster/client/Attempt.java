package dev.packtable.cluster.client;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One try of an operation on one epoch of a content tablet. Replies count toward a quorum only within an attempt. */
record Attempt(ClusterConnection cluster, Tablet tablet, Deadline deadline) {
    Scheduler getScheduler() {
        return deadline.getScheduler();
    }

    boolean isTabletCurrent() {
        return cluster.getMap().getTablet(tablet.getId()).getEpoch() == tablet.getEpoch();
    }

    CompletableFuture<Reply> call(String nodeId, Request request) {
        return cluster.call(nodeId, request, deadline.getCallTimeout());
    }

    /** Rewrites {@code cells} on one replica. */
    CompletableFuture<Reply> repairReplica(String nodeId, List<ContentCell> cells) {
        int cellCount = cells.size();
        return call(
                        nodeId,
                        tablet.newRequest()
                                .setWriteCells(WriteCells.newBuilder().addAllCells(cells))
                                .build())
                .thenApply(reply -> {
                    if (reply.isOk()) {
                        cluster.readRepairs.increment(cellCount);
                    }
                    return reply;
                });
    }

    /** A reader does not wait for its repairs. If one fails, anti-entropy or the scrubber makes it later. */
    void repairInBackground(String nodeId, List<ContentCell> cells) {
        for (List<ContentCell> batch : Batches.split(cells, Integer.MAX_VALUE, ContentCell::getSerializedSize)) {
            Futures.onSuccess(repairReplica(nodeId, batch), _ -> {});
        }
    }
}
