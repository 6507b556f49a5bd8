package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes restart at new addresses, so that the placement group has no quorum at those in the tablet map. */
class AddressChangeTest {
    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void nodesRegisterTheirNewAddresses(int movedNodeCount, boolean areInitialMembersUpdated) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.client.putValue("value");
        cluster.nodes.forEach(SimulatedNode::kill);
        for (SimulatedNode node : cluster.nodes.subList(0, movedNodeCount)) {
            node.record = node.record.toBuilder().setPort(2).build();
        }
        List<NodeRecord> records =
                cluster.nodes.stream().map(node -> node.record).toList();
        if (areInitialMembersUpdated) {
            cluster.initialMap = new TabletMap(cluster.initialMap.getRecord().toBuilder()
                    .clearNodes()
                    .addAllNodes(records)
                    .build());
        }

        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runUntilCaughtUp();

        SimulatedClient client = new SimulatedClient(cluster, "restarted");
        assertThat(client.getValue()).isEqualTo("value");
        cluster.pollUntil(
                "the client reaches every node",
                () -> records.stream()
                        .map(NodeRecord::getId)
                        .allMatch(client.collectNodeReports().reports()::isReachable));
    }

    @ParameterizedTest
    @CsvSource({"3, true", "4, false"})
    void replacementNodesRejoinAtNewAddressesThroughOneSeed(int nodeCount, boolean isSeedInPlacementGroup) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.client.putValue("value");
        List<SimulatedNode> replacements =
                Stream.generate(cluster::addNode).limit(nodeCount).toList();
        cluster.runUntilCaughtUp();
        for (SimulatedNode initialMember : cluster.nodes.subList(0, 3)) {
            cluster.client.await(cluster.client.admin.removeNode(cluster.client.process, initialMember.id));
            initialMember.kill();
        }
        List<String> placementIds = cluster.runUntilConverged(3)
                .getTablet(TabletMap.PLACEMENT_GROUP_ID)
                .getReplicas();
        for (SimulatedNode node : replacements) {
            node.kill();
            node.record = node.record.toBuilder().setPort(2).build();
        }
        NodeRecord seed = replacements.stream()
                .map(node -> node.record)
                .filter(node -> placementIds.contains(node.getId()) == isSeedInPlacementGroup)
                .findFirst()
                .orElseThrow();
        // As the runbook says, the initial member keeps its ID and gets the address of a current node.
        var initialMap = cluster.initialMap.getRecord().toBuilder();
        initialMap.getNodesBuilder(0).setHost(seed.getHost()).setPort(seed.getPort());
        cluster.initialMap = new TabletMap(initialMap.build());
        replacements.forEach(SimulatedNode::start);

        cluster.runUntilCaughtUp();
        assertThat(new SimulatedClient(cluster, "restarted").getValue()).isEqualTo("value");
    }
}
