package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.ClientReport;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latest reports of the nodes that are reachable. */
public final class ClusterReports {
    /** Orders replicas by the acknowledged writes that they must hold. Raft logs compare as they do in an election. */
    private static final Comparator<ReplicaReport> COMPLETENESS_ORDER = Comparator.comparing(ClusterReports::isIntact)
            .thenComparingInt(ReplicaReport::getLastLogTerm)
            .thenComparingLong(ReplicaReport::getLastLogIndex);

    private record Key(String nodeId, long tabletId) {}

    private final Map<String, NodeReport> nodeReports;
    private final Map<Key, ReplicaReport> replicaReports = new HashMap<>();

    public ClusterReports(Map<String, NodeReport> nodeReports) {
        this.nodeReports = Map.copyOf(nodeReports);
        nodeReports.forEach((nodeId, report) -> report.getReplicasList()
                .forEach(replica -> replicaReports.put(new Key(nodeId, replica.getTabletId()), replica)));
    }

    /** Requests the report of each of {@code nodeIds} through {@code pinger}. */
    public static CompletableFuture<ClusterReports> collectReports(
            List<String> nodeIds, Function<String, CompletableFuture<Response>> pinger) {
        Map<String, NodeReport> reports = new ConcurrentHashMap<>();
        CompletableFuture<?>[] pings = nodeIds.stream()
                .map(nodeId -> pinger.apply(nodeId).thenAccept(response -> {
                    if (response.getStatus() == Status.OK) {
                        reports.put(nodeId, response.getPong().getReport());
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(pings).thenApply(_ -> new ClusterReports(reports));
    }

    public boolean isReachable(String nodeId) {
        return nodeReports.containsKey(nodeId);
    }

    /** Returns an empty report for a node that is not reachable. */
    public NodeReport getNodeReport(String nodeId) {
        return nodeReports.getOrDefault(nodeId, NodeReport.getDefaultInstance());
    }

    /** Returns the latest record of each front end that some node has heard from lately, in the order of their names. */
    public List<ClientRecord> listClients() {
        Map<String, ClientRecord> clients = new TreeMap<>();
        nodeReports.values().stream()
                .flatMap(report -> report.getClientsList().stream())
                .sorted(Comparator.comparingLong(ClientReport::getMillisSincePing))
                .forEach(report -> clients.putIfAbsent(report.getClient().getName(), report.getClient()));
        return List.copyOf(clients.values());
    }

    /** Returns the names of the front ends that cannot reach {@code nodeId}, although it is reachable from here. */
    public List<String> listClientsCutOffFrom(String nodeId) {
        return listClients().stream()
                .filter(client -> isReachable(nodeId)
                        && client.getUnreachableNodeIdsList().contains(nodeId))
                .map(ClientRecord::getName)
                .toList();
    }

    /** Returns an empty report unless the node has reported on this epoch of the tablet. */
    public ReplicaReport getReplicaReport(Tablet tablet, String nodeId) {
        ReplicaReport report = replicaReports.get(new Key(nodeId, tablet.getId()));
        return report != null && report.getTabletEpoch() == tablet.getEpoch()
                ? report
                : ReplicaReport.getDefaultInstance();
    }

    public Stream<ReplicaReport> streamReplicaReports(Tablet tablet) {
        return tablet.getReplicas().stream().map(nodeId -> getReplicaReport(tablet, nodeId));
    }

    public int countCaughtUp(Tablet tablet) {
        return (int) streamReplicaReports(tablet)
                .filter(report -> report.getCaughtUp() && !report.getHalted())
                .count();
    }

    /** Returns whether a replica has kept what it acknowledged. */
    public static boolean isIntact(ReplicaReport report) {
        return report.getCaughtUp() || report.getVoting();
    }

    /** The report of a node that is unreachable, is not admitted or has another epoch looks like an empty replica's. */
    private boolean isUnknown(Tablet tablet, String nodeId) {
        return getReplicaReport(tablet, nodeId).getTabletEpoch() != tablet.getEpoch()
                || !getNodeReport(nodeId).getAdmitted();
    }

    /** Returns whether {@link #hasQuorum} is true, but has assumed that some replica is intact. */
    public boolean isQuorumUncertain(Tablet tablet) {
        return hasQuorum(tablet)
                && tablet.getHosts().stream().anyMatch(nodeId -> isReachable(nodeId) && isUnknown(tablet, nodeId));
    }

    /**
     * Returns an error message if a recovery from {@code survivorId} would discard a replica whose state is unknown, on a
     * node for which {@code hasAnswered} is true.
     */
    public Optional<String> findUnknownReplicaError(Tablet tablet, String survivorId, Predicate<String> hasAnswered) {
        return tablet.getHostsExcept(survivorId).stream()
                .filter(nodeId -> hasAnswered.test(nodeId) && isUnknown(tablet, nodeId))
                .findFirst()
                .map(nodeId -> "node %s may have more of %s than node %s, but ".formatted(nodeId, tablet, survivorId)
                        + (isReachable(nodeId)
                                ? "is starting or has another tablet map; let it reach its peers, or stop the nodes"
                                        + " that lost their data, and repeat the command"
                                : "has stopped answering; unless its data is lost, wait until it answers before you"
                                        + " repeat the command"));
    }

    /** A halted group has none. A node that is starting, or has not seen the latest map, is assumed to be intact. */
    public boolean hasQuorum(Tablet tablet) {
        List<String> intactIds = new ArrayList<>();
        boolean hasUnknownReplica = false;
        for (String nodeId : tablet.getHosts()) {
            ReplicaReport report = getReplicaReport(tablet, nodeId);
            if (report.getHalted()) {
                return false;
            }
            boolean unknown = isUnknown(tablet, nodeId);
            if (isReachable(nodeId) && (isIntact(report) || unknown)) {
                intactIds.add(nodeId);
                hasUnknownReplica |= unknown;
            }
        }
        List<String> voterIds = listEffectiveVoterIds(tablet);
        return Tablet.isMajority(intactIds, voterIds)
                || ((voterIds.isEmpty() || hasUnknownReplica) && tablet.isReadQuorum(tablet.getHosts(), intactIds));
    }

    /** Returns the voters in the most complete log of a Raft group, which differ from its replicas during a move. */
    private List<String> listEffectiveVoterIds(Tablet tablet) {
        return findBestReplicaId(tablet)
                .<List<String>>map(nodeId -> getReplicaReport(tablet, nodeId).getEffectiveVoterIdsList())
                .orElse(List.of());
    }

    /** Orders the tablet's replicas for a recovery. The terms of two diverged histories say nothing about their writes. */
    public Comparator<ReplicaReport> getCompletenessOrder(Tablet tablet) {
        List<ReplicaReport> reports = tablet.getHosts().stream()
                .map(nodeId -> getReplicaReport(tablet, nodeId))
                .filter(ClusterReports::isIntact)
                .toList();
        return reports.stream().anyMatch(ReplicaReport::getDiverged)
                ? Comparator.comparing(ClusterReports::isIntact)
                        .thenComparingLong(ReplicaReport::getLastWriteVersion)
                        .thenComparing(COMPLETENESS_ORDER)
                : COMPLETENESS_ORDER;
    }

    /** Returns the reachable replica from which a recovery loses the least. */
    public Optional<String> findBestReplicaId(Tablet tablet) {
        return tablet.getHosts().stream()
                .filter(this::isReachable)
                .max(Comparator.comparing(
                        nodeId -> getReplicaReport(tablet, nodeId),
                        getCompletenessOrder(tablet).thenComparingLong(ReplicaReport::getStoredBytes)));
    }

    /**
     * Returns whether a Raft group has four voters and has lost only the two of one zone, and no entry can have
     * committed in that zone alone. The best replica then holds every acknowledged write.
     */
    public boolean hasLostOneZoneDuringMove(Tablet group, TabletMap map) {
        List<String> voterIds = listEffectiveVoterIds(group);
        Map<Boolean, List<String>> zonesByIntact = map.getNodes().stream()
                .filter(node -> voterIds.contains(node.getId()))
                .collect(Collectors.partitioningBy(
                        node -> isIntact(getReplicaReport(group, node.getId())),
                        Collectors.mapping(NodeRecord::getZone, Collectors.toList())));
        List<String> intactZones = zonesByIntact.getOrDefault(true, List.of());
        List<String> lostZones = zonesByIntact.getOrDefault(false, List.of());
        return intactZones.size() == 2
                && lostZones.size() == 2
                && lostZones.getFirst().equals(lostZones.getLast())
                && !intactZones.contains(lostZones.getFirst())
                && voterIds.stream()
                        .filter(nodeId -> isIntact(getReplicaReport(group, nodeId)))
                        .allMatch(nodeId -> isVoterThroughoutMove(group, nodeId));
    }

    /** If a survivor joins or leaves in the move, the lost voters are a quorum before its promotion or after its removal. */
    private boolean isVoterThroughoutMove(Tablet group, String nodeId) {
        ReplicaReport best = getReplicaReport(group, findBestReplicaId(group).orElseThrow());
        return best.getVoterIdsList().contains(nodeId)
                && group.getReplicas().contains(nodeId)
                && group.getTargetReplicas().contains(nodeId);
    }

    int countVoting(Tablet tablet) {
        return (int)
                streamReplicaReports(tablet).filter(ReplicaReport::getVoting).count();
    }

    /** Returns whether the tablet is not moving and all its replicas are caught up, as far as their disks allow. */
    boolean isConverged(Tablet tablet) {
        return !tablet.isMoving()
                && tablet.getReplicas().stream().allMatch(nodeId -> {
                    ReplicaReport report = getReplicaReport(tablet, nodeId);
                    return (tablet.isContent() && getNodeReport(nodeId).getDiskFull())
                            ? report.getVoting()
                            : (report.getCaughtUp() && !report.getHalted());
                });
    }

    /** Returns the median of the replicas' estimates, since one replica may be incomplete or count its garbage. */
    public long getStoredBytes(Tablet tablet) {
        long[] estimates = streamReplicaReports(tablet)
                .filter(ReplicaReport::hasStoredBytes)
                .mapToLong(ReplicaReport::getStoredBytes)
                .sorted()
                .toArray();
        return estimates.length == 0 ? 0 : estimates[estimates.length / 2];
    }

    long getKeysPerSecond(Tablet tablet) {
        return getHighestRate(tablet, ReplicaReport::getKeysPerSecond);
    }

    long getPeakKeysPerSecond(Tablet tablet) {
        return getHighestRate(tablet, ReplicaReport::getPeakKeysPerSecond);
    }

    /** Returns the highest rate among the replicas, since a new one has measured little. */
    private long getHighestRate(Tablet tablet, ToLongFunction<ReplicaReport> rateReader) {
        return streamReplicaReports(tablet).mapToLong(rateReader).max().orElse(0);
    }

    public Optional<String> findLeaderId(Tablet tablet) {
        return tablet.getHosts().stream()
                .filter(nodeId -> getReplicaReport(tablet, nodeId).getLeader())
                .findFirst();
    }
}
