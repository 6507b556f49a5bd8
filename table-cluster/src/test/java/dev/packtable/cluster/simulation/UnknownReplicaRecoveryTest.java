package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.placement.TabletMap.PLACEMENT_GROUP_ID;
import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.proto.RecoverTablet;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.table.Cell;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery must not prefer an emptied replica to one whose state it does not know. */
class UnknownReplicaRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;

    /** The first host wins a tie between replicas. */
    private final List<String> hostIds =
            cluster.initialMap.getTablet(PLACEMENT_GROUP_ID).getHosts();

    private final SimulatedNode emptied = cluster.getNode(hostIds.get(0));
    private final SimulatedNode lost = cluster.getNode(hostIds.get(1));
    private final SimulatedNode intact = cluster.getNode(hostIds.get(2));
    private final List<Cell> cells = client.writeNewCells(20);
    private final Set<String> answeredNodeIds = new HashSet<>();

    UnknownReplicaRecoveryTest() {
        client.putValue("kept");
        cluster.simulation.runFor(Duration.ofSeconds(3));
    }

    /** Without a reply to its heartbeats, the intact node answers pings but is not admitted. */
    private void restartWithoutAdmission() {
        cluster.nodes.forEach(SimulatedNode::kill);
        emptied.emptyDisk();
        cluster.network.interceptor = (_, request) ->
                request.getPing().getHeartbeat().getNodeId().equals(intact.id) ? Duration.ofDays(1) : Duration.ZERO;
        emptied.start();
        intact.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private void restartEmpty(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::emptyDisk);
        nodes.forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private void recoverTablet(long tabletId) {
        client.await(client.admin.recoverTablet(client.process, tabletId, answeredNodeIds));
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    /** Afterward, the emptied nodes are a quorum of the placement group, and can commit a recovery by themselves. */
    private void recoverOnlyPlacementGroup() {
        restartEmpty(List.of(emptied, lost));
        recoverTablet(PLACEMENT_GROUP_ID);
        cluster.simulation.runFor(Duration.ofSeconds(20));
    }

    private void recoverRemainingTablets() {
        client.collectNodeReports().listTabletsWithoutQuorum().forEach(this::recoverTablet);
    }

    private void assertRecoveryKeepsData() {
        recoverRemainingTablets();
        assertThat(client.getValue()).isEqualTo("kept");
        client.assertRowsReadable(cells);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commandRefusesToAbandonNodeThatIsNotAdmitted(boolean stopsEmptiedNode) {
        restartWithoutAdmission();
        cluster.isolateFromNodes(intact);

        assertThatThrownBy(() -> recoverTablet(PLACEMENT_GROUP_ID))
                .hasMessageContainingAll(intact.id + " may have more", "stop the nodes that lost their data");

        if (stopsEmptiedNode) {
            emptied.kill();
        } else {
            cluster.network.heal();
            cluster.network.interceptor = (_, _) -> Duration.ZERO;
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        answeredNodeIds.clear();
        assertRecoveryKeepsData();
    }

    @Test
    void survivorRefusesToAbandonNodeThatIsNotAdmitted() {
        restartWithoutAdmission();
        Request request = Request.newBuilder()
                .setRecoverTablet(RecoverTablet.newBuilder()
                        .setTabletId(PLACEMENT_GROUP_ID)
                        .setSurvivorId(emptied.id))
                .build();

        Reply reply = client.await(
                cluster.createTransport("operator").call(emptied.record, request, SimulatedClient.DEADLINE));

        assertThat(reply.response().getError()).contains(intact.id + " may have more");
    }

    @Test
    void commandRefusesToAbandonNodeWithOlderEpoch() {
        recoverOnlyPlacementGroup();
        cluster.isolateFromNodes(intact);
        cluster.simulation.runFor(Duration.ofSeconds(4));
        // This raises the epoch of every content tablet.
        recoverTablet(METADATA_GROUP_ID);

        assertThatThrownBy(this::recoverRemainingTablets).hasMessageContaining(intact.id + " may have more");

        cluster.network.heal();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertRecoveryKeepsData();
    }

    @Test
    void commandRefusesToAbandonSurvivorThatPauses() {
        recoverOnlyPlacementGroup();
        intact.process.pause();
        cluster.simulation.runFor(Duration.ofSeconds(4));

        assertThatThrownBy(this::recoverRemainingTablets)
                .hasMessageContainingAll(intact.id + " may have more", "has stopped answering");

        intact.process.resume();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertRecoveryKeepsData();
    }

    @Test
    void commandWaitsForSurvivorThatRestarts() {
        recoverOnlyPlacementGroup();
        intact.kill();
        cluster.simulation.schedule(Duration.ofSeconds(4).toNanos(), intact::start);

        assertRecoveryKeepsData();
    }

    /** Until it is admitted, the restarted node may be intact, and the tablet may have a quorum. */
    @Test
    void commandWaitsForEmptiedNodeThatIsStarting() {
        recoverOnlyPlacementGroup();
        cluster.network.interceptor = (_, request) ->
                Duration.ofMillis(request.getPing().getHeartbeat().getNodeId().equals(emptied.id) ? 1500 : 0);
        emptied.kill();
        emptied.start();
        assertThat(client.collectNodeReports().listTabletsWithoutQuorum()).doesNotContain(METADATA_GROUP_ID);

        recoverTablet(METADATA_GROUP_ID);

        assertThat(client.getValue()).isEqualTo("kept");
    }

    @Test
    void tabletsWhoseReplicasAreAllEmptyAreRecovered() {
        recoverOnlyPlacementGroup();
        restartEmpty(List.of(intact));

        assertRecoveryAcceptsLoss();
    }

    @Test
    void recoveryFromEmptyReplicaReusesNoVersionOfAnEarlierRecovery() {
        recoverOnlyPlacementGroup();
        recoverTablet(METADATA_GROUP_ID);
        long lostVersion = ((WriteResult.Applied) client.await(client.startPut("lost"))).version();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        for (SimulatedNode node : cluster.nodes) {
            node.kill();
            node.raftStore.entries.clear();
        }
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        recoverRemainingTablets();

        long nextVersion = ((WriteResult.Applied) client.await(client.startPut("next"))).version();
        assertThat(MetadataTable.getGeneration(nextVersion)).isGreaterThan(MetadataTable.getGeneration(lostVersion));
    }

    @Test
    void newCommandAbandonsSurvivorThatStaysDown() {
        recoverOnlyPlacementGroup();
        intact.kill();
        answeredNodeIds.clear();

        assertRecoveryAcceptsLoss();
    }

    private void assertRecoveryAcceptsLoss() {
        recoverRemainingTablets();
        assertThat(client.getValue()).isEmpty();
        client.putValue("new");
        client.assertRowsReadable(client.writeNewCells(20));
    }
}
