package dev.packtable.cluster.node;

import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.Ping;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One request to recover a tablet, on the placement leader or, for the placement group, on the survivor. The node checks
 * the tablet's replicas itself, since the operator's machine may be the only one that cannot reach them. The
 * request's epoch is that of the command's tablet map.
 */
final class TabletRecovery {
    private final Node node;
    private final Request request;
    private final long tabletId;
    private final String survivorId;

    TabletRecovery(Node node, Request request) {
        this.node = node;
        this.request = request;
        this.tabletId = request.getRecoverTablet().getTabletId();
        this.survivorId = request.getRecoverTablet().getSurvivorId();
    }

    CompletableFuture<Done> recoverTablet() {
        boolean isPlacementGroup = tabletId == TabletMap.PLACEMENT_GROUP_ID;
        if (isPlacementGroup ? !survivorId.equals(node.context.getNodeId()) : !node.controller.isLeader()) {
            throw RpcException.ofRefusal(isPlacementGroup ? "not the surviving replica" : "not the leader");
        }
        TabletMap map = node.getNewestMap();
        // A recovered placement group would undo the moves of the newer map, and their destinations would delete cells.
        if (map.getEpoch() < request.getTabletEpoch()) {
            throw RpcException.ofRefusal("the node has an older tablet map than the operator's command");
        }
        Tablet tablet = map.getTablet(tabletId);
        Request ping = Request.newBuilder()
                .setPing(Ping.newBuilder().setMapEpoch(map.getEpoch()).setIncludeReport(true))
                .build();
        return ClusterReports.collectReports(
                        tablet.getHosts(),
                        nodeId -> node.peers
                                .call(nodeId, ping, PeerMonitor.PING_TIMEOUT)
                                .thenApply(Reply::response))
                .thenCompose(reports -> checkNoLeader(tablet, reports).thenApply(_ -> reports))
                .thenComposeAsync(reports -> commitIfNeeded(tablet, reports), node.context.scheduler());
    }

    /**
     * A group may have a quorum that this node cannot reach. The caller retries a refusal, since a replica follows a lost
     * leader until its heartbeat timeout. A leader must prove itself with a read: a learner's heartbeats keep it in its role.
     */
    private CompletableFuture<Done> checkNoLeader(Tablet tablet, ClusterReports reports) {
        List<ReplicaReport> replicas = tablet.getHosts().stream()
                .map(nodeId -> reports.getReplicaReport(tablet, nodeId))
                .toList();
        if (tablet.isContent() || reports.hasQuorum(tablet) || replicas.stream().anyMatch(ReplicaReport::getHalted)) {
            return Done.asFuture();
        }
        Request read = tablet.newRequest()
                .setMetadataRead(MetadataRead.getDefaultInstance())
                .build();
        return reports.findLeaderId(tablet)
                .map(leaderId -> node.peers
                        .call(leaderId, read, PeerMonitor.PING_TIMEOUT)
                        .thenApply(Reply::isOk))
                .orElseGet(() ->
                        CompletableFuture.completedFuture(replicas.stream().anyMatch(ReplicaReport::getCaughtUp)))
                .thenApply(hasLeader -> {
                    if (hasLeader) {
                        throw RpcException.ofRefusal(tablet + " still has a leader, so it may have a quorum");
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<Done> commitIfNeeded(Tablet tablet, ClusterReports reports) {
        if (isRepeatedRequest()) {
            return Done.asFuture();
        }
        checkUnchanged(tablet, node.getNewestMap());
        checkReplicas(tablet, reports);
        if (tabletId == TabletMap.PLACEMENT_GROUP_ID) {
            node.recoverPlacementGroup(request.getClusterId());
            return Done.asFuture();
        }
        return node.controller.updateMap(editor -> {
            checkUnchanged(tablet, editor.getBase());
            editor.recoverTablet(
                    tabletId, survivorId, request.getRecoverTablet().getLossless());
        });
    }

    private boolean isRepeatedRequest() {
        Tablet tablet = node.getNewestMap().getTablet(tabletId);
        return tablet.getRecord().getRecoveryEpoch() > request.getTabletEpoch()
                && tablet.getReplicas().contains(survivorId);
    }

    private static void checkUnchanged(Tablet tablet, TabletMap map) {
        if (map.getTablet(tablet.getId()).getEpoch() != tablet.getEpoch()) {
            throw RpcException.ofRefusal(tablet + " changed while its replicas were checked");
        }
    }

    private void checkReplicas(Tablet tablet, ClusterReports reports) {
        if (reports.isQuorumUncertain(tablet)) {
            throw RpcException.ofRefusal(tablet + " may have a quorum: a node is starting or has another tablet map");
        }
        if (reports.hasQuorum(tablet)) {
            throw new IllegalArgumentException("%s has a quorum and needs no recovery: node %s reaches %s"
                    .formatted(
                            tablet,
                            node.context.getNodeId(),
                            tablet.getHosts().stream()
                                    .filter(reports::isReachable)
                                    .toList()));
        }
        ReplicaReport survivor = reports.getReplicaReport(tablet, survivorId);
        for (String nodeId : tablet.getHosts()) {
            long ancestorId = reports.getReplicaReport(tablet, nodeId).getAncestorTabletId();
            if (ancestorId != 0 && survivor.getLastLogIndex() == 0) {
                throw new IllegalArgumentException(
                        "node %s has the cells of %s in tablet %d, which has not finished its split; recover that tablet first, unless it has a quorum"
                                .formatted(nodeId, tablet, ancestorId));
            }
            if (reports.getCompletenessOrder(tablet).compare(reports.getReplicaReport(tablet, nodeId), survivor) > 0) {
                throw new IllegalArgumentException(
                        "node %s has more of %s than node %s; repeat the command on a machine that reaches both"
                                .formatted(nodeId, tablet, survivorId));
            }
        }
        reports.findUnknownReplicaError(tablet, survivorId, reports::isReachable)
                .ifPresent(error -> {
                    throw RpcException.ofRefusal(error);
                });
    }
}
