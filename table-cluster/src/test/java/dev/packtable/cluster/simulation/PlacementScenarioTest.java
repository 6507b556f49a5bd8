package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ClusterHealth;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Cell;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import io.microraft.MembershipChangeMode;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Growing, shrinking and recovering a cluster. */
class PlacementScenarioTest {
    private static void assertZonesDistinct(TabletMap map) {
        assertThat(map.getTablets())
                .allSatisfy(tablet -> assertThat(tablet.getReplicas())
                        .extracting(nodeId -> map.findNode(nodeId).getZone())
                        .doesNotHaveDuplicates());
    }

    @Test
    void addedNodesShareTheLoadOfSplitTablets() {
        SimulatedCluster cluster = new SimulatedCluster(3, 3);
        List<Cell> cells =
                TestCells.createCells(cluster.simulation.random, ByteString.copyFromUtf8("one pool"), 3000, 1);
        cluster.client.await(cluster.client.content.write(cluster.client.process, cells));
        IntStream.range(0, 6).forEach(_ -> cluster.addNode());
        cluster.runUntilCaughtUp();
        cluster.assertFullyReplicated(cells);
        assertZonesDistinct(cluster.runUntilConverged(3));
        List<Long> cellCounts = cluster.nodes.stream()
                .map(node -> cells.stream().filter(node::hasCell).count())
                .toList();
        assertThat(cellCounts).allMatch(count -> count > 700 && count < 1300);
        assertThat(cellCounts.stream().mapToLong(Long::longValue).sum())
                .as("former replicas delete their cells")
                .isEqualTo(9000);
        cluster.client.assertRowsReadable(cells);
    }

    @ParameterizedTest
    @CsvSource({"uniform, 3, 3, 3", "uniform, 6, 6, 6", "uniform, 24, 12, 24", "one row, 12, 3, 3", "scan, 12, 3, 3"})
    void hotRowsSpreadOverNodesOnlyIfThatDividesTheirLoad(
            String pattern, int nodeCount, int minHostCount, int maxHostCount) {
        SimulatedCluster cluster = new SimulatedCluster(4, nodeCount);
        cluster.restartWithSplitBytes(4 << 20);
        // The cells are not written, so no tablet splits for its size.
        List<Cell> cells =
                TestCells.createCells(cluster.simulation.random, ByteString.copyFromUtf8("one pool"), 400, 1).stream()
                        .sorted(Comparator.comparing(Cell::key))
                        .toList();
        int initialTabletCount = cluster.runUntilConverged(3).getTablets().size();

        for (int second = 0; second < 40; second++) {
            List<Cell> readCells = switch (pattern) {
                case "uniform" -> cells;
                case "scan" -> cells.subList(10 * second, 10 * second + 10);
                default -> cells.subList(200, 201);
            };
            for (int count = 0; count < 800 / readCells.size(); count++) {
                sendRowRead(cluster, readCells);
            }
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }

        TabletMap map = cluster.runUntilConverged(3);
        assertZonesDistinct(map);
        assertThat(listHostIds(map, cells)).hasSizeBetween(minHostCount, maxHostCount);
        assertThat(map.getTablets().size() - initialTabletCount)
                .as("splits, which no merge undoes")
                .isLessThanOrEqualTo(maxHostCount == 3 ? 0 : nodeCount);
    }

    @Test
    void hotRowsSpreadBesideTabletsThatWereHotRecently() {
        SimulatedCluster cluster = new SimulatedCluster(4, 9);
        cluster.restartWithSplitBytes(4 << 20);
        cluster.runUntilConverged(3);

        for (String pool : List.of("1 pool", "2 pool", "3 pool")) {
            List<Cell> cells = TestCells.createCells(cluster.simulation.random, ByteString.copyFromUtf8(pool), 400, 1);
            for (int second = 0; second < 40; second++) {
                sendRowRead(cluster, cells);
                sendRowRead(cluster, cells);
                cluster.simulation.runFor(Duration.ofSeconds(1));
            }
            assertThat(listHostIds(cluster.runUntilConverged(3), cells))
                    .as(pool)
                    .hasSize(9);
            cluster.simulation.runFor(Duration.ofSeconds(30));
        }
    }

    private static List<String> listHostIds(TabletMap map, List<Cell> cells) {
        return cells.stream()
                .flatMap(cell ->
                        map.getContentTablet(ByteString.copyFrom(SimulatedNode.encodeKey(cell))).getReplicas().stream())
                .distinct()
                .toList();
    }

    /** Each tablet's rate is drawn again every 10 s, and is a hot one about half of the time. */
    @ParameterizedTest
    @ValueSource(ints = {4, 12})
    void movesEndUnderFluctuatingLoad(int nodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(4, nodeCount, 8);
        cluster.restartWithSplitBytes(4 << 20);
        TabletMap initialMap = cluster.runUntilConverged(3);
        List<Cell> rows = TestCells.createCells(cluster.simulation.random, 200, 1).stream()
                .collect(Collectors.toMap(
                        cell -> initialMap
                                .getContentTablet(ByteString.copyFrom(SimulatedNode.encodeKey(cell)))
                                .getId(),
                        cell -> cell,
                        (first, _) -> first,
                        TreeMap::new))
                .values()
                .stream()
                .toList();
        assertThat(rows).hasSize(8);

        assertThat(countMovesUnderFluctuatingLoad(cluster, rows, Duration.ofMinutes(2)))
                .isPositive();
        assertThat(countMovesUnderFluctuatingLoad(cluster, rows, Duration.ofMinutes(3)))
                .isZero();
    }

    private static long countMovesUnderFluctuatingLoad(SimulatedCluster cluster, List<Cell> rows, Duration duration) {
        long moveCount = 0;
        int[] rates = {};
        TabletMap map = cluster.client.collectNodeReports().map();
        for (int second = 0; second < duration.toSeconds(); second++) {
            if (second % 10 == 0) {
                rates = cluster.simulation.random.ints(rows.size(), 0, 100).toArray();
            }
            for (int index = 0; index < rows.size(); index++) {
                sendRowRead(cluster, Collections.nCopies(rates[index], rows.get(index)));
            }
            cluster.simulation.runFor(Duration.ofSeconds(1));
            TabletMap previous = map;
            map = cluster.client.collectNodeReports().map();
            moveCount += map.getTablets().stream()
                    .filter(tablet -> tablet.isContent()
                            && !tablet.getReplicas()
                                    .equals(previous.getTablet(tablet.getId()).getReplicas()))
                    .count();
        }
        return moveCount;
    }

    private static void sendRowRead(SimulatedCluster cluster, List<Cell> cells) {
        var _ = cluster.client.content.readRows(
                cluster.client.process,
                cells.stream().map(cell -> cell.key().row()).toList());
    }

    @Test
    void everyInitialMemberCanBeReplacedWhileClientsWork() {
        SimulatedCluster cluster = new SimulatedCluster(5, 3);
        SimulatedClient client = cluster.client;
        Workload workload = new Workload(cluster);
        assertThatThrownBy(() -> client.await(client.admin.removeNode(client.process, "node-0")))
                .hasMessageContaining("add a node first");
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.runUntilCaughtUp();
        cluster.nodes.getFirst().kill();
        for (SimulatedNode initialMember : cluster.nodes.subList(0, 3)) {
            client.await(client.admin.removeNode(client.process, initialMember.id));
            initialMember.kill();
        }
        workload.stop();
        assertThat(cluster.runUntilConverged(3).getNodes())
                .extracting(NodeRecord::getId)
                .containsExactlyInAnyOrder("node-3", "node-4", "node-5");
        cluster.assertFullyReplicated(workload.acknowledgedCells);
    }

    @Test
    void idleClientAndEmptiedNodeFindClusterWithoutInitialMembers() {
        SimulatedCluster cluster = new SimulatedCluster(5, 3);
        SimulatedClient idle = new SimulatedClient(cluster, "idle");
        idle.putValue("value");
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.runUntilCaughtUp();
        for (SimulatedNode node : cluster.nodes.subList(0, 3)) {
            cluster.client.await(cluster.client.admin.removeNode(cluster.client.process, node.id));
            node.kill();
        }
        assertThat(idle.getValue()).isEqualTo("value");

        cluster.nodes.getLast().emptyDisk();
        cluster.nodes.getLast().start();
        cluster.runUntilCaughtUp();
    }

    @Test
    void lostZoneIsReplicatedElsewhereAndUsedAgainWhenItReturns() {
        SimulatedCluster cluster = new SimulatedCluster(6, 6);
        List<Cell> cells = cluster.client.writeNewCells(100);
        List<SimulatedNode> zone = List.of(cluster.nodes.get(0), cluster.nodes.get(3));
        zone.forEach(SimulatedNode::kill);
        cluster.assertFullyReplicated(cells);
        zone.forEach(SimulatedNode::start);
        cluster.runUntilCaughtUp();
        cluster.assertFullyReplicated(cells);
        assertZonesDistinct(cluster.runUntilConverged(3));
    }

    @Test
    void singleNodeGrowsToThreeReplicas() {
        SimulatedCluster cluster = new SimulatedCluster(7, 1);
        List<Cell> cells = cluster.client.writeNewCells(100);
        cluster.client.putValue("value");
        cluster.nodes.getFirst().kill();
        cluster.nodes.getFirst().start();
        cluster.addNode();
        cluster.addNode();
        cluster.assertFullyReplicated(cells);
        cluster.nodes.getFirst().kill();
        assertThat(cluster.client.getValue()).isEqualTo("value");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorRecoversTabletsFromTheLastReplica(boolean lostNodesReturnEmpty) {
        SimulatedCluster cluster = new SimulatedCluster(8, 3);
        SimulatedClient client = cluster.client;
        SimulatedNode survivor = cluster.nodes.get(1);
        List<Cell> cells = client.writeNewCells(100);
        client.putValue("kept");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        survivor.kill();
        long lostVersion = ((WriteResult.Applied) client.await(client.startPut("lost"))).version();
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::emptyDisk);
        survivor.start();
        cluster.getNodesExcept(survivor).forEach(lostNodesReturnEmpty ? SimulatedNode::start : _ -> cluster.addNode());
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThatThrownBy(client::getValue).as("no recovery runs by itself").isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> client.await(client.admin.recoverTablet(client.process, 1)))
                .hasMessageContaining("placement tablet 0 first");
        assertThat(client.content.getGeneration()).isZero();

        for (Tablet tablet : cluster.initialMap.getTablets()) {
            assertThat(client.await(client.admin.recoverTablet(client.process, tablet.getId()))
                            .survivorId())
                    .isEqualTo(survivor.id);
        }
        cluster.assertFullyReplicated(cells);
        survivor.kill();
        client.assertRowsReadable(cells);
        assertThat(client.content.getGeneration()).isPositive();
        assertThat(client.getValue()).isEqualTo("kept");
        assertThat(((WriteResult.Applied) client.await(client.startPut("next"))).version())
                .isGreaterThan(lostVersion);
    }

    /** Some returns fall between the node's removal from a Raft group and the end of that move. */
    @Test
    void deadNodeMayReturnAtAnyStepOfItsReplacement() {
        for (int delayMillis = 0; delayMillis < 8000; delayMillis += 200) {
            SimulatedCluster cluster = new SimulatedCluster(delayMillis, 4);
            SimulatedNode onlyNodeOfZone = cluster.nodes.get(1);
            // Replaces the node's initial endpoints, which MicroRaft itself refuses to add again.
            onlyNodeOfZone.emptyDisk();
            onlyNodeOfZone.start();
            cluster.runUntilCaughtUp();
            cluster.client.putValue("value");
            onlyNodeOfZone.kill();
            cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.plusMillis(delayMillis));
            // The node answers pings before it can fetch a map, so it skips the maps that do not name it.
            cluster.network.interceptor = (_, request) ->
                    request.getPing().getHeartbeat().getNodeId().equals(onlyNodeOfZone.id)
                            ? Duration.ofDays(1)
                            : Duration.ZERO;
            onlyNodeOfZone.start();
            cluster.simulation.runFor(Duration.ofSeconds(5));
            cluster.network.interceptor = (_, _) -> Duration.ZERO;
            cluster.runUntilCaughtUp();
            assertZonesDistinct(cluster.runUntilConverged(3));
            cluster.nodes.get(2).kill();
            cluster.client.putValue("next");
        }
    }

    @Test
    void cancelledAdditionOfReplicaEnds() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1);
        cluster.network.interceptor = (_, request) -> request.hasJoinGroup() ? Duration.ofDays(1) : Duration.ZERO;
        SimulatedNode destination = cluster.addNode();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        destination.kill();
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(2));
        cluster.network.interceptor = (_, _) -> Duration.ZERO;

        destination.start();
        cluster.addNode();

        assertZonesDistinct(cluster.runUntilConverged(3));
    }

    /** The leader acknowledges the promotion for the source, whose match index then exceeds its log. */
    @Test
    void laggingSourceCatchesUpIfTheDestinationDiesAtItsPromotion() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        List<String> replicaIds =
                cluster.initialMap.getTablet(SimulatedCluster.METADATA_GROUP_ID).getReplicas();
        SimulatedNode source = cluster.getNode(replicaIds.getLast());
        SimulatedNode destination = cluster.addNodeInZoneOf(source);
        source.kill();
        cluster.client.putValue("missed");
        cluster.network.interceptor = (_, request) -> {
            if (ZoneLossDuringMoveTest.hasMembershipChange(request, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)) {
                destination.kill();
            }
            return Duration.ZERO;
        };
        cluster.simulation.runUntil("the promotion is sent", () -> !destination.isRunning());
        cluster.client.putValue("after the promotion");

        source.start();

        cluster.runUntilConverged(3);
        cluster.getNode(replicaIds.get(1)).kill();
        assertThat(cluster.client.getValue()).isEqualTo("after the promotion");
        cluster.client.putValue("needs the source");
    }

    @Test
    void groupMoveEndsIfAnotherReplicaDiesAsLearner() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedClient client = cluster.client;
        SimulatedNode leader = cluster.findLeader(SimulatedCluster.METADATA_GROUP_ID);
        SimulatedNode source = cluster.getNodesExcept(leader).getFirst();
        SimulatedNode emptied = cluster.getNodesExcept(leader).getLast();
        client.putValue("value");
        cluster.addNodeInZoneOf(source);
        cluster.addNodeInZoneOf(emptied);
        cluster.runUntilConverged(3);
        cluster.network.interceptor = (_, request) -> request.hasJoinGroup() ? Duration.ofDays(1) : Duration.ZERO;
        CompletableFuture<Done> removal = client.admin.removeNode(client.process, source.id);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.network.interceptor = (targetId, request) -> (request.hasRaft() && targetId.equals(emptied.id))
                        || (request.hasJoinGroup()
                                && !request.getJoinGroup()
                                        .getEndpoint()
                                        .getNodeId()
                                        .equals(emptied.id))
                ? Duration.ofDays(1)
                : Duration.ZERO;
        emptied.emptyDisk();
        emptied.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        emptied.kill();
        cluster.network.interceptor = (_, _) -> Duration.ZERO;

        client.await(removal);
        cluster.runUntilConverged(3);
        assertThat(client.getValue()).isEqualTo("value");
    }

    @Test
    void groupMoveEndsIfItsSourceAndDestinationDieAsLearners() {
        long groupId = SimulatedCluster.METADATA_GROUP_ID;
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedClient client = cluster.client;
        SimulatedNode source =
                cluster.getNodesExcept(cluster.findLeader(groupId)).getFirst();
        client.putValue("value");
        cluster.network.interceptor = (_, request) ->
                request.getTabletId() == groupId && request.getJoinGroup().getLastLogIndex() > 0
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
        source.emptyDisk();
        source.start();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        source.kill();
        SimulatedNode destination = cluster.addNodeInZoneOf(source);
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(3));
        assertThat(client.collectNodeReports().map().getTablet(groupId).findDestination())
                .contains(destination.id);

        destination.kill();
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        cluster.addNodeInZoneOf(source);

        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(2));
        cluster.runUntilConverged(3);
        assertThat(client.getValue()).isEqualTo("value");
    }

    @Test
    void removalRequestedWithoutPlacementQuorumWaitsForIt() {
        SimulatedCluster fourNodes = new SimulatedCluster(1, 4);
        SimulatedClient operator = new SimulatedClient(fourNodes, "operator");
        var killedNodes = fourNodes.nodes.subList(1, 4);
        killedNodes.forEach(SimulatedNode::kill);
        CompletableFuture<Done> removal = operator.admin.removeNode(operator.process, "node-3");
        fourNodes.simulation.runFor(SimulatedClient.DEADLINE.multipliedBy(2));
        assertThat(removal).isNotDone();
        killedNodes.forEach(SimulatedNode::start);
        operator.await(removal);
        assertThat(operator.collectNodeReports().map().getHostedTablets("node-3"))
                .isEmpty();
    }

    @Test
    void acceptedRemovalWaitsThroughLossOfPlacementQuorum() {
        SimulatedCluster fourNodes = new SimulatedCluster(1, 4);
        SimulatedClient operator = fourNodes.client;
        CompletableFuture<Done> removal = operator.admin.removeNode(operator.process, "node-3");
        fourNodes.simulation.runFor(Duration.ofMillis(200));
        fourNodes.nodes.forEach(SimulatedNode::kill);
        SimulatedClient withoutMap = new SimulatedClient(fourNodes, "without-map");
        assertThatThrownBy(() -> withoutMap.await(withoutMap.admin.removeNode(withoutMap.process, "node-3")))
                .isInstanceOf(UnavailableException.class);
        fourNodes.simulation.runFor(SimulatedClient.DEADLINE);
        assertThat(removal).isNotDone();
        fourNodes.nodes.forEach(SimulatedNode::start);
        operator.await(removal);
        assertThat(operator.collectNodeReports().map().getHostedTablets("node-3"))
                .isEmpty();
    }

    @Test
    void placementLeaderCountsDegradedTabletsAndLostQuorums() {
        SimulatedCluster cluster = new SimulatedCluster(7, 6);
        SimulatedNode leader = cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID);
        assertThat(leader.getNode().findClusterHealth()).contains(new ClusterHealth(0, 0, 0, 0, 0));
        assertThat(cluster.getNodesExcept(leader))
                .allMatch(node -> node.getNode().findClusterHealth().isEmpty());

        List<String> placementIds =
                cluster.initialMap.getTablet(TabletMap.PLACEMENT_GROUP_ID).getReplicas();
        cluster.nodes.stream().filter(node -> !placementIds.contains(node.id)).forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        List<Long> liveCounts = cluster.client.collectNodeReports().map().getTablets().stream()
                .map(tablet -> tablet.getReplicas().stream()
                        .filter(placementIds::contains)
                        .count())
                .toList();
        ClusterHealth health = leader.getNode().findClusterHealth().orElseThrow();
        assertThat(health.unreachableNodeCount()).isEqualTo(3);
        assertThat(liveCounts).filteredOn(count -> count < 3).hasSize(health.degradedTabletCount());
        assertThat(liveCounts).filteredOn(count -> count < 2).isNotEmpty().hasSize(health.tabletsWithoutQuorumCount());
    }

    @Test
    void nodeIsRedundantOnlyWhileBothOtherReplicasAreReady() {
        SimulatedCluster cluster = new SimulatedCluster(8, 3);
        SimulatedNode full = cluster.nodes.getFirst();
        cluster.client.writeNewCells(10);
        full.emptyDisk();
        full.freeDiskBytes = 0;
        full.start();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(full.getReport().getReady()).isFalse();
        assertThat(full.getNode().isRedundant()).isTrue();

        cluster.nodes.getLast().kill();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(full.getNode().isRedundant()).isFalse();
    }
}
