package dev.packtable.cluster.content;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What a node knows about its replicas at one instant.
 *
 * @param registered whether the map names this node's current content store. Until it does, the map may be older than
 *     one that a former store had fenced, so the node accepts no write.
 * @param completeTabletIds the tablets for which this node counts toward a read quorum: it has kept every write that
 *     it acknowledged, or has caught up since it lost some
 * @param fence completes when the map, and every write accepted under an earlier one, is durable
 */
public record ReplicaView(
        String nodeId, TabletMap map, boolean registered, Set<Long> completeTabletIds, CompletableFuture<Done> fence) {
    /** Returns whether this node hosts the tablet at exactly {@code tabletEpoch}. */
    public boolean isCurrent(long tabletId, long tabletEpoch) {
        Tablet tablet = map.findTablet(tabletId);
        return registered
                && tablet != null
                && tablet.getEpoch() == tabletEpoch
                && tablet.getHosts().contains(nodeId);
    }

    void checkCurrent(long tabletId, long tabletEpoch) {
        if (!isCurrent(tabletId, tabletEpoch)) {
            throw RpcException.ofRefusal(
                    registered
                            ? "no replica of tablet " + tabletId + " at epoch " + tabletEpoch
                            : "the node has not joined the cluster yet");
        }
    }

    public boolean isComplete(long tabletId) {
        return registered && completeTabletIds.contains(tabletId);
    }

    public List<Tablet> getContentTablets() {
        return map.getHostedTablets(nodeId).stream().filter(Tablet::isContent).toList();
    }

    /** Returns whether this node's replica of {@code successor}, a tablet of a later map, starts out complete. */
    boolean isCompleteInSuccessor(Tablet successor) {
        TabletRecord record = successor.getRecord();
        if (record.getRecoveryEpoch() > map.getEpoch()) {
            return registered && successor.getReplicas().equals(List.of(nodeId));
        }
        // The node may have skipped maps in which it left the tablet and was added again.
        boolean hostedThroughout = record.getAddedEpochsOrDefault(nodeId, 0) <= map.getEpoch();
        return hostedThroughout
                && completeTabletIds.contains(
                        map.getContentTablet(successor.getStartKey()).getId());
    }
}
