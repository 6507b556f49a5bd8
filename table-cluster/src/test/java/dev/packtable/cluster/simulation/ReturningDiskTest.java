package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.storage.SequencedStore.Origin;
import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node gets its disk back after it has run with an empty one. */
class ReturningDiskTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;

    /** Returns the action that puts the disk of {@code node} back. */
    private Runnable startWithEmptyDisk(SimulatedNode node) {
        node.kill();
        Runnable restoreDisk = node.takeImage(false);
        node.emptyDisk();
        node.start();
        return restoreDisk;
    }

    private void recoverTablets() {
        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }
    }

    @Test
    void twoDisksThatReturnLoseNothing() {
        SimulatedNode stale = cluster.getNode("node-0");
        stale.kill();
        client.putValue("acknowledged");
        List<Cell> cells = client.writeNewCells(20);
        List<SimulatedNode> others = cluster.getNodesExcept(stale);
        List<Runnable> diskRestores =
                others.stream().map(this::startWithEmptyDisk).toList();
        stale.start();
        cluster.simulation.runFor(Duration.ofSeconds(15));

        diskRestores.forEach(Runnable::run);
        others.forEach(SimulatedNode::start);

        assertThat(client.getValue()).isEqualTo("acknowledged");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        recoverTablets();
        cluster.assertFullyReplicated(cells);
        assertThat(client.mayValueBeReverted()).isFalse();
    }

    /** Like {@link #startWithEmptyDisk}, but no group can admit the new store, since a second node is down. */
    private Runnable runWithoutQuorum(SimulatedNode node) {
        cluster.getNodesExcept(node).getFirst().kill();
        Runnable restoreDisk = startWithEmptyDisk(node);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(node.getReport().getAdmitted()).isTrue();
        return restoreDisk;
    }

    private static Origin readOrigin(SimulatedNode node) {
        return node.raftStore.open(node.id, node.process).getOrigin();
    }

    @Test
    void olderCopyOfAReturnedDiskHasLostWrites() {
        SimulatedNode node = cluster.getNode("node-0");
        Runnable restoreOlderCopy = node.takeImage(false);
        client.putValue("value");
        // The other two nodes can commit the write before this one has it.
        cluster.simulation.runFor(Duration.ofMillis(100));
        Runnable restoreDisk = runWithoutQuorum(node);

        restoreOlderCopy.run();
        assertThat(readOrigin(node)).isEqualTo(Origin.LOST_WRITES);
        restoreDisk.run();
        assertThat(readOrigin(node)).isEqualTo(Origin.INTACT);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runUntilConverged(3);
        restoreDisk.run();
        assertThat(readOrigin(node)).isEqualTo(Origin.LOST_WRITES);
    }

    @Test
    void startWithoutDiskDoesNotHideThatAMachineWasRestored() {
        SimulatedNode node = cluster.getNode("node-0");
        Runnable restoreMachine = node.takeImage(true);
        client.putValue("value");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        restoreMachine.run();

        runWithoutQuorum(node).run();

        assertThat(readOrigin(node)).isEqualTo(Origin.LOST_WRITES);
    }

    @Test
    void disksThatReturnAfterARecoveryDoNotFormTheOldGroup() {
        SimulatedNode survivor = cluster.getNode("node-0");
        List<SimulatedNode> others = cluster.getNodesExcept(survivor);
        client.putValue("old");
        List<Runnable> diskRestores =
                others.stream().map(this::startWithEmptyDisk).toList();
        cluster.simulation.runFor(Duration.ofSeconds(15));
        recoverTablets();
        cluster.runUntilConverged(3);
        client.putValue("new");
        survivor.kill();

        diskRestores.forEach(Runnable::run);
        others.forEach(SimulatedNode::start);

        assertThatThrownBy(new SimulatedClient(cluster, "new")::getValue).isInstanceOf(UnavailableException.class);
    }

    /** Returns the replicas of the metadata group, by whether they are replicas of the placement group too. */
    private static Map<Boolean, List<SimulatedNode>> partitionByPlacementGroup(SimulatedCluster large) {
        TabletMap map = large.runUntilConverged(3);
        List<String> placementIds = map.getTablet(TabletMap.PLACEMENT_GROUP_ID).getReplicas();
        return map.getTablet(SimulatedCluster.METADATA_GROUP_ID).getReplicas().stream()
                .map(large::getNode)
                .collect(Collectors.partitioningBy(node -> placementIds.contains(node.id)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void returningDiskKeepsGroupThatHadNoQuorum(int nodeIndex) {
        SimulatedCluster large = new SimulatedCluster(1, 4);
        Map<Boolean, List<SimulatedNode>> replicasByPlacement = partitionByPlacementGroup(large);
        SimulatedNode node = replicasByPlacement.get(true).get(nodeIndex);
        large.client.putValue("value");
        replicasByPlacement.get(false).getFirst().kill();
        Runnable restoreDisk = startWithEmptyDisk(node);
        large.simulation.runFor(Duration.ofSeconds(6));

        restoreDisk.run();
        node.start();

        assertThat(large.client.getValue()).isEqualTo("value");
        assertThat(large.client.mayValueBeReverted()).isFalse();
    }

    @Test
    void returningDiskKeepsTheOnlyCopyOfAWrite() {
        SimulatedCluster large = new SimulatedCluster(1, 4);
        Map<Boolean, List<SimulatedNode>> replicasByPlacement = partitionByPlacementGroup(large);
        SimulatedNode node = replicasByPlacement.get(true).getFirst();
        SimulatedNode stale = replicasByPlacement.get(true).getLast();
        stale.kill();
        large.client.putValue("acknowledged");
        replicasByPlacement.get(false).getFirst().kill();
        Runnable restoreDisk = startWithEmptyDisk(node);
        stale.start();
        large.pollUntil(
                "the placement group admits the new store", () -> isCaughtUp(node, TabletMap.PLACEMENT_GROUP_ID));

        restoreDisk.run();
        node.start();

        assertThat(large.client.getValue()).isEqualTo("acknowledged");
        assertThat(large.client.mayValueBeReverted()).isFalse();
    }

    private static boolean isCaughtUp(SimulatedNode node, long groupId) {
        return node.getReport().getReplicasList().stream()
                .anyMatch(replica -> replica.getTabletId() == groupId && replica.getCaughtUp());
    }

    @Test
    void disksThatReturnDoNotFormARecoveredGroupThatNeverAdmittedTheirSuccessors() {
        SimulatedNode survivor = cluster.getNode("node-0");
        List<SimulatedNode> others = cluster.getNodesExcept(survivor);
        client.putValue("old");
        cluster.network.interceptor = (_, request) ->
                request.hasJoinGroup() && request.getTabletId() == SimulatedCluster.METADATA_GROUP_ID
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
        List<Runnable> diskRestores =
                others.stream().map(this::startWithEmptyDisk).toList();
        cluster.simulation.runFor(Duration.ofSeconds(15));
        recoverTablets();
        client.putValue("new");

        survivor.kill();
        diskRestores.forEach(Runnable::run);
        others.forEach(SimulatedNode::start);

        assertThatThrownBy(new SimulatedClient(cluster, "new")::getValue).isInstanceOf(UnavailableException.class);
    }

    /** The group has removed the former endpoint, and has sent entries to the new one only if {@code isAdmitted}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedEndpointDoesNotPreventARecovery(boolean isAdmitted) {
        SimulatedNode leader = cluster.findLeader(SimulatedCluster.METADATA_GROUP_ID);
        SimulatedNode node = cluster.getNodesExcept(leader).getFirst();
        client.putValue("value");
        Runnable restoreDisk = startWithEmptyDisk(node);
        if (isAdmitted) {
            cluster.runUntilConverged(3);
        } else {
            cluster.network.interceptor =
                    (_, request) -> request.getRaft().getTargetToken() != 0 ? Duration.ofDays(1) : Duration.ZERO;
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }

        leader.kill();
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        restoreDisk.run();
        node.start();
        cluster.simulation.runFor(Duration.ofSeconds(15));

        assertThat(client.collectNodeReports().listTabletsWithoutQuorum()).contains(SimulatedCluster.METADATA_GROUP_ID);
        recoverTablets();
        assertThat(client.getValue()).isEqualTo("value");
    }

    @Test
    void diskThatReturnsDoesNotVoteForTheOneThatReplacedIt() {
        SimulatedNode node = cluster.getNode("node-0");
        SimulatedNode stale = cluster.getNode("node-1");
        SimulatedNode witness = cluster.getNode("node-2");
        client.putValue("old");
        Runnable restoreDisk = startWithEmptyDisk(node);
        cluster.runUntilConverged(3);
        stale.kill();
        client.putValue("new");
        witness.kill();

        restoreDisk.run();
        node.start();
        stale.start();

        assertThatThrownBy(new SimulatedClient(cluster, "new")::getValue).isInstanceOf(UnavailableException.class);
        witness.start();
        cluster.runUntilConverged(3);
        assertThat(client.getValue()).isEqualTo("new");
    }
}
