package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.table.Cell;
import dev.packtable.table.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of the replicated table that no other test class shows. */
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

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void fullNodeHasItsMissedWritesOnceReady() {
        SimulatedNode node = cluster.nodes.getFirst();
        node.kill();
        List<Cell> missed = cluster.client.writeNewCells(10);
        node.freeDiskBytes = SimulatedNode.MIN_FREE_DISK_BYTES - 1;

        node.start();
        cluster.pollUntil("the node is ready", () -> node.getReport().getReady());

        assertFixed(
                "[missed writes]", () -> assertThat(missed).as("missed writes").allMatch(node::hasCell));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void replacementNodesRejoinAtNewAddresses() {
        cluster.client.putValue("value");
        List<SimulatedNode> replacements =
                Stream.generate(cluster::addNode).limit(3).toList();
        cluster.runUntilCaughtUp();
        for (SimulatedNode initialMember : cluster.nodes.subList(0, 3)) {
            cluster.client.await(cluster.client.admin.removeNode(cluster.client.process, initialMember.id));
            initialMember.kill();
        }
        cluster.runUntilConverged(3);
        // As the runbook says, each initial member keeps its ID and gets the address of a current node.
        var initialMap = cluster.initialMap.getRecord().toBuilder();
        for (int index = 0; index < replacements.size(); index++) {
            SimulatedNode node = replacements.get(index);
            node.kill();
            node.record = node.record.toBuilder().setPort(2).build();
            initialMap.getNodesBuilder(index).setHost(node.record.getHost()).setPort(node.record.getPort());
        }
        cluster.initialMap = new TabletMap(initialMap.build());

        replacements.forEach(SimulatedNode::start);

        assertFixed("RecoversByItself", cluster::runUntilCaughtUp);
        assertThat(new SimulatedClient(cluster, "restarted").getValue()).isEqualTo("value");
    }
}
