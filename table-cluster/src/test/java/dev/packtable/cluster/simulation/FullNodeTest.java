package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose free space is below the minimum. */
class FullNodeTest {
    private static final long MIN_FREE_BYTES_FOR_BACKLOG = SimulatedNode.MIN_FREE_DISK_BYTES * 3 / 4;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode node = cluster.nodes.getFirst();

    @Test
    void restartedNodeIsNotReadyUntilItHasSpaceForMissedWrites() {
        node.kill();
        List<Cell> missed = client.writeNewCells(10);
        node.freeDiskBytes = MIN_FREE_BYTES_FOR_BACKLOG - 1;
        node.start();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(node.getReport().getReady()).isFalse();
        assertThat(node.getReport().getReplicasList().getLast().getCaughtUp()).isFalse();

        List<Cell> recent = client.writeNewCells(10);
        node.freeDiskBytes = 1 << 30;
        simulation.runUntil("the node has caught up", node::isCaughtUp);

        assertThat(Stream.concat(missed.stream(), recent.stream())).allMatch(node::hasCell);
    }

    @Test
    void restartedNodeUsesReservedSpaceOnlyUntilItIsReady() {
        node.kill();
        List<Cell> missed = client.writeNewCells(10);
        node.freeDiskBytes = MIN_FREE_BYTES_FOR_BACKLOG;
        node.start();
        simulation.runUntil("the node is ready", () -> node.getReport().getReady());
        assertThat(missed).allMatch(node::hasCell);

        List<Cell> recent = client.writeNewCells(10);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(recent).noneMatch(node::hasCell);
    }

    @Test
    void restartedNodeWaitsForWritesThatABriefLackOfSpaceDeferred() {
        List<Cell> deleted = client.writeNewCells(20);
        cluster.assertFullyReplicated(deleted);
        node.kill();
        List<Cell> missed = client.writeNewCells(10);
        client.deleteCells(TestCells.getKeys(deleted));
        cluster.nodes.getLast().kill();
        cluster.network.interceptor = (_, request) -> {
            if (request.getPullHints().getRequestedSequencesCount() > 0
                    && deleted.stream().allMatch(node::hasCell)) {
                node.freeDiskBytes = 0;
            }
            return Duration.ZERO;
        };
        node.start();
        simulation.runUntil("a delete is applied", () -> !deleted.stream().allMatch(node::hasCell));
        node.freeDiskBytes = SimulatedNode.DISK_BYTES;

        simulation.runUntil("the node is ready", () -> node.getReport().getReady());
        assertThat(missed).allMatch(node::hasCell);
    }

    @Test
    void halfOfTheMinimumIsReservedForWritesThatFreeSpace() {
        List<Cell> cells = TestCells.createCells(simulation.random, 1, 8);
        cluster.nodes.forEach(each -> each.freeDiskBytes = SimulatedNode.MIN_FREE_DISK_BYTES / 2);

        assertThatThrownBy(() -> client.writeNewCells(1)).hasMessageContaining("the disk is full");
        client.await(client.content.writeToReservedSpace(client.process, cells));
        client.assertCellsReadable(cells);

        cluster.nodes.forEach(each -> each.freeDiskBytes--);
        assertThatThrownBy(() -> client.await(client.content.writeToReservedSpace(client.process, cells)))
                .hasMessageContaining("the disk is full");
    }

    @Test
    void addedNodeTakesTabletsFromRestartedNode() {
        List<Cell> stored = client.writeNewCells(40);
        cluster.assertFullyReplicated(stored);
        node.kill();
        client.writeNewCells(10);
        node.freeDiskBytes = 0;
        node.start();

        cluster.addNodeInZoneOf(node);

        cluster.pollUntil(
                "the node has deleted a tablet", () -> !stored.stream().allMatch(node::hasCell));
    }

    private boolean hostsChunkTablet(SimulatedNode host) {
        return client.collectNodeReports().map().getHostedTablets(host.id).stream()
                .anyMatch(tablet -> tablet.getTableName().equals(SimulatedClient.TABLE_NAME));
    }

    @Test
    void moveGoesToAnotherNodeIfItsDestinationFillsUp() {
        List<Cell> cells = client.writeNewCells(40);
        cluster.network.interceptor = (_, request) -> request.hasScanKeys() ? Duration.ofDays(1) : Duration.ZERO;
        SimulatedNode destination = cluster.addNodeInZoneOf(node);
        cluster.pollUntil("a move has started", () -> hostsChunkTablet(destination));
        destination.freeDiskBytes = 0;
        cluster.network.interceptor = (_, _) -> Duration.ZERO;

        cluster.addNodeInZoneOf(node);
        client.await(client.admin.removeNode(client.process, node.id));

        cluster.assertFullyReplicated(cells);
    }

    @Test
    void noMoveStartsToNodeThatCannotHoldTheTablet() {
        client.writeNewCells(40);
        simulation.runFor(Duration.ofSeconds(3));

        SimulatedNode small = cluster.addNodeInZoneOf(node);
        small.freeDiskBytes = 2 << 20;
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(small.getReport().getDiskFull()).isFalse();
        assertThat(hostsChunkTablet(small)).isFalse();
    }

    @Test
    void deferredWriteRestoresNoDeletedCell() {
        node.freeDiskBytes = 0;
        List<Cell> cells = client.writeNewCells(20);
        simulation.runFor(Duration.ofSeconds(5));
        List<Cell> deleted = cells.subList(0, 10);
        client.deleteCells(TestCells.getKeys(deleted));
        simulation.runFor(Duration.ofSeconds(5));
        node.freeDiskBytes = SimulatedNode.DISK_BYTES;

        cluster.assertFullyReplicated(cells.subList(10, 20));
        assertThat(deleted).noneMatch(node::hasCell);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void missedDeleteIsAppliedBehindMoreThanOnePageOfRefusedWrites(int clusterVersion) {
        assertDeleteIsAppliedBehindRefusedWrites(SimulatedCluster.createAtVersion(clusterVersion));
    }

    private static void assertDeleteIsAppliedBehindRefusedWrites(SimulatedCluster cluster) {
        SimulatedClient client = cluster.client;
        SimulatedNode node = cluster.nodes.getFirst();
        List<Cell> deleted = client.writeNewCells(10);
        cluster.assertFullyReplicated(deleted);
        node.kill();
        List<Cell> missed = client.writeNewCells(1);
        for (int count = 0; count < 4200; count++) {
            client.await(client.content.write(client.process, missed));
        }
        client.deleteCells(TestCells.getKeys(deleted));
        node.freeDiskBytes = 0;

        node.start();

        cluster.pollUntil("the delete is applied", () -> deleted.stream().noneMatch(node::hasCell));
        node.freeDiskBytes = 1 << 30;
        cluster.assertFullyReplicated(missed);
    }
}
