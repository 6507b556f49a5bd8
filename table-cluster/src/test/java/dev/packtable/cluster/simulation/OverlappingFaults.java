package dev.packtable.cluster.simulation;

import dev.packtable.cluster.client.RemovalRisk;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.table.Cell;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Draws faults that last until a later step ends them, so that they overlap each other and the moves that they cause. Only
 * one node ever loses data, which keeps every schedule within the fault model.
 */
final class OverlappingFaults {
    private static final int MAX_NODE_COUNT = 6;
    private static final Duration MAX_ZONE_LOSS_DELAY = Duration.ofMillis(10);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final List<Cell> acknowledgedCells;
    private final SimulatedNode nodeWithBadDisk;
    private final List<Runnable> steps = List.of(
            this::replaceOutage,
            this::replaceOutage,
            this::replaceOutage,
            this::loseZoneDuringPromotion,
            this::addNode,
            this::toggleFullDisk,
            this::emptyBadDiskOrRemoveNode);

    OverlappingFaults(SimulatedCluster cluster, List<Cell> acknowledgedCells) {
        this.cluster = cluster;
        this.simulation = cluster.simulation;
        this.acknowledgedCells = acknowledgedCells;
        this.nodeWithBadDisk = simulation.pickRandom(cluster.nodes);
    }

    /** One step in three lasts until the stopped nodes have been replaced. */
    void runStep() {
        corruptCells();
        simulation.pickRandom(steps).run();
        Duration duration = Duration.ofMillis(simulation.random.nextInt(4000));
        simulation.runFor(
                simulation.random.nextInt(3) == 0
                        ? duration.plus(SimulatedNode.DEAD_NODE_TIMEOUT).plusSeconds(4)
                        : duration);
    }

    void endFaults() {
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        simulation.runFor(MAX_ZONE_LOSS_DELAY);
        cluster.nodes.forEach(node -> node.freeDiskBytes = SimulatedNode.DISK_BYTES);
        cluster.nodes.forEach(SimulatedNode::start);
    }

    private void corruptCells() {
        acknowledgedCells.stream()
                .filter(cell -> simulation.random.nextInt(4) == 0 && nodeWithBadDisk.hasCell(cell))
                .forEach(nodeWithBadDisk::corruptCell);
    }

    /** The nodes that return have missed writes, and cannot get them from the node that stops. */
    private void replaceOutage() {
        cluster.nodes.forEach(SimulatedNode::start);
        simulation.pickRandom(cluster.nodes).kill();
    }

    /** Takes effect when a leader next sends a promotion, which may be during a later step. */
    private void loseZoneDuringPromotion() {
        cluster.network.interceptor = (_, request) -> {
            request.getRaft().getEntriesList().stream()
                    .map(LogEntryRecord::getMembershipChange)
                    .filter(change -> change.getMembers().getVotersCount() > TabletMap.REPLICATION_FACTOR)
                    .findFirst()
                    .ifPresent(change -> scheduleZoneLoss(
                            cluster.getNode(change.getEndpoint().getNodeId())
                                    .record
                                    .getZone()));
            return Duration.ZERO;
        };
    }

    private void scheduleZoneLoss(String zone) {
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        simulation.schedule(
                simulation.random.nextLong(MAX_ZONE_LOSS_DELAY.toNanos()),
                () -> cluster.nodes.stream()
                        .filter(node -> node.record.getZone().equals(zone))
                        .forEach(SimulatedNode::kill));
    }

    private void addNode() {
        if (cluster.nodes.size() < MAX_NODE_COUNT) {
            cluster.addNodeInZoneOf(simulation.pickRandom(cluster.nodes));
        }
    }

    private void toggleFullDisk() {
        cluster.nodes.stream()
                .filter(node -> node.freeDiskBytes == 0)
                .findFirst()
                .ifPresentOrElse(
                        node -> node.freeDiskBytes = SimulatedNode.DISK_BYTES,
                        () -> simulation.pickRandom(cluster.nodes).freeDiskBytes = 0);
    }

    private void emptyBadDiskOrRemoveNode() {
        if (simulation.random.nextInt(4) == 0) {
            var _ = cluster.client.admin.removeNode(
                    cluster.client.process, simulation.pickRandom(cluster.nodes).id, Set.of(RemovalRisk.FEWER_ZONES));
        } else {
            nodeWithBadDisk.emptyDisk();
            nodeWithBadDisk.start();
        }
    }
}
