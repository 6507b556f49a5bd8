package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on a cluster of version 2. The older releases are this build with their range of versions. */
class VersionMigrationTest {
    private static final Software RELEASE_0_2 = createSoftware(2, 2);
    private static final Software RELEASE_0_3 = createSoftware(2, 3);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(6);

    private final SimulatedCluster cluster =
            new SimulatedCluster(new Simulation(1), 3, 2, RELEASE_0_2, SimulatedCluster.TINY_LIMITS);
    private final SimulatedClient oldClient = new SimulatedClient(
            cluster,
            "old-client",
            ClientRecord.newBuilder().setSoftware(RELEASE_0_2).build());
    private final List<Cell> cells = oldClient.writeNewCells(20);

    VersionMigrationTest() {
        oldClient.putValue("before");
    }

    private static Software createSoftware(int minClusterVersion, int maxClusterVersion) {
        return Software.newBuilder()
                .setMinClusterVersion(minClusterVersion)
                .setMaxClusterVersion(maxClusterVersion)
                .build();
    }

    private void restartNodes(List<SimulatedNode> nodes, Software software) {
        for (SimulatedNode node : nodes) {
            node.kill();
            node.software = software;
            cluster.network.unsupportedReleaseIds.remove(node.id);
        }
        nodes.forEach(SimulatedNode::start);
    }

    private void refuseRelease02() {
        cluster.nodes.forEach(node -> cluster.network.unsupportedReleaseIds.add(node.id));
        cluster.network.unsupportedReleaseIds.add(oldClient.id);
    }

    private int getClusterVersion() {
        return cluster.client.collectNodeReports().map().getClusterVersion();
    }

    private void assertMigrated() {
        cluster.pollUntil("the cluster version is 3", () -> getClusterVersion() == 3);
        assertThat(cluster.client.getValue()).isEqualTo("before");
        cluster.client.assertRowsReadable(cells);
        cluster.client.putValue("after");
        assertThat(cluster.client.getValue()).isEqualTo("after");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void migrationSurvivesEveryCrash(int nodeIndex) {
        int writeIndex = 0;
        while (new VersionMigrationTest().migrateWithCrash(nodeIndex, writeIndex)) {
            writeIndex++;
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(3);
    }

    /** Returns false if the node made at most {@code writeIndex} writes, and so did not crash. */
    private boolean migrateWithCrash(int nodeIndex, int writeIndex) {
        restartNodes(cluster.nodes, ClusterVersions.THIS_BUILD);
        BooleanSupplier hasCrashed = CrashPointTest.scheduleCrash(cluster, nodeIndex, writeIndex);
        assertMigrated();
        cluster.assertFullyReplicated(cells);
        return hasCrashed.getAsBoolean();
    }

    @Test
    void clientFailsBeforeItsDeadlineIfEverySeedRunsRelease02() {
        refuseRelease02();

        assertThatThrownBy(new SimulatedClient(cluster, "new-client")::getValue)
                .isInstanceOf(UnavailableException.class)
                .hasMessage(Reply.UNSUPPORTED_RELEASE.response().getError());
    }

    @Test
    void nodesAreNotAdmittedWhileAPeerRunsRelease02() {
        refuseRelease02();
        List<SimulatedNode> upgradedNodes = cluster.nodes.subList(0, 2);
        restartNodes(upgradedNodes, ClusterVersions.THIS_BUILD);
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(2));
        assertThat(upgradedNodes).noneMatch(node -> node.getReport().getAdmitted());
        assertThat(getClusterVersion()).isEqualTo(2);

        cluster.nodes.getLast().kill();

        assertMigrated();
    }

    @Test
    void returningNodeOfRelease02DoesNotBlockAMigratedCluster() {
        refuseRelease02();
        cluster.nodes.getLast().kill();
        restartNodes(cluster.nodes.subList(0, 2), ClusterVersions.THIS_BUILD);
        cluster.pollUntil("the cluster version is 3", () -> getClusterVersion() == 3);
        cluster.simulation.runFor(SETTLING_TIME);

        cluster.nodes.getLast().start();
        restartNodes(cluster.nodes.subList(0, 2), ClusterVersions.THIS_BUILD);

        cluster.simulation.runFor(SETTLING_TIME);
        assertMigrated();
        assertThat(cluster.nodes.getLast().getReport().getAdmitted()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rollingUpgradeFromRelease03RaisesTheVersionAfterTheLastNode(int lastNodeIndex) {
        restartNodes(cluster.nodes, RELEASE_0_3);
        cluster.runUntilCaughtUp();
        SimulatedNode lastNode = cluster.nodes.get(lastNodeIndex);
        for (SimulatedNode node : cluster.getNodesExcept(lastNode)) {
            restartNodes(List.of(node), ClusterVersions.THIS_BUILD);
            cluster.runUntilCaughtUp();
        }
        cluster.simulation.runFor(SETTLING_TIME);
        assertThat(oldClient.getValue()).isEqualTo("before");
        assertThatThrownBy(cluster.client::getValue)
                .isInstanceOf(UnavailableException.class)
                .hasMessageStartingWith("the cluster version is 2")
                .hasMessageEndingWith("once all of them run this release");

        restartNodes(List.of(lastNode), ClusterVersions.THIS_BUILD);

        assertMigrated();
        restartNodes(cluster.nodes, RELEASE_0_3);
        cluster.runUntilCaughtUp();
        assertThat(cluster.client.getValue()).isEqualTo("after");
    }

    @Test
    void placementGroupCanBeRecoveredBeforeTheMigration() {
        restartNodes(cluster.nodes, ClusterVersions.THIS_BUILD);
        cluster.nodes.subList(1, 3).forEach(SimulatedNode::kill);
        cluster.simulation.runFor(SETTLING_TIME);
        SimulatedClient operator = cluster.client;
        assertThat(getClusterVersion()).isEqualTo(2);

        operator.await(operator.admin.recoverTablet(operator.process, TabletMap.PLACEMENT_GROUP_ID));

        cluster.pollUntil("the cluster version is 3", () -> getClusterVersion() == 3);
    }
}
