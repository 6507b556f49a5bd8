package dev.packtable.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.cluster.proto.ReplicaReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one epoch's moves: it ends those that are done, replaces lost replicas, and evens out zones and load. */
final class MovePlanner {
    /** A node copies one content tablet at a time, so this mainly bounds how many use joint quorums meanwhile. */
    private static final int MAX_INCOMING_MOVES_PER_TABLE = 8;
    /** The load of an empty tablet, so that tablet counts even out too. */
    private static final long BASE_LOAD_BYTES = 16 << 20;

    /** Sizes are estimates and tablets grow, and a move that fills its destination is cancelled. */
    private static final double REQUIRED_SPACE_RATIO = 1.25;

    private final MapEditor editor;
    private final TabletMap map;
    private final ClusterReports reports;
    private final HotTablets hotTablets;
    private final List<NodeRecord> usableNodes;
    private final Map<String, Long> lowestLoads = new HashMap<>();
    private final NodeLoads loads = new NodeLoads();
    private final NodeLoads incomingMoveCounts = new NodeLoads();
    private final Map<String, Long> incomingBytes = new HashMap<>();

    MovePlanner(MapEditor editor, ClusterReports reports, HotTablets hotTablets) {
        this.editor = editor;
        this.hotTablets = hotTablets;
        this.map = editor.getBase();
        this.reports = reports;
        this.usableNodes = map.getNodes().stream()
                .filter(node -> isActive(node.getId())
                        && reports.isReachable(node.getId())
                        && !reports.getNodeReport(node.getId()).getDiskFull())
                .toList();
        for (Tablet tablet : map.getTablets()) {
            long load = getLoad(tablet);
            tablet.getTargetReplicas().forEach(nodeId -> loads.add(tablet.getTableName(), nodeId, load));
            tablet.findDestination().ifPresent(nodeId -> recordIncomingMove(tablet, nodeId));
        }
    }

    private void recordIncomingMove(Tablet tablet, String destinationId) {
        incomingMoveCounts.add(tablet.getTableName(), destinationId, 1);
        incomingBytes.merge(destinationId, getContentBytes(tablet), Long::sum);
    }

    private long getContentBytes(Tablet tablet) {
        return tablet.isContent() ? reports.getStoredBytes(tablet) : 0;
    }

    private List<NodeRecord> listNodesWithSpace(Tablet tablet) {
        long tabletBytes = getContentBytes(tablet);
        return usableNodes.stream()
                .filter(node -> tabletBytes == 0 || hasSpace(node.getId(), tabletBytes))
                .toList();
    }

    private boolean hasSpace(String nodeId, long tabletBytes) {
        NodeReport report = reports.getNodeReport(nodeId);
        long requiredBytes =
                (long) (REQUIRED_SPACE_RATIO * (double) (tabletBytes + incomingBytes.getOrDefault(nodeId, 0L)));
        return report.getUsableDiskBytes() >= requiredBytes;
    }

    private long getLoad(Tablet tablet) {
        return BASE_LOAD_BYTES + getContentBytes(tablet);
    }

    private NodeRecord getNode(String nodeId) {
        return requireNonNull(map.findNode(nodeId));
    }

    private boolean isActive(String nodeId) {
        return getNode(nodeId).getState() == NodeState.ACTIVE;
    }

    void endMoves() {
        for (Tablet tablet : map.getTablets()) {
            if (tablet.isMoving() && isMoveComplete(tablet)) {
                editor.finishMove(tablet);
            } else {
                tablet.findDestination().ifPresent(destinationId -> unblockMove(tablet, destinationId));
            }
        }
    }

    private void unblockMove(Tablet tablet, String destinationId) {
        boolean isDestinationFull =
                tablet.isContent() && reports.getNodeReport(destinationId).getDiskFull();
        if (isDestinationFull || (!isActive(destinationId) && canCancelMove(tablet, destinationId))) {
            if (isSourceInactiveLearner(tablet)) {
                editor.finishMove(tablet);
            } else {
                editor.cancelMove(tablet);
            }
        } else if (!tablet.isContent() && getVoterIds(tablet).contains(destinationId)) {
            skipDeadLearner(tablet);
        }
    }

    /** A move back to such a source would be cancelled in turn, forever. The next move replaces the destination. */
    private boolean isSourceInactiveLearner(Tablet tablet) {
        List<String> targets = tablet.getTargetReplicas();
        return !tablet.isContent()
                && targets.containsAll(getVoterIds(tablet))
                && tablet.getReplicas().stream().anyMatch(nodeId -> !targets.contains(nodeId) && !isActive(nodeId));
    }

    /** A replica that lost its log and died before its promotion would make the move wait for that promotion forever. */
    private void skipDeadLearner(Tablet group) {
        Set<String> voterIds = getVoterIds(group);
        group.getTargetReplicas().stream()
                .filter(nodeId -> !voterIds.contains(nodeId) && !isActive(nodeId) && !reports.isReachable(nodeId))
                .findFirst()
                .ifPresent(learnerId -> {
                    if (group.getTargetReplicas().containsAll(voterIds)) {
                        editor.finishMove(group);
                    } else {
                        editor.changeMoveSource(group, learnerId);
                    }
                });
    }

    private boolean isMoveComplete(Tablet tablet) {
        return tablet.isContent()
                ? reports.getReplicaReport(tablet, tablet.findDestination().orElseThrow())
                        .getCaughtUp()
                : getVoterIds(tablet).equals(Set.copyOf(tablet.getTargetReplicas()));
    }

    /** A group whose destination already votes finishes its move without that node. */
    private boolean canCancelMove(Tablet tablet, String destinationId) {
        return tablet.isContent()
                || (reports.findLeaderId(tablet).isPresent()
                        && !getVoterIds(tablet).contains(destinationId));
    }

    private Set<String> getVoterIds(Tablet group) {
        return reports.findLeaderId(group)
                .map(leaderId ->
                        Set.copyOf(reports.getReplicaReport(group, leaderId).getVoterIdsList()))
                .orElse(Set.of());
    }

    void restoreReplicas() {
        for (Tablet tablet : map.getTablets()) {
            String sourceId = tablet.getReplicas().stream()
                    .filter(nodeId -> !isActive(nodeId))
                    .min(Comparator.comparing(reports::isReachable))
                    .orElse(null);
            boolean needsReplica = sourceId != null || tablet.getReplicas().size() < TabletMap.REPLICATION_FACTOR;
            if (needsReplica
                    && !tablet.isMoving()
                    && !isInSplit(tablet)
                    && reports.countVoting(tablet) >= tablet.getCatchUpSourceCount()) {
                loads.selectNode(tablet, getPeers(tablet, sourceId), listNodesWithSpace(tablet))
                        .ifPresent(destination -> startMove(tablet, sourceId, destination.getId()));
            }
        }
    }

    /** The parent's voters become the child's, so both keep their replicas until the child has a leader. */
    private boolean isInSplit(Tablet tablet) {
        return tablet.isSplitPending() || map.isSplitting(tablet.getId());
    }

    /** Moves replicas of hot tablets within their zones, away from nodes that have other hot tablets. */
    void spreadHotTablets() {
        if (hotTablets.getTablets().isEmpty() || hasUnreportedTablet()) {
            return;
        }
        for (Tablet tablet : hotTablets.getTablets()) {
            if (!editor.isChanged(tablet) && reports.isConverged(tablet)) {
                var _ = tablet.getReplicas().stream()
                        .sorted(Comparator.comparingLong(nodeId -> -hotTablets.getNodeRate(nodeId)))
                        .anyMatch(sourceId -> tryMoveHotReplica(tablet, sourceId));
            }
        }
    }

    private boolean tryMoveHotReplica(Tablet tablet, String sourceId) {
        Optional<String> destinationId = listNodesWithSpace(tablet).stream()
                .filter(node -> node.getZone().equals(getNode(sourceId).getZone()))
                .map(NodeRecord::getId)
                .filter(nodeId -> !tablet.getHosts().contains(nodeId))
                .min(Comparator.comparingLong(hotTablets::getNodeRate)
                        .thenComparingLong(nodeId -> loads.get(tablet.getTableName(), nodeId)))
                .filter(nodeId -> hotTablets.reducesImbalance(tablet, sourceId, nodeId));
        destinationId.ifPresent(nodeId -> {
            startMove(tablet, sourceId, nodeId);
            hotTablets.recordMove(tablet, sourceId, nodeId);
        });
        return destinationId.isPresent();
    }

    /** A tablet that has just changed has no report yet, and would look empty and idle. */
    private boolean hasUnreportedTablet() {
        return map.getTablets().stream()
                .anyMatch(tablet -> reports.streamReplicaReports(tablet).noneMatch(ReplicaReport::hasStoredBytes));
    }

    void balanceLoad() {
        if (hasUnreportedTablet()) {
            return;
        }
        map.getTablets().stream()
                .filter(tablet -> !editor.isChanged(tablet) && !isInSplit(tablet) && reports.isConverged(tablet))
                .map(tablet -> Map.entry(tablet, -getLoad(tablet)))
                .sorted(Map.Entry.comparingByValue())
                .forEach(largestFirst -> improvePlacement(largestFirst.getKey()));
    }

    private void improvePlacement(Tablet tablet) {
        String table = tablet.getTableName();
        List<String> sourceIds = tablet.getReplicas().stream()
                .sorted(Comparator.comparingLong(nodeId -> -loads.get(table, nodeId)))
                .toList();
        for (String sourceId : sourceIds) {
            List<NodeRecord> peers = getPeers(tablet, sourceId);
            // Selecting a node costs a pass over all of them, which a balanced cluster should not pay for each replica.
            if (NodeLoads.countInZone(peers, getNode(sourceId).getZone()) == 0
                    && !reducesImbalance(tablet, sourceId, getLowestLoad(table))) {
                continue;
            }
            Optional<NodeRecord> destination = loads.selectNode(tablet, peers, listNodesWithSpace(tablet));
            if (destination.isPresent() && isImprovement(tablet, peers, getNode(sourceId), destination.get())) {
                startMove(tablet, sourceId, destination.get().getId());
                return;
            }
        }
    }

    private long getLowestLoad(String table) {
        return lowestLoads.computeIfAbsent(
                table,
                _ -> usableNodes.stream()
                        .mapToLong(node -> loads.get(table, node.getId()))
                        .min()
                        .orElse(0));
    }

    /** Sizes are estimates, so a move must gain a clear margin, or tablets would move back and forth. */
    private boolean reducesImbalance(Tablet tablet, String sourceId, long destinationLoad) {
        long sourceLoad = loads.get(tablet.getTableName(), sourceId);
        return sourceLoad - destinationLoad > Math.max(getLoad(tablet) * 3 / 2, sourceLoad / 5);
    }

    private boolean isImprovement(Tablet tablet, List<NodeRecord> peers, NodeRecord source, NodeRecord destination) {
        int zoneGain =
                NodeLoads.countInZone(peers, source.getZone()) - NodeLoads.countInZone(peers, destination.getZone());
        return zoneGain > 0
                || (zoneGain == 0
                        && !hotTablets.isHot(tablet)
                        && reducesImbalance(
                                tablet, source.getId(), loads.get(tablet.getTableName(), destination.getId())));
    }

    private List<NodeRecord> getPeers(Tablet tablet, @Nullable String sourceId) {
        return tablet.getReplicas().stream()
                .filter(nodeId -> !nodeId.equals(sourceId))
                .map(this::getNode)
                .toList();
    }

    /** Does nothing if the destination is busy. The move then waits, since any other node would be a worse choice. */
    private void startMove(Tablet tablet, @Nullable String sourceId, String destinationId) {
        String table = tablet.getTableName();
        if (incomingMoveCounts.get(table, destinationId) >= MAX_INCOMING_MOVES_PER_TABLE) {
            return;
        }
        editor.startMove(tablet, sourceId, destinationId);
        recordIncomingMove(tablet, destinationId);
        loads.add(table, destinationId, getLoad(tablet));
        if (sourceId != null) {
            loads.add(table, sourceId, -getLoad(tablet));
        }
    }
}
