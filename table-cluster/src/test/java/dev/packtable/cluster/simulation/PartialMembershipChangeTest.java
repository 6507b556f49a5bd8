package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.ZoneLossDuringMoveTest.hasMembershipChange;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.client.RemovalRisk;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import io.microraft.MembershipChangeMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A membership change of a metadata group reaches only some of its members. */
class PartialMembershipChangeTest {
    private static final long GROUP_ID = SimulatedCluster.METADATA_GROUP_ID;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;
    private final List<String> replicaIds =
            cluster.initialMap.getTablet(GROUP_ID).getReplicas();
    private final SimulatedNode neighbor = cluster.getNode(replicaIds.get(0));
    private final SimulatedNode retained = cluster.getNode(replicaIds.get(1));
    private final SimulatedNode source = cluster.getNode(replicaIds.get(2));
    private final SimulatedNode destination = cluster.addNodeInZoneOf(neighbor);
    private BiPredicate<String, Request> dropFilter = (_, _) -> false;

    PartialMembershipChangeTest() {
        client.putValue("before");
        assertThat(cluster.runUntilConverged(3).getTablet(GROUP_ID).getHosts()).doesNotContain(destination.id);
        var _ = client.admin.removeNode(client.process, source.id, Set.of(RemovalRisk.FEWER_ZONES));
    }

    /** Returns the node that has sent the next change of {@code mode}. Such changes reach only {@code recipientIds}. */
    private SimulatedNode deliverChange(MembershipChangeMode mode, String... recipientIds) {
        List<String> senderIds = new ArrayList<>();
        cluster.network.interceptor = (targetId, request) -> {
            boolean isDropped = request.getTabletId() == GROUP_ID && dropFilter.test(targetId, request);
            if (hasMembershipChange(request, mode)) {
                isDropped |= !List.of(recipientIds).contains(targetId);
                // A learner that catches up also receives the promotions of earlier moves.
                if (isDropped || mode == REMOVE_MEMBER) {
                    senderIds.add(request.getRaft().getSender().getNodeId());
                }
            }
            return isDropped ? Duration.ofDays(1) : Duration.ZERO;
        };
        cluster.simulation.runUntil(mode + " is sent", () -> !senderIds.isEmpty());
        cluster.simulation.runFor(Duration.ofMillis(20));
        return cluster.getNode(senderIds.getFirst());
    }

    private void assertRecoveryReportsLostWrite() {
        client.putValue("in one zone");
        neighbor.kill();
        destination.kill();
        retained.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        List<AdminClient.Recovery> recoveries = client.collectNodeReports().listTabletsWithoutQuorum().stream()
                .map(tabletId -> client.await(client.admin.recoverTablet(client.process, tabletId)))
                .toList();

        assertThat(client.getValue()).isEqualTo("before");
        assertThat(recoveries)
                .filteredOn(recovery -> recovery.tablet().getId() == GROUP_ID)
                .singleElement()
                .satisfies(recovery -> {
                    assertThat(recovery.survivorReport().getEffectiveVoterIdsList())
                            .hasSize(4);
                    assertThat(recovery.lossless()).as("lossless").isFalse();
                });
    }

    @Test
    void recoveryReportsLossIfOneZoneCommittedWithoutThePromotion() {
        cluster.runUntilConverged(3);
        SimulatedNode learner = cluster.addNodeInZoneOf(source);
        assertThat(deliverChange(ADD_OR_PROMOTE_TO_FOLLOWER, learner.id)).isEqualTo(retained);
        retained.kill();
        dropFilter = (targetId, request) -> targetId.equals(learner.id) || request.hasJoinGroup();

        assertRecoveryReportsLostWrite();
    }

    @Test
    void recoveryReportsLossIfOneZoneCommittedTheRemoval() {
        assertThat(deliverChange(REMOVE_MEMBER)).isEqualTo(retained);
        retained.kill();
        dropFilter = (_, request) -> request.getRaft().getKind() == RaftEnvelope.Kind.PRE_VOTE
                && !request.getRaft().getSender().getNodeId().equals(neighbor.id);
        assertThat(deliverChange(REMOVE_MEMBER, destination.id)).isEqualTo(neighbor);

        assertRecoveryReportsLostWrite();
    }

    @Test
    void promotionThatOnlyOneFormerVoterHoldsIsNotCommitted() {
        SimulatedNode leader = deliverChange(ADD_OR_PROMOTE_TO_FOLLOWER, destination.id);

        CompletableFuture<WriteResult> write = client.startPut("after");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(write).isNotDone();
        client.process.kill();
        leader.kill();
        destination.kill();
        assertThat(new SimulatedClient(cluster, "reader").getValue()).isEqualTo("before");
    }

    @Test
    void sourceThatMissedACommittedPromotionWinsNoElection() {
        SimulatedNode leader = deliverChange(ADD_OR_PROMOTE_TO_FOLLOWER, neighbor.id, destination.id);
        assertThat(leader).isEqualTo(retained);
        neighbor.kill();
        client.putValue("after");
        leader.kill();
        destination.kill();
        neighbor.start();

        assertThatThrownBy(client::getValue).isInstanceOf(UnavailableException.class);
        destination.start();
        assertThat(client.getValue()).isEqualTo("after");
    }
}
