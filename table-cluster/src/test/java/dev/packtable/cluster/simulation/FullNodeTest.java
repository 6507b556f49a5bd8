package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.table.Cell;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes whose free space is below the minimum. */
class FullNodeTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode node = cluster.nodes.getFirst();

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
    void missedDeleteIsAppliedBehindMoreThanOnePageOfRefusedWrites() {
        List<Cell> deleted = client.writeNewCells(10);
        cluster.assertFullyReplicated(deleted);
        node.kill();
        List<Cell> missed = client.writeNewCells(1);
        for (int count = 0; count < 4200; count++) {
            client.await(client.content.write(client.process, missed));
        }
        client.await(client.content.delete(client.process, TestCells.getKeys(deleted)));
        node.freeDiskBytes = 0;

        node.start();

        cluster.pollUntil("the delete is applied", () -> deleted.stream().noneMatch(node::hasCell));
        node.freeDiskBytes = 1 << 30;
        cluster.assertFullyReplicated(missed);
    }
}
