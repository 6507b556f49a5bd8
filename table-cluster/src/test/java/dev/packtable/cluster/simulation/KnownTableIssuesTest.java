package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.table.Cell;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of the replicated table that no other test class shows. */
class KnownTableIssuesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void recoveryIsRefusedInsideAMinorityPartition() {
        SimulatedClient client = cluster.client;
        SimulatedNode survivor = cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID);
        cluster.isolateFromNodes(survivor);
        cluster.getNodesExcept(survivor).forEach(node -> cluster.network.cutBothWays(client.id, node.id));
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertFixed(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() ->
                                client.await(client.admin.recoverTablet(client.process, TabletMap.PLACEMENT_GROUP_ID)))
                        .hasMessageContaining("quorum"));
    }

    /** Copies 24 GiB at a scale of 1 to 1,024, in simulated time. */
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void largeEmptiedNodeCatchesUpWithinTwoMinutes() {
        List<Cell> cells = TestCells.createCells(cluster.simulation.random, 2048, 12 << 10);
        Batches.split(cells, 64, cell -> cell.value().length)
                .forEach(batch -> cluster.client.await(cluster.client.content.write(cluster.client.process, batch)));
        cluster.assertFullyReplicated(cells);
        SimulatedNode node = cluster.nodes.getFirst();
        node.emptyDisk();
        node.start();
        cluster.simulation.runUntil("the copy has started", () -> cells.stream().anyMatch(node::hasCell));

        Duration copyTime = cluster.measureTime(() -> cluster.simulation.runUntil(
                "the copy has ended", () -> cells.stream().allMatch(node::hasCell)));

        assertFixed(
                "[scaled copy time]",
                () -> assertThat(copyTime.multipliedBy(1024))
                        .as("scaled copy time")
                        .isLessThan(Duration.ofMinutes(2)));
    }
}
