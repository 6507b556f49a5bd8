package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A metadata group moves from its leader to another node of the leader's zone, and that zone is lost. */
class ZoneLossDuringMoveTest {
    private static final long GROUP_ID = SimulatedCluster.METADATA_GROUP_ID;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode source = cluster.findLeader(GROUP_ID);
    private final List<SimulatedNode> retained = cluster.getNodesExcept(source);
    private final SimulatedNode destination = cluster.addNodeInZoneOf(source);

    ZoneLossDuringMoveTest() {
        client.putValue("before");
        cluster.runUntilConverged(3);
        var _ = client.admin.removeNode(client.process, source.id);
    }

    private static boolean hasMembershipChange(Request request, String mode) {
        return request.getTabletId() == GROUP_ID
                && request.getRaft().getEntriesList().stream()
                        .anyMatch(entry -> entry.getMembershipChange().getMode().equals(mode));
    }

    /** Returns the node that sends the promotion, before any follower has received it. */
    private SimulatedNode runUntilPromotionIsSent() {
        List<String> senderIds = new ArrayList<>();
        cluster.network.interceptor = (_, request) -> {
            if (hasMembershipChange(request, "ADD_OR_PROMOTE_TO_FOLLOWER")) {
                senderIds.add(request.getRaft().getSender().getNodeId());
            }
            return Duration.ZERO;
        };
        simulation.runUntil("the promotion is sent", () -> !senderIds.isEmpty());
        return cluster.getNode(senderIds.getFirst());
    }

    private SimulatedNode runUntilPromotionIsCommitted() {
        SimulatedNode leader = runUntilPromotionIsSent();
        simulation.runFor(Duration.ofMillis(15));
        AdminClient.ClusterSnapshot snapshot = client.collectNodeReports();
        assertThat(snapshot.reports()
                        .getReplicaReport(snapshot.map().getTablet(GROUP_ID), leader.id)
                        .getVoterIdsList())
                .hasSize(4);
        return leader;
    }

    private void killZone() {
        source.kill();
        destination.kill();
    }

    private void recoverWithoutLoss() {
        simulation.runFor(Duration.ofSeconds(5));
        List<Long> tabletIds = client.collectNodeReports().listTabletsWithoutQuorum();
        assertThat(tabletIds).contains(GROUP_ID);
        for (long tabletId : tabletIds) {
            assertThat(client.await(client.admin.recoverTablet(client.process, tabletId))
                            .lossless())
                    .isTrue();
        }
    }

    @Test
    void groupKeepsServingOnceThePromotionIsCommitted() {
        runUntilPromotionIsCommitted();

        killZone();

        assertThat(client.getValue()).isEqualTo("before");
        client.putValue("after");
    }

    @Test
    void operatorRecoversGroupWhosePromotionIsUncommitted() {
        runUntilPromotionIsSent();
        killZone();

        recoverWithoutLoss();

        assertThat(client.getValue()).isEqualTo("before");
        cluster.addNodeInZoneOf(source);
        cluster.runUntilConverged(3);
    }

    @Test
    void leaderElectedInTheZoneOfTwoVotersAcknowledgesNoWriteThatOnlyThisZoneHolds() {
        SimulatedNode formerLeader = runUntilPromotionIsCommitted();
        formerLeader.kill();
        // Only the source can win the election, and its entries reach only the destination.
        cluster.network.interceptor = (targetId, request) -> {
            RaftEnvelope envelope = request.getRaft();
            boolean isDropped = request.hasRaft()
                    && switch (envelope.getKind()) {
                        case PRE_VOTE -> !envelope.getSender().getNodeId().equals(source.id);
                        case APPEND -> !targetId.equals(destination.id);
                        default -> false;
                    };
            return isDropped && request.getTabletId() == GROUP_ID ? Duration.ofDays(1) : Duration.ZERO;
        };

        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (int count = 0; count < 250; count++) {
            writes.add(client.startPut("in one zone"));
            simulation.runFor(Duration.ofMillis(20));
        }

        assertThat(writes).noneMatch(write -> write.isDone() && !write.isCompletedExceptionally());
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        client.putValue("in two zones");
    }
}
