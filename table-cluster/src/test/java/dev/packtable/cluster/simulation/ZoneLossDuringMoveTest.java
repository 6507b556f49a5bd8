package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Request;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.WriteResult;
import io.microraft.MembershipChangeMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A metadata group moves from its leader to another node of the leader's zone, and that zone is lost. */
class ZoneLossDuringMoveTest {
    private static final long GROUP_ID = SimulatedCluster.METADATA_GROUP_ID;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode source =
            cluster.getNode(cluster.initialMap.getTablet(GROUP_ID).getReplicas().getFirst());
    private final List<SimulatedNode> retained = cluster.getNodesExcept(source);
    private final SimulatedNode destination = cluster.addNodeInZoneOf(source);

    ZoneLossDuringMoveTest() {
        client.putValue("before");
        cluster.pollUntil(
                "the source is leader",
                () -> source.getReport().getReplicasList().stream()
                        .anyMatch(replica -> replica.getTabletId() == GROUP_ID && replica.getLeader()));
        cluster.runUntilConverged(3);
        var _ = client.admin.removeNode(client.process, source.id);
    }

    static boolean hasMembershipChange(Request request, MembershipChangeMode mode) {
        return request.getTabletId() == GROUP_ID
                && request.getRaft().getEntriesList().stream()
                        .anyMatch(entry -> entry.getMembershipChange().getMode().equals(mode.name()));
    }

    /** Returns the node that sends the membership change, before any follower has received it. */
    private SimulatedNode runUntilSent(MembershipChangeMode mode) {
        List<String> senderIds = new ArrayList<>();
        cluster.network.interceptor = (_, request) -> {
            if (hasMembershipChange(request, mode)) {
                senderIds.add(request.getRaft().getSender().getNodeId());
            }
            return Duration.ZERO;
        };
        simulation.runUntil(mode + " is sent", () -> !senderIds.isEmpty());
        return cluster.getNode(senderIds.getFirst());
    }

    /** Kills the leader when the followers have learned that the promotion is committed, and nothing later. */
    private void killLeaderOfFourVoters() {
        SimulatedNode leader = runUntilSent(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        cluster.network.interceptor = (_, request) ->
                hasMembershipChange(request, MembershipChangeMode.REMOVE_MEMBER) ? Duration.ofDays(1) : Duration.ZERO;
        simulation.runFor(Duration.ofMillis(20));
        leader.kill();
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
        assertThat(client.mayValueBeReverted()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6})
    void groupKeepsServingWheneverTheZoneIsLost(int millisAfterPromotion) {
        runUntilSent(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        simulation.runFor(Duration.ofMillis(millisAfterPromotion));

        killZone();

        assertThat(client.getValue()).isEqualTo("before");
        client.putValue("after");
        source.start();
        destination.start();
        cluster.runUntilConverged(3);
        retained.getFirst().kill();
        assertThat(client.getValue()).isEqualTo("after");
    }

    private void killZoneAndRestartLeader() {
        SimulatedNode leader = runUntilSent(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        killZone();
        leader.kill();
        retained.forEach(SimulatedNode::start);
    }

    @Test
    @ExpectedToFail(value = "an election among four voters needs three", withExceptions = KnownIssue.class)
    void groupWhoseLeaderRestartsAsTheZoneIsLostNeedsNoOperator() {
        killZoneAndRestartLeader();

        assertFixed("not the leader", () -> assertThat(client.getValue()).isEqualTo("before"));
    }

    @Test
    void operatorRecoversGroupWhoseLeaderRestartsAsTheZoneIsLost() {
        killZoneAndRestartLeader();

        recoverWithoutLoss();

        assertThat(client.getValue()).isEqualTo("before");
        cluster.addNodeInZoneOf(source);
        cluster.runUntilConverged(3);
    }

    @Test
    void leaderElectedInTheZoneOfTwoVotersAcknowledgesNoWriteThatOnlyThisZoneHolds() {
        killLeaderOfFourVoters();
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

    private void dropRequests(BiPredicate<String, Request> filter) {
        cluster.network.interceptor = (targetId, request) ->
                request.getTabletId() == GROUP_ID && filter.test(targetId, request)
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
    }

    private boolean isRetainedAcknowledgement(Request request) {
        return request.getRaft().getKind() == RaftEnvelope.Kind.APPEND_SUCCESS
                && !request.getRaft().getSender().getNodeId().equals(destination.id);
    }

    /**
     * The source finds no successor while the acknowledgements of the retained voters are lost. Those of its promotion
     * arrive after 200 ms, and neither a later entry nor a leadership transfer reaches the retained voters.
     */
    private void promoteWithoutTransfer() {
        dropRequests((_, request) -> request.getJoinGroup().getLastLogIndex() > 0);
        cluster.pollUntil(
                "the learner has a log",
                () -> destination.getReport().getReplicasList().stream()
                        .anyMatch(replica -> replica.getTabletId() == GROUP_ID && replica.getLastLogIndex() > 0));
        dropRequests((_, request) -> request.hasJoinGroup() || isRetainedAcknowledgement(request));
        simulation.runFor(Duration.ofSeconds(2));
        Set<String> promotedIds = new HashSet<>();
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getTabletId() != GROUP_ID || targetId.equals(destination.id)) {
                return Duration.ZERO;
            }
            if (isRetainedAcknowledgement(request)) {
                return promotedIds.contains(request.getRaft().getSender().getNodeId())
                        ? Duration.ofMillis(200)
                        : Duration.ofDays(1);
            }
            boolean isDropped = request.getRaft().getKind() == RaftEnvelope.Kind.TRIGGER_ELECTION
                    || request.getRaft().getEntriesList().stream().anyMatch(LogEntryRecord::hasCommand);
            if (!isDropped && hasMembershipChange(request, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)) {
                assertThat(request.getRaft().getSender().getNodeId()).isEqualTo(source.id);
                promotedIds.add(targetId);
            }
            return isDropped ? Duration.ofDays(1) : Duration.ZERO;
        };
        simulation.runUntil("the promotion is sent", () -> !promotedIds.isEmpty());
    }

    @Test
    void leaderThatPromotesInItsOwnZoneAcknowledgesNoWriteThatOnlyThisZoneHolds() {
        promoteWithoutTransfer();

        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (int count = 0; count < 50; count++) {
            writes.add(client.startPut("in one zone"));
            simulation.runFor(Duration.ofMillis(20));
        }

        assertThat(writes).noneMatch(write -> write.isDone() && !write.isCompletedExceptionally());
        dropRequests((_, _) -> false);
        client.putValue("in two zones");
        cluster.runUntilConverged(3);
    }
}
