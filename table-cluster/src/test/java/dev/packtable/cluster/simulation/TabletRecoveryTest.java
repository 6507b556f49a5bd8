package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.RecoverTablet;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.table.Condition;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes check before they carry out an operator's recovery. */
class TabletRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode survivor;

    TabletRecoveryTest() {
        // Leadership passes to the preferred replica after 10 s.
        cluster.simulation.runFor(Duration.ofSeconds(12));
        survivor = cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID);
    }

    private Reply requestRecovery(Tablet tablet, SimulatedNode node) {
        Request request = Request.newBuilder()
                .setTabletEpoch(tablet.getEpoch())
                .setRecoverTablet(
                        RecoverTablet.newBuilder().setTabletId(tablet.getId()).setSurvivorId(node.id))
                .build();
        return client.await(cluster.createTransport("operator").call(node.record, request, SimulatedClient.DEADLINE));
    }

    private void recoverPlacementGroup() {
        client.await(client.admin.recoverTablet(client.process, TabletMap.PLACEMENT_GROUP_ID));
    }

    @Test
    void lossyRecoveryMarksCellsUntilTheyAreWritten() {
        var before = (WriteResult.Applied) client.await(client.startPut("before"));
        List<Condition> conditions = List.of(new Condition.SameGeneration(before.version()));
        assertThat(client.await(client.metadata.write(client.process, ByteString.EMPTY, conditions, List.of()))
                        .isApplied())
                .isTrue();
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }

        assertThat(client.await(client.metadata.write(client.process, ByteString.EMPTY, conditions, List.of())))
                .isEqualTo(new WriteResult.Conflict(0));
        assertThat(client.mayValueBeReverted()).isTrue();
        client.putValue("after");
        assertThat(client.mayValueBeReverted()).isFalse();
    }

    @Test
    void tabletsThatOnlyTheOperatorCannotReachAreRefused() {
        TabletMap map = client.collectNodeReports().map();
        cluster.getNodesExcept(survivor).forEach(node -> cluster.network.cutBothWays(client.id, node.id));

        assertThatThrownBy(this::recoverPlacementGroup).hasMessageContaining("has a quorum");
        assertThat(map.getTablets())
                .allSatisfy(tablet -> assertThat(
                                requestRecovery(tablet, survivor).response().getError())
                        .contains("has a quorum"));
        assertThat(client.collectNodeReports().map().getEpoch()).isEqualTo(map.getEpoch());
    }

    @Test
    void survivorIsRefusedIfTheNodeReachesABetterOne() {
        client.collectNodeReports();
        SimulatedNode emptied = cluster.getNodesExcept(survivor).getFirst();
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::emptyDisk);
        emptied.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.network.cutBothWays(client.id, survivor.id);

        assertThatThrownBy(this::recoverPlacementGroup).hasMessageContaining("node " + survivor.id + " has more");
    }

    @Test
    void survivorWithOlderMapThanTheCommandIsRefused() {
        cluster.isolateFromNodes(survivor);
        SimulatedNode added = cluster.addNode();
        cluster.network.cutBothWays(added.id, survivor.id);
        cluster.pollUntil(
                "a move has started",
                () -> !client.collectNodeReports()
                        .map()
                        .getHostedTablets(added.id)
                        .isEmpty());
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);

        assertThatThrownBy(this::recoverPlacementGroup).hasMessageContaining("older tablet map");
    }

    @Test
    void leaderThatOnlyALearnerFollowsIsRecovered() {
        SimulatedNode source = cluster.getNodesExcept(survivor).getFirst();
        SimulatedNode learner = cluster.addNodeInZoneOf(source);
        cluster.runUntilConverged(3);
        cluster.network.interceptor =
                (_, request) -> request.getJoinGroup().getLastLogIndex() > 0 ? Duration.ofDays(1) : Duration.ZERO;
        var _ = client.admin.removeNode(client.process, source.id);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.getNodesExcept(survivor).stream()
                .filter(node -> !node.equals(learner))
                .forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID)).isEqualTo(survivor);

        recoverPlacementGroup();

        assertThat(client.collectNodeReports().listTabletsWithoutQuorum()).doesNotContain(TabletMap.PLACEMENT_GROUP_ID);
    }

    @Test
    void repeatedRequestSucceedsWithoutSecondRecovery() {
        Tablet placement = client.collectNodeReports().map().getTablet(TabletMap.PLACEMENT_GROUP_ID);
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);
        recoverPlacementGroup();
        long epoch = client.collectNodeReports().map().getEpoch();

        assertThat(requestRecovery(placement, survivor)
                        .getResponseOrThrow()
                        .getMap()
                        .getEpoch())
                .isEqualTo(epoch);
    }

    @Test
    void recoveryWaitsForPromotionInTheRecoveredPlacementGroup() {
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::emptyDisk);
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.network.interceptor = (_, request) -> request.getRaft().getEntriesList().stream()
                        .anyMatch(entry ->
                                entry.getMembershipChange().getMembers().getVotersCount() == 2)
                ? Duration.ofSeconds(1)
                : Duration.ZERO;
        recoverPlacementGroup();
        cluster.simulation.runUntil(
                "the leader has appended a promotion",
                () -> survivor.getReport().getReplicasList().stream()
                        .anyMatch(replica -> replica.getEffectiveVoterIdsCount() == 2));

        client.await(client.admin.recoverTablet(client.process, SimulatedCluster.METADATA_GROUP_ID));

        client.putValue("recovered");
    }

    /** The survivor can also restart in the middle of the command, which recovers the placement group first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleSurvivorRestartsWithoutAnyPeer(boolean isRecoveryFinished) {
        client.putValue("kept");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        recoverPlacementGroup();
        if (isRecoveryFinished) {
            recoverRemainingTablets();
        }

        survivor.kill();
        survivor.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        recoverRemainingTablets();

        assertThat(client.getValue()).isEqualTo("kept");
        cluster.addNode();
        cluster.addNode();
        cluster.runUntilConverged(3);
    }

    private void recoverRemainingTablets() {
        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }
    }
}
