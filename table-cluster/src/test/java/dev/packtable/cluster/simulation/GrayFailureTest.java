package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.Slowness;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are slow or partly reachable. All durations are simulated. {@code -Dsimulation.seed} selects another seed. */
class GrayFailureTest {
    private static final String FRONTEND_ID = "frontend";
    private static final Duration DETECTION_TIME = Duration.ofSeconds(5);
    private static final Duration MEASURED_TIME = Duration.ofSeconds(15);

    private SimulatedCluster cluster;
    private SimulatedClient frontend;
    private LatencyProbe probe;
    private SimulatedNode leader;
    private SimulatedNode follower;
    private final Set<Integer> electionTerms = new HashSet<>();
    private int forwardedCount;

    private void startCluster(int nodeCount) {
        startCluster(new SimulatedCluster(Long.getLong("simulation.seed", 1), nodeCount, Math.max(2, nodeCount / 2)));
    }

    private void startCluster(SimulatedCluster started) {
        cluster = started;
        ClientRecord self = ClientRecord.newBuilder()
                .setName(FRONTEND_ID)
                .setSoftware(ClusterVersions.THIS_BUILD)
                .build();
        frontend = new SimulatedClient(cluster, FRONTEND_ID, self);
        probe = new LatencyProbe(frontend, cluster.simulation);
        // Leadership reaches the group's first replica meanwhile.
        probe.measureP99(MEASURED_TIME);
        leader = cluster.findLeader(METADATA_GROUP_ID);
        follower = cluster.getNode(cluster.initialMap
                .getTablet(METADATA_GROUP_ID)
                .getHostsExcept(leader.id)
                .getFirst());
        cluster.network.interceptor = (_, request) -> {
            if (request.getTabletId() == METADATA_GROUP_ID && request.getRaft().getKind() == RaftEnvelope.Kind.VOTE) {
                electionTerms.add(request.getRaft().getTerm());
            }
            forwardedCount += request.getAcceptsFollower() && request.hasMetadataWrite() ? 1 : 0;
            return Duration.ZERO;
        };
    }

    private Runnable inject(GrayFault fault, SimulatedNode node) {
        return fault.inject(cluster, node, List.of(FRONTEND_ID));
    }

    private void assertP99AtMostDoubles(Runnable fault) {
        Map<String, Duration> healthy = probe.measureP99(MEASURED_TIME);
        fault.run();
        assertThat(cluster.measureTime(() -> probe.measureP99(DETECTION_TIME)))
                .isLessThan(DETECTION_TIME.plusMillis(300));
        Map<String, Duration> degraded = probe.measureP99(MEASURED_TIME);
        healthy.forEach((kind, p99) -> assertThat(degraded.get(kind)).as(kind).isLessThan(p99.multipliedBy(2)));
    }

    private List<SimulatedNode> listSlowNodes() {
        return cluster.nodes.stream()
                .filter(node -> node.getReport().getSlowness() != Slowness.NOT_SLOW)
                .toList();
    }

    /** The client is in the zone of a follower. */
    private String getZone(String processId) {
        return (processId.startsWith("node") ? cluster.getNode(processId) : follower).record.getZone();
    }

    private void separateZones() {
        cluster.network.linkDelayNanos =
                (sourceId, targetId) -> getZone(sourceId).equals(getZone(targetId)) ? 0 : 12_500_000;
        probe.measureP99(MEASURED_TIME);
    }

    @ParameterizedTest
    @EnumSource
    void leaderFaultAtMostDoublesP99(GrayFault fault) {
        startCluster(6);
        assertP99AtMostDoubles(() -> inject(fault, leader));
        assertThat(electionTerms).hasSize(fault == GrayFault.CUT_FROM_CLIENTS ? 0 : 1);
    }

    @ParameterizedTest
    @EnumSource
    void followerFaultAtMostDoublesP99AndCausesNoElection(GrayFault fault) {
        startCluster(3);
        assertP99AtMostDoubles(() -> inject(fault, follower));
        assertThat(electionTerms).isEmpty();
    }

    @Test
    void threeSlowNodesOfSixtyAtMostDoubleP99() {
        startCluster(60);
        List<SimulatedNode> others = cluster.getNodesExcept(leader).stream()
                .filter(node -> node.record.getZone().equals(leader.record.getZone()))
                .toList();
        assertP99AtMostDoubles(() -> {
            inject(GrayFault.SLOW_CPU, leader);
            inject(GrayFault.LINK_DELAY, others.getFirst());
            inject(GrayFault.SLOW_CPU, others.getLast());
        });
        assertThat(listSlowNodes()).containsExactlyInAnyOrder(leader, others.getFirst(), others.getLast());
    }

    @ParameterizedTest
    @EnumSource
    void leaderFaultAtMostDoublesP99WithZones25MillisApart(GrayFault fault) {
        startCluster(6);
        separateZones();
        assertThat(listSlowNodes()).isEmpty();
        assertP99AtMostDoubles(() -> inject(fault, leader));
    }

    @Test
    void lossOfOneDistantZoneFailsNoRequest() {
        startCluster(6);
        separateZones();
        cluster.nodes.stream()
                .filter(node -> node.record.getZone().equals(leader.record.getZone()))
                .forEach(node -> node.process.pause());
        probe.measureP99(MEASURED_TIME);
        assertThat(listSlowNodes()).isEmpty();
    }

    /** TCP delivers a lost packet after its minimum retransmission timeout of 200 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsDoNotWaitForRetransmissionsToOneZone(boolean isClientInZone) {
        startCluster(6);
        List<String> lossyIds = Stream.concat(
                        cluster.nodes.stream()
                                .filter(node -> node.record.getZone().equals(leader.record.getZone()))
                                .map(node -> node.id),
                        isClientInZone ? Stream.of(FRONTEND_ID) : Stream.empty())
                .toList();
        cluster.network.linkDelayNanos = (sourceId, targetId) ->
                lossyIds.contains(sourceId) != lossyIds.contains(targetId) && cluster.simulation.random.nextInt(50) == 0
                        ? 200_000_000
                        : 0;
        Map<String, Duration> p99ByKind = probe.measureP99(MEASURED_TIME);
        // A write that is lost on its way to the leader is sent again after 25 ms.
        assertThat(p99ByKind.remove("metadata write")).isLessThan(Duration.ofMillis(50));
        assertThat(p99ByKind.values()).allMatch(p99 -> p99.toMillis() < 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 60})
    void overloadOfTheWholeClusterMakesNoNodeSlow(int meanDelayMillis) {
        startCluster(6);
        ToLongBiFunction<String, String> queueingDelay =
                (_, _) -> (long) (cluster.simulation.random.nextExponential() * meanDelayMillis * 1e6);
        cluster.network.linkDelayNanos = queueingDelay;
        cluster.nodes.forEach(node -> node.raftStore.syncNanos += meanDelayMillis * 2_000_000L);
        for (int count = 0; count < 12; count++) {
            probe.measureP99(DETECTION_TIME);
            assertThat(listSlowNodes()).isEmpty();
        }
        assertThat(electionTerms).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.5})
    void lateLeaderIsSlowOnlyIfItGetsLittleCpuTime(double cpuShare) {
        startCluster(6);
        leader.process.cpuShare = cpuShare;
        inject(GrayFault.SLOW_CPU, leader);
        probe.measureP99(MEASURED_TIME);
        assertThat(listSlowNodes()).isEqualTo(cpuShare < 0.3 ? List.of(leader) : List.of());
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DISK", "SLOW_CPU", "LINK_DELAY"})
    void idleNodeStaysSlowUntilItRecoversAndThenLeadsAgain(GrayFault fault) {
        startCluster(3);
        Runnable undo = inject(fault, leader);
        probe.measureP99(DETECTION_TIME);
        cluster.simulation.runFor(Duration.ofMinutes(2));
        assertThat(leader.getReport().getSlowness())
                .isEqualTo(fault == GrayFault.SLOW_DISK ? Slowness.SLOW_DISK : Slowness.SLOW_RESPONSE);
        assertThat(electionTerms).hasSize(1);

        undo.run();
        cluster.simulation.runFor(Duration.ofSeconds(25));
        assertThat(listSlowNodes()).isEmpty();
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isEqualTo(leader);
    }

    @Test
    void nodeThatKeepsRelapsingStopsGettingLeadershipBack() {
        startCluster(3);
        for (int count = 0; count < 15; count++) {
            Runnable undo = inject(GrayFault.LINK_DELAY, leader);
            cluster.simulation.runFor(DETECTION_TIME);
            undo.run();
            cluster.simulation.runFor(Duration.ofSeconds(35));
        }
        assertThat(electionTerms).hasSizeBetween(1, 5);
    }

    @Test
    void leaderWhoseDiskHangsIsReplacedWithoutAFailedRequest() {
        startCluster(3);
        leader.raftStore.syncNanos = Duration.ofHours(1).toNanos();
        probe.measureP99(DETECTION_TIME);
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isNotEqualTo(leader);
    }

    @Test
    void reportsNameTheFrontendThatCannotReachANodeUntilItCan() {
        startCluster(3);
        Runnable undo = inject(GrayFault.CUT_FROM_CLIENTS, leader);
        probe.measureP99(MEASURED_TIME);
        assertThat(cluster.client.collectNodeReports().reports().listClientsCutOffFrom(leader.id))
                .containsExactly(FRONTEND_ID);
        assertThat(cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID).getNode().findClusterHealth())
                .hasValueSatisfying(
                        health -> assertThat(health.partlyReachableNodeCount()).isOne());

        undo.run();
        probe.measureP99(DETECTION_TIME);
        forwardedCount = 0;
        probe.measureP99(DETECTION_TIME);
        assertThat(forwardedCount).isZero();
        assertThat(cluster.client.collectNodeReports().reports().listClientsCutOffFrom(leader.id))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherFollowerForwardsWhileTheOtherIsPaused(boolean pausesFirstFollower) {
        startCluster(3);
        inject(GrayFault.CUT_FROM_CLIENTS, leader);
        probe.measureP99(DETECTION_TIME);
        List<SimulatedNode> followers = cluster.getNodesExcept(leader);
        (pausesFirstFollower ? followers.getFirst() : followers.getLast()).process.pause();
        assertThat(cluster.measureTime(frontend::getValue)).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void clientAsksForNoForwardingBeforeClusterVersion4() {
        startCluster(SimulatedCluster.createAtVersion(3));
        inject(GrayFault.SLOW_CPU, leader);
        probe.measureP99(MEASURED_TIME);
        assertThat(forwardedCount).isZero();
        assertThat(cluster.findLeader(METADATA_GROUP_ID)).isNotEqualTo(leader);
    }
}
