package dev.packtable.cluster.simulation;

import static dev.packtable.cluster.simulation.SimulatedCluster.METADATA_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.JoinGroup;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.raft.StoredStates;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Counters;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits of metadata groups. {@link RandomScheduleTest} runs them beside random faults. */
class GroupSplitTest {
    private static final long CHILD_ID = HashRange.getGroupId(1, 1);
    private static final ByteString KEPT_PARTITION = findPartition(true);
    private static final ByteString MOVED_PARTITION = findPartition(false);

    private final SimulatedCluster cluster = createCluster();
    private final SimulatedClient client = cluster.client;

    private static SimulatedCluster createCluster() {
        SimulatedCluster cluster = SimulatedCluster.createAtVersion(4, 1, 3, SimulatedCluster.TINY_LIMITS);
        // Leadership passes to the preferred replica after 10 s.
        cluster.simulation.runFor(Duration.ofSeconds(12));
        return cluster;
    }

    private static ByteString findPartition(boolean staysInParent) {
        return IntStream.range(0, 100)
                .mapToObj(index -> ByteString.copyFromUtf8("partition/" + index))
                .filter(name -> new HashRange(METADATA_GROUP_ID, 1).contains(name) == staysInParent)
                .findFirst()
                .orElseThrow();
    }

    private static CompletableFuture<WriteResult> startWrite(
            SimulatedClient writer, ByteString partition, Mutation mutation) {
        return writer.metadata.write(writer.process, partition, List.of(), List.of(mutation));
    }

    private void putValue(ByteString partition, String value) {
        client.await(
                startWrite(client, partition, new Mutation.Put(SimulatedClient.KEY, ByteString.copyFromUtf8(value))));
    }

    private static ReadResult readCells(SimulatedClient reader, ByteString partition) {
        return reader.await(reader.metadata.read(reader.process, partition, List.of(RangeQuery.ofRange(KeyRange.ALL))));
    }

    private static String getValue(SimulatedClient reader, ByteString partition) {
        return readCells(reader, partition).findFirst(0).orElseThrow().value().toStringUtf8();
    }

    private void splitGroup() {
        cluster.requestGroupCount(2);
        cluster.runUntilGroupCount(2);
    }

    /** Returns a follower of the parent that does not lead the placement group either. */
    private SimulatedNode findFollower() {
        SimulatedNode placementLeader = cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID);
        return cluster.getNodesExcept(cluster.findLeader(METADATA_GROUP_ID)).stream()
                .filter(node -> !node.equals(placementLeader))
                .findFirst()
                .orElseThrow();
    }

    private void truncateParentLog() {
        // The leader keeps its log for a follower that has answered within 10 s.
        cluster.simulation.runFor(Duration.ofSeconds(12));
        IntStream.range(0, 200).forEach(index -> putValue(KEPT_PARTITION, "x".repeat(100) + index));
    }

    private void recoverTablets() {
        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    @Execution(ExecutionMode.CONCURRENT)
    void noRequestFailsWhereverANodeCrashes(int nodeIndex) {
        int writeIndex = 0;
        while (splitWithCrash(nodeIndex, writeIndex)) {
            writeIndex++;
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(10);
    }

    /** Returns false if the split ended before the node made the write at {@code writeIndex}. */
    private static boolean splitWithCrash(int nodeIndex, int writeIndex) {
        SimulatedCluster cluster = SimulatedCluster.createAtVersion(4, 1, 3, SimulatedCluster.TINY_LIMITS);
        CellWorkload cells = new CellWorkload(cluster, 6);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        BooleanSupplier hasCrashed = CrashPointTest.scheduleCrash(cluster, nodeIndex, writeIndex);
        cluster.client.await(cluster.client.admin.splitMetadata(cluster.client.process, 2));
        boolean hasCrashedInSplit = hasCrashed.getAsBoolean();
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cells.stop();
        assertThat(cells.getFailures()).as("crash at write %d", writeIndex).isEmpty();
        cells.assertReplicasAreEqual();
        return hasCrashedInSplit;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noReadWaitsForAnElectionTimeout(long seed) {
        SimulatedCluster idle = new SimulatedCluster(seed, 3);
        idle.simulation.runFor(Duration.ofSeconds(12));
        CompletableFuture<Done> split = idle.client.admin.splitMetadata(idle.client.process, 2);
        Duration slowest = Duration.ZERO;
        while (!split.isDone()) {
            slowest =
                    Collections.max(List.of(slowest, idle.measureTime(() -> readCells(idle.client, MOVED_PARTITION))));
        }
        idle.client.await(split);
        assertThat(slowest).isLessThan(Duration.ofMillis(100));
    }

    /** A replica deletes itself after the status INVALID. */
    @Test
    void nodeWhoseMapLacksTheChildOnlyRefusesItsMembers() {
        Request join = Request.newBuilder()
                .setTabletId(CHILD_ID)
                .setJoinGroup(JoinGroup.getDefaultInstance())
                .build();
        Reply reply = client.await(
                cluster.createTransport("peer").call(cluster.nodes.getFirst().record, join, SimulatedClient.DEADLINE));
        assertThat(reply.getStatus()).isEqualTo(Status.REFUSED);
    }

    @Test
    void childContinuesTheVersionsOfItsCells() {
        putValue(MOVED_PARTITION, "before");
        ReadResult before = readCells(client, MOVED_PARTITION);
        splitGroup();
        ReadResult after = readCells(client, MOVED_PARTITION);
        assertThat(after.cells()).isEqualTo(before.cells());
        assertThat(after.version()).isBetween(before.version(), before.version() + 10);
    }

    @Test
    void writeWhoseResponseIsLostAcrossTheSplitIsAppliedOnce() {
        putValue(KEPT_PARTITION, "value");
        SimulatedClient writer = new SimulatedClient(cluster, "writer");
        readCells(writer, MOVED_PARTITION);
        cluster.nodes.forEach(node -> cluster.network.cutOneWay(node.id, writer.id));
        CompletableFuture<WriteResult> write =
                startWrite(writer, MOVED_PARTITION, new Mutation.Increment(SimulatedClient.KEY, 1));
        splitGroup();
        cluster.network.heal();
        assertThat(writer.await(write).isApplied()).isTrue();
        assertThat(Counters.decodeValue(readCells(writer, MOVED_PARTITION)
                        .findFirst(0)
                        .orElseThrow()
                        .value()))
                .isEqualTo(1);
    }

    @Test
    void readOfTheParentsOutboxRevealsTheChild() {
        Mutation mark = new Mutation.PutInOutbox(SimulatedClient.KEY, ByteString.EMPTY);
        client.await(startWrite(client, MOVED_PARTITION, mark));
        SimulatedClient reader = new SimulatedClient(cluster, "reader");
        ReadResult before = readCells(reader, Outbox.getPartition(0));
        cluster.network.interceptor = (_, request) ->
                request.getPing().hasClient() && !request.getPing().getIncludeReport()
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
        splitGroup();
        client.await(startWrite(client, MOVED_PARTITION, mark));
        assertThat(reader.await(reader.metadata.getTabletCount(reader.process))).isEqualTo(1);
        assertThat(readCells(reader, Outbox.getPartition(0)).cells()).isEqualTo(before.cells());
        assertThat(reader.await(reader.metadata.getTabletCount(reader.process))).isEqualTo(2);
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        assertThat(readCells(reader, Outbox.getPartition(1))
                        .findFirst(0)
                        .orElseThrow()
                        .version())
                .isGreaterThan(before.version());
    }

    @Test
    void replicaThatSkipsTheSplitStillVotesInTheChild() {
        putValue(MOVED_PARTITION, "kept");
        SimulatedNode stale = findFollower();
        stale.kill();
        splitGroup();
        truncateParentLog();
        cluster.getNodesExcept(stale).getFirst().emptyDisk();
        stale.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(getValue(client, MOVED_PARTITION)).isEqualTo("kept");
    }

    @Test
    void replicaThatStoredTheSplitAppliesItBeforeASnapshot() {
        putValue(MOVED_PARTITION, "kept");
        SimulatedNode stale = findFollower();
        cluster.network.interceptor = (targetId, request) -> {
            if (targetId.equals(stale.id)
                    && request.getTabletId() == METADATA_GROUP_ID
                    && request.getRaft().getEntriesCount() > 0) {
                cluster.simulation.schedule(0, () -> cluster.isolateFromNodes(stale));
            }
            return Duration.ZERO;
        };
        cluster.simulation.runFor(Duration.ofSeconds(2));
        splitGroup();
        truncateParentLog();
        // The child can neither elect a leader nor send a snapshot.
        cluster.network.interceptor =
                (_, request) -> request.getTabletId() == CHILD_ID ? Duration.ofDays(1) : Duration.ZERO;
        cluster.network.heal();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        MetadataRead read = MetadataRead.newBuilder()
                .setPartition(MOVED_PARTITION)
                .addQueries(MetadataRead.Query.newBuilder().setLimit(1))
                .build();
        assertThat(StoredStates.readAfterReplay(stale.raftStore, CHILD_ID, List.of(read))
                        .getFirst()
                        .getMatches(0)
                        .getCellsList())
                .hasSize(1);
    }

    @Test
    void returningDiskCreatesNoMemberThatTheChildHasReplaced() {
        putValue(MOVED_PARTITION, "kept");
        SimulatedNode node = findFollower();
        node.kill();
        Runnable restoreDisk = node.takeImage(false);
        splitGroup();
        node.emptyDisk();
        cluster.network.interceptor = (_, request) ->
                request.getTabletId() == METADATA_GROUP_ID && request.hasJoinGroup()
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
        node.start();
        cluster.pollUntil(
                "the child admits the empty store",
                () -> node.getReport().getReplicasList().stream()
                        .anyMatch(replica -> replica.getTabletId() == CHILD_ID && replica.getCaughtUp()));
        restoreDisk.run();
        Set<Long> joiningTokens = new HashSet<>();
        cluster.network.interceptor = (_, request) -> {
            if (request.getTabletId() == CHILD_ID
                    && request.getJoinGroup().getEndpoint().getNodeId().equals(node.id)) {
                joiningTokens.add(request.getJoinGroup().getEndpoint().getToken());
            }
            return Duration.ZERO;
        };
        node.start();
        cluster.runUntilConverged(3);
        assertThat(joiningTokens).isNotEmpty().doesNotContain(0L);
        assertThat(getValue(client, MOVED_PARTITION)).isEqualTo("kept");
    }

    @Test
    void survivorFromBeforeTheSplitRecoversBothGroups() {
        putValue(KEPT_PARTITION, "parent");
        putValue(MOVED_PARTITION, "child");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        SimulatedNode survivor = findFollower();
        cluster.network.interceptor = (targetId, request) ->
                targetId.equals(survivor.id) && request.getTabletId() == METADATA_GROUP_ID
                        ? Duration.ofDays(1)
                        : Duration.ZERO;
        splitGroup();
        putValue(MOVED_PARTITION, "lost");
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::emptyDisk);
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        client.await(client.admin.recoverTablet(client.process, TabletMap.PLACEMENT_GROUP_ID));
        assertThatThrownBy(() -> client.await(client.admin.recoverTablet(client.process, CHILD_ID)))
                .hasMessageContaining("recover that tablet first");
        recoverTablets();
        assertThat(getValue(client, KEPT_PARTITION)).isEqualTo("parent");
        assertThat(getValue(client, MOVED_PARTITION)).isEqualTo("child");
        ReadResult moved = readCells(client, MOVED_PARTITION);
        assertThat(MetadataTable.mayBeReverted(moved.findFirst(0).orElseThrow(), moved.version()))
                .isTrue();
        cluster.runUntilConverged(3);
        cluster.nodes.forEach(node -> StoredStates.assertEachCellHasOneReplica(node.raftStore));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12, 16, 24, 50, 200, 800})
    void lossOfTwoNodesDuringTheSplitIsRecovered(int delayMillis) {
        putValue(KEPT_PARTITION, "parent");
        putValue(MOVED_PARTITION, "child");
        SimulatedNode survivor = cluster.findLeader(METADATA_GROUP_ID);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.requestGroupCount(2);
        AtomicBoolean isProposed = new AtomicBoolean();
        cluster.network.interceptor = (_, request) -> {
            isProposed.compareAndSet(
                    false,
                    request.getTabletId() == METADATA_GROUP_ID
                            && request.getRaft().getEntriesCount() > 0);
            return Duration.ZERO;
        };
        cluster.simulation.runUntil("the leader has appended the split", isProposed::get);
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));
        cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        recoverTablets();
        assertThat(getValue(client, KEPT_PARTITION)).isEqualTo("parent");
        putValue(KEPT_PARTITION, "recovered");
        assertThat(getValue(client, MOVED_PARTITION)).isEqualTo("child");
        putValue(MOVED_PARTITION, "recovered");
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runUntilConverged(3);
        assertThat(getValue(new SimulatedClient(cluster, "reader"), MOVED_PARTITION))
                .isEqualTo("recovered");
        cluster.nodes.forEach(node -> StoredStates.assertEachCellHasOneReplica(node.raftStore));
    }

    @Test
    void lossBeforeTheSplitIsDetectedAfterIt() {
        SimulatedClient witness = new SimulatedClient(cluster, "witness");
        List<Runnable> images =
                cluster.nodes.stream().map(node -> node.takeImage(true)).toList();
        witness.await(startWrite(witness, MOVED_PARTITION, new Mutation.Increment(SimulatedClient.KEY, 1)));
        images.forEach(Runnable::run);
        cluster.nodes.forEach(SimulatedNode::start);
        splitGroup();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThatThrownBy(() -> readCells(witness, MOVED_PARTITION)).hasMessageContaining("lost acknowledged writes");
    }

    @Test
    void splitNeedsClusterVersion4() {
        SimulatedClient oldClient = SimulatedCluster.createAtVersion(3).client;
        assertThatThrownBy(() -> oldClient.await(oldClient.admin.splitMetadata(oldClient.process, 2)))
                .hasMessageContaining("cluster version 4");
    }

    @Test
    void growingGroupsSplitAndSpreadWithoutAnOperator() {
        cluster.restartWithSplitBytes(4 << 10);
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.runUntilConverged(3);
        CellWorkload cells = new CellWorkload(cluster, 12);
        cluster.pollUntil(
                "the groups split", () -> client.collectNodeReports().map().getMetadataGroupCount() >= 4);
        cells.stop();
        assertThat(cells.getFailures()).isEmpty();
        cells.assertReplicasAreEqual();
        TabletMap map = cluster.runUntilConverged(3);
        assertThat(map.getMetadataGroupCount()).isLessThan(8);
        assertThat(cluster.nodes)
                .allMatch(node -> map.getHostedTablets(node.id).stream()
                        .anyMatch(tablet -> tablet.getTableName().equals("metadata")));
    }

    @Test
    void clusterOf48NodesGetsTwoGroupsPerRoot() {
        new SimulatedCluster(1, 2 * HashRange.ROOT_COUNT).runUntilGroupCount(2);
    }
}
