package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.placement.ZoneTolerance;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.cluster.proto.RecoverTablet;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.repair.ReplicaMerge;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operator actions, asynchronously. Each is called and completes on the scheduler that it is given. */
public final class AdminClient {
    private static final Logger LOG = LoggerFactory.getLogger(AdminClient.class);
    private static final Duration POLL_PERIOD = Duration.ofMillis(500);

    /** A tablet map, and the reports of its nodes. */
    public record ClusterSnapshot(TabletMap map, ClusterReports reports) {
        public List<Long> listTabletsWithoutQuorum() {
            return map.getTablets().stream()
                    .filter(tablet -> !reports.hasQuorum(tablet))
                    .map(Tablet::getId)
                    .sorted()
                    .toList();
        }
    }

    /** {@code tablet} is as it was before the recovery. */
    public record Recovery(Tablet tablet, String survivorId, ReplicaReport survivorReport, boolean lossless) {}

    private final ClusterConnection cluster;

    public AdminClient(ClusterConnection cluster) {
        this.cluster = cluster;
    }

    /** Asks every node directly, so it works without any quorum. */
    public CompletableFuture<ClusterSnapshot> collectNodeReports(Scheduler scheduler) {
        return cluster.awaitMapForAdmin(cluster.startDeadline(scheduler))
                .thenCompose(_ -> pingAllNodes(scheduler))
                .thenCompose(snapshot ->
                        snapshot.map().getEpoch() == cluster.getMap().getEpoch()
                                ? CompletableFuture.completedFuture(snapshot)
                                : pingAllNodes(scheduler));
    }

    private CompletableFuture<ClusterSnapshot> pingAllNodes(Scheduler scheduler) {
        TabletMap map = cluster.getMap();
        return ClusterReports.collectReports(
                        map.getNodes().stream().map(NodeRecord::getId).toList(),
                        nodeId -> cluster.ping(requireNonNull(map.findNode(nodeId)), true)
                                .thenApply(Reply::response))
                .thenApplyAsync(reports -> new ClusterSnapshot(map, reports), scheduler);
    }

    /**
     * Completes when the node has no tablets left. It waits through outages of the placement group, but fails if no node
     * supplies a first map. An accepted removal goes on if the caller stops waiting.
     */
    public CompletableFuture<Done> removeNode(Scheduler scheduler, String nodeId) {
        return removeNode(scheduler, nodeId, Set.of());
    }

    public CompletableFuture<Done> removeNode(Scheduler scheduler, String nodeId, Set<RemovalRisk> acceptedRisks) {
        return cluster.awaitMapForAdmin(cluster.startDeadline(scheduler))
                .thenCompose(_ -> requestRemoval(scheduler, nodeId, acceptedRisks))
                .thenCompose(isRemoved -> isRemoved
                        ? Done.asFuture()
                        : scheduler.sleep(POLL_PERIOD).thenCompose(_ -> removeNode(scheduler, nodeId, acceptedRisks)));
    }

    /** Returns whether the removal has completed. The request is idempotent. */
    private CompletableFuture<Boolean> requestRemoval(
            Scheduler scheduler, String nodeId, Set<RemovalRisk> acceptedRisks) {
        boolean acceptsDataLoss = acceptedRisks.contains(RemovalRisk.DATA_LOSS);

        boolean acceptsFewerZones = acceptedRisks.contains(RemovalRisk.FEWER_ZONES);
        Request.Builder request = Request.newBuilder();
        if (cluster.getMap().isEnabled(ClusterVersion.V4)) {
            request.setAcceptsFewerZones(acceptsFewerZones);
        } else if (!acceptsFewerZones) {
            // The request cannot carry the consent yet, so the placement group does not check the zones.
            new ZoneTolerance(cluster.getMap()).checkRemoval(nodeId);
        }
        return updateMap(scheduler, acceptsDataLoss ? request.setAbandonNode(nodeId) : request.setRemoveNode(nodeId))
                .thenApply(map -> requireNonNull(map.findNode(nodeId)).getState() == NodeState.REMOVED)
                .exceptionallyCompose(failure -> {
                    if (Futures.unwrap(failure) instanceof UnavailableException e) {
                        LOG.warn("retrying the removal of node {}: {}", nodeId, e.getMessage());
                        return CompletableFuture.completedFuture(false);
                    }
                    return CompletableFuture.failedFuture(failure);
                });
    }

    /** Raises the cluster version to the highest that any process supports, if all of them do. Returns the version. */
    public CompletableFuture<Integer> finalizeUpgrade(Scheduler scheduler) {
        return collectNodeReports(scheduler)
                .thenCompose(snapshot -> updateMap(
                        scheduler, Request.newBuilder().setRaiseClusterVersion(selectClusterVersion(snapshot))))
                .thenApply(TabletMap::getClusterVersion);
    }

    private int selectClusterVersion(ClusterSnapshot snapshot) {
        Map<String, Software> processes = new LinkedHashMap<>();
        for (NodeRecord node : snapshot.map().getNodes()) {
            if (!snapshot.reports().isReachable(node.getId())) {
                throw new IllegalArgumentException(
                        "node '" + node.getId() + "' is unreachable; start or remove it first");
            }
            processes.put(
                    "node " + node.getId(),
                    snapshot.reports().getNodeReport(node.getId()).getSoftware());
        }
        snapshot.reports()
                .listClients()
                .forEach(client -> processes.put("front end " + client.getName(), client.getSoftware()));
        processes.put("this command", cluster.self.getSoftware());
        int version = processes.values().stream()
                .mapToInt(Software::getMaxClusterVersion)
                .max()
                .orElseThrow();
        processes.values().removeIf(software -> software.getMaxClusterVersion() == version);
        if (!processes.isEmpty()) {
            throw new IllegalArgumentException(
                    "cluster version " + version + " is not supported by " + String.join(", ", processes.keySet()));
        }
        return version;
    }

    /** Makes the best reachable replica the only one. Refuses a tablet that still has a quorum. */
    public CompletableFuture<Recovery> recoverTablet(Scheduler scheduler, long tabletId) {
        return recoverTablet(scheduler, tabletId, new HashSet<>());
    }

    /**
     * Recovers one of several tablets, whose calls share {@code answeredNodeIds}. Each call adds the nodes that it reaches,
     * and abandons none of them without its report, so a node that pauses or restarts is not treated as lost.
     */
    public CompletableFuture<Recovery> recoverTablet(Scheduler scheduler, long tabletId, Set<String> answeredNodeIds) {
        return recoverWhenReported(cluster.startDeadline(scheduler), tabletId, answeredNodeIds);
    }

    private CompletableFuture<Recovery> recoverWhenReported(
            Deadline deadline, long tabletId, Set<String> answeredNodeIds) {
        Scheduler scheduler = deadline.getScheduler();
        return collectNodeReports(scheduler).thenCompose(snapshot -> {
            snapshot.map().getNodes().stream()
                    .map(NodeRecord::getId)
                    .filter(snapshot.reports()::isReachable)
                    .forEach(answeredNodeIds::add);
            Tablet tablet = snapshot.map().getTablet(tabletId);
            if (snapshot.reports().isQuorumUncertain(tablet) && !deadline.isExpired()) {
                return retryRecovery(deadline, tabletId, answeredNodeIds);
            }
            Recovery recovery = selectSurvivor(tablet, snapshot);
            return prepareRecovery(scheduler, snapshot, recovery, answeredNodeIds)
                    .thenCompose(error -> {
                        if (error.isEmpty()) {
                            return requestRecovery(scheduler, snapshot, recovery);
                        }
                        if (deadline.isExpired()) {
                            throw new UnavailableException(error.get());
                        }
                        return retryRecovery(deadline, tabletId, answeredNodeIds);
                    });
        });
    }

    private CompletableFuture<Recovery> retryRecovery(Deadline deadline, long tabletId, Set<String> answeredNodeIds) {
        return deadline.getScheduler()
                .sleep(POLL_PERIOD)
                .thenCompose(_ -> recoverWhenReported(deadline, tabletId, answeredNodeIds));
    }

    /** Merges the replicas of a content tablet. Returns an error message if the recovery must be tried again later. */
    private CompletableFuture<Optional<String>> prepareRecovery(
            Scheduler scheduler, ClusterSnapshot snapshot, Recovery recovery, Set<String> answeredNodeIds) {
        Tablet tablet = recovery.tablet();
        ClusterReports reports = snapshot.reports();
        Optional<String> error =
                reports.findUnknownReplicaError(tablet, recovery.survivorId(), answeredNodeIds::contains);
        if (error.isPresent()) {
            return CompletableFuture.completedFuture(error);
        }
        Tablet placement = snapshot.map().getTablet(TabletMap.PLACEMENT_GROUP_ID);
        if (tablet.getId() != placement.getId() && !reports.hasQuorum(placement)) {
            String message = "recover " + placement + " first, since it has no quorum either";
            if (reports.findLeaderId(placement).isEmpty()) {
                throw new IllegalArgumentException(message);
            }
            // A group that regrows from one voter reports no quorum until the second has received its promotion.
            return CompletableFuture.completedFuture(Optional.of(message));
        }
        List<String> sourceIds = tablet.getHostsExcept(recovery.survivorId()).stream()
                .filter(nodeId -> tablet.isContent() && reports.isReachable(nodeId))
                .toList();
        ReplicaMerge merge = new ReplicaMerge(cluster, scheduler, tablet, recovery.survivorId());
        return Batches.runSequentially(sourceIds, scheduler, merge::mergeFrom)
                .thenApply(_ -> Optional.<String>empty())
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof RpcException e
                        ? CompletableFuture.completedFuture(Optional.of(
                                ("cannot copy the cells of %s from %s to node %s (%s); repeat the command, or stop the"
                                                + " nodes whose cells may be lost")
                                        .formatted(tablet, sourceIds, recovery.survivorId(), e.getMessage())))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Recovery> requestRecovery(
            Scheduler scheduler, ClusterSnapshot snapshot, Recovery recovery) {
        long tabletId = recovery.tablet().getId();
        RecoverTablet.Builder request = RecoverTablet.newBuilder()
                .setTabletId(tabletId)
                .setSurvivorId(recovery.survivorId())
                .setLossless(recovery.lossless());
        return updateMap(
                        scheduler,
                        Request.newBuilder()
                                .setTabletEpoch(snapshot.map().getEpoch())
                                .setRecoverTablet(request))
                .thenCompose(_ -> awaitReplica(cluster.startDeadline(scheduler), tabletId))
                .thenApply(_ -> recovery);
    }

    private CompletableFuture<Done> awaitReplica(Deadline deadline, long tabletId) {
        Scheduler scheduler = deadline.getScheduler();
        return scheduler
                .sleep(deadline.getRetryDelay())
                .thenCompose(_ -> collectNodeReports(scheduler))
                .thenCompose(snapshot -> {
                    boolean serving =
                            snapshot.reports().countCaughtUp(snapshot.map().getTablet(tabletId)) > 0;
                    return serving || deadline.isExpired() ? Done.asFuture() : awaitReplica(deadline, tabletId);
                });
    }

    private static Recovery selectSurvivor(Tablet tablet, ClusterSnapshot snapshot) {
        ClusterReports reports = snapshot.reports();
        if (reports.hasQuorum(tablet)) {
            throw new IllegalArgumentException(tablet + " has a quorum and needs no recovery");
        }
        return reports.findBestReplicaId(tablet)
                .map(nodeId -> new Recovery(
                        tablet,
                        nodeId,
                        reports.getReplicaReport(tablet, nodeId),
                        reports.hasLostOneZoneDuringMove(tablet, snapshot.map())))
                .orElseThrow(() -> new UnavailableException("no replica of " + tablet + " is reachable"));
    }

    /** Splits metadata tablets until there are {@code tabletCount}. Fails if the next split does not end within the request timeout. */
    public CompletableFuture<Done> splitMetadata(Scheduler scheduler, int tabletCount) {
        return splitMetadata(cluster.startDeadline(scheduler), tabletCount, /* lastCount= */ 0);
    }

    private CompletableFuture<Done> splitMetadata(Deadline deadline, int tabletCount, int lastCount) {
        Scheduler scheduler = deadline.getScheduler();
        return updateMap(scheduler, Request.newBuilder().setSplitMetadata(tabletCount))
                .thenCompose(map -> {
                    int count = map.getMetadataGroupCount();
                    if (count >= tabletCount && map.findPendingChild().isEmpty()) {
                        return Done.asFuture();
                    }
                    if (count == lastCount && deadline.isExpired()) {
                        throw new UnavailableException(
                                "there are %d of %d metadata tablets, and the one to split is moving or has no quorum; repeat the command"
                                        .formatted(count, tabletCount));
                    }
                    Deadline next = count == lastCount ? deadline : cluster.startDeadline(scheduler);
                    return scheduler.sleep(POLL_PERIOD).thenCompose(_ -> splitMetadata(next, tabletCount, count));
                });
    }

    private CompletableFuture<TabletMap> updateMap(Scheduler scheduler, Request.Builder request) {
        Deadline deadline = cluster.startDeadline(scheduler);
        return cluster.awaitMapForAdmin(deadline)
                .thenCompose(_ ->
                        new LeaderCall(cluster, deadline, request.setTabletId(TabletMap.PLACEMENT_GROUP_ID)).start())
                .thenApply(response -> {
                    cluster.installMap(response.getMap());
                    return cluster.getMap();
                });
    }
}
