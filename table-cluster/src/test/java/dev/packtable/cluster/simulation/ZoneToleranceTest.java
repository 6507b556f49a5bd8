package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.client.RemovalRisk;
import dev.packtable.cluster.placement.InitialMap;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.placement.ZoneTolerance;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.cluster.runtime.Done;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster does not give up its tolerance of a zone's loss silently. */
class ZoneToleranceTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void removalOfLastNodeOfZoneNeedsConsentAndIsReported(int clusterVersion) {
        SimulatedCluster cluster = SimulatedCluster.createAtVersion(clusterVersion);
        SimulatedNode last = cluster.nodes.getLast();
        cluster.addNodeInZoneOf(cluster.nodes.getFirst());
        assertThat(countZoneDependentTablets(cluster)).isZero();

        assertThatThrownBy(() -> removeNode(cluster, last, RemovalRisk.DATA_LOSS))
                .hasMessageContainingAll("'node-2'", "zone 'zone-2'", "--accept-fewer-zones");
        assertThat(cluster.runUntilConverged(3).findNode(last.id).getState()).isEqualTo(NodeState.ACTIVE);

        removeNode(cluster, last, RemovalRisk.FEWER_ZONES);
        last.kill();
        TabletMap map = cluster.runUntilConverged(3);
        assertThat(countZoneDependentTablets(cluster))
                .isEqualTo(map.getTablets().size());
        assertThat(map.getTablets())
                .allSatisfy(tablet -> assertThat(new ZoneTolerance(map).findCriticalZone(tablet))
                        .contains("zone-0"));

        cluster.addNodeInZoneOf(last);
        assertThat(countZoneDependentTablets(cluster)).isZero();
    }

    @Test
    void onlyOneOfTwoConcurrentRemovalsFromZoneIsAccepted() {
        SimulatedCluster cluster = new SimulatedCluster(1, 6);
        List<CompletableFuture<Done>> removals = List.of(
                cluster.client.admin.removeNode(cluster.client.process, "node-2"),
                cluster.client.admin.removeNode(cluster.client.process, "node-5"));

        cluster.pollUntil("both removals end", () -> removals.stream().allMatch(CompletableFuture::isDone));
        assertThat(removals)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .singleElement()
                .satisfies(removal -> assertThat(removal.exceptionNow()).hasMessageContaining("zone 'zone-2'"));
        assertThat(countZoneDependentTablets(cluster)).isZero();
    }

    @Test
    void replacementOfDeadZoneIsReportedUntilItReturns() {
        SimulatedCluster cluster = new SimulatedCluster(2, 5);
        SimulatedNode only = cluster.getNode("node-2");
        only.kill();
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.plus(Duration.ofSeconds(5)));
        assertThat(countZoneDependentTablets(cluster))
                .isEqualTo(cluster.runUntilConverged(3).getTablets().size());
        assertThatThrownBy(() -> removeNode(cluster, only)).hasMessageContaining("zone 'zone-2'");

        only.start();
        cluster.runUntilCaughtUp();
        assertThat(countZoneDependentTablets(cluster)).isZero();
    }

    @Test
    void nodeThatRestartsInAnotherZoneIsReported() {
        SimulatedCluster cluster = new SimulatedCluster(3, 3);
        SimulatedNode node = cluster.nodes.getLast();
        node.kill();
        node.record = node.record.toBuilder().setZone("zone-0").build();
        node.start();

        assertThat(countZoneDependentTablets(cluster))
                .isEqualTo(cluster.runUntilConverged(3).getTablets().size());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void clusterThatNeverHadThreeZonesIsNeitherRefusedNorReported(int zoneCount) {
        List<NodeRecord> nodes = IntStream.range(0, 4)
                .mapToObj(index -> NodeRecord.newBuilder()
                        .setId("node-" + index)
                        .setZone("zone-" + (index == 3 ? zoneCount - 1 : 0))
                        .setState(NodeState.ACTIVE)
                        .build())
                .toList();
        ZoneTolerance tolerance = new ZoneTolerance(InitialMap.create(nodes, 1, 2));

        tolerance.checkRemoval("node-3");
        assertThat(tolerance.map().getTablets())
                .allSatisfy(
                        tablet -> assertThat(tolerance.findCriticalZone(tablet)).isEmpty());
    }

    private static void removeNode(SimulatedCluster cluster, SimulatedNode node, RemovalRisk... acceptedRisks) {
        cluster.client.await(cluster.client.admin.removeNode(cluster.client.process, node.id, Set.of(acceptedRisks)));
    }

    /** Returns the value of the metric once all moves have ended. */
    private static int countZoneDependentTablets(SimulatedCluster cluster) {
        cluster.runUntilConverged(3);
        return cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID)
                .getNode()
                .findClusterHealth()
                .orElseThrow()
                .zoneDependentTabletCount();
    }
}
