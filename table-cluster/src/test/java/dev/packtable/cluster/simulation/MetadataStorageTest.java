package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.raft.StoredStates;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints, snapshot transfers and recoveries of a metadata tablet, before and after the finalization of cluster version 4. */
class MetadataStorageTest {
    private static final long GROUP_ID = SimulatedCluster.METADATA_GROUP_ID;

    private static SimulatedCluster createCluster(int clusterVersion) {
        return SimulatedCluster.createAtVersion(clusterVersion, 1, 3, SimulatedCluster.TINY_LIMITS);
    }

    private static CompletableFuture<WriteResult> startPut(SimulatedClient client, int keyIndex) {
        ByteString key = ByteString.copyFromUtf8("cell-" + keyIndex);
        return client.metadata.write(client.process, ByteString.EMPTY, List.of(), List.of(new Mutation.Put(key, key)));
    }

    private static void putCells(SimulatedClient client, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index += 20) {
            IntStream.range(index, Math.min(index + 20, endIndex))
                    .mapToObj(keyIndex -> startPut(client, keyIndex))
                    .toList()
                    .forEach(client::await);
        }
    }

    private static void assertCellCount(SimulatedClient client, int expectedCount) {
        assertThat(client.await(client.metadata.read(
                                client.process, ByteString.EMPTY, List.of(RangeQuery.ofRange(KeyRange.ALL))))
                        .cells()
                        .getFirst())
                .hasSize(expectedCount)
                .allMatch(cell -> cell.key().equals(cell.value()));
    }

    /** Returns the indexes of the snapshots whose chunks are sent from now on. */
    private static Set<Long> recordSnapshotIndexes(SimulatedCluster cluster, Duration chunkDelay) {
        Set<Long> indexes = new HashSet<>();
        cluster.network.interceptor = (_, request) -> {
            if (request.getTabletId() != GROUP_ID || !request.getRaft().getHasSnapshotState()) {
                return Duration.ZERO;
            }
            indexes.add(request.getRaft().getSnapshot().getIndex());
            return chunkDelay;
        };
        return indexes;
    }

    /** The node loses the Raft write at {@code writeIndex} and all later pending ones, and restarts after 1 s. */
    private static BooleanSupplier scheduleCrash(
            SimulatedCluster cluster, SimulatedNode node, int writeIndex, boolean rollsBack) {
        AtomicInteger writeCount = new AtomicInteger();
        node.raftStore.beforeSync = () -> {
            if (writeCount.getAndIncrement() == writeIndex) {
                node.kill();
                cluster.simulation.schedule(Duration.ofSeconds(1).toNanos(), () -> {
                    if (rollsBack) {
                        node.dropCheckpointsUnlessFinalized();
                    }
                    node.start();
                });
            }
        };
        return () -> {
            node.raftStore.beforeSync = () -> {};
            cluster.simulation.runFor(Duration.ofSeconds(1));
            return writeCount.get() > writeIndex;
        };
    }

    /** Covers the receipt of each chunk, the import, the following checkpoints and, at version 3, the stored snapshots. */
    @ParameterizedTest
    @CsvSource({"3, false, false", "3, false, true", "3, true, true", "4, false, false", "4, true, false"})
    void transferSurvivesEveryCrash(int clusterVersion, boolean crashesLeader, boolean rollsBack) {
        int writeIndex = 0;
        for (boolean hasCrashed = true; hasCrashed; writeIndex++) {
            SimulatedCluster cluster = createCluster(clusterVersion);
            // Leadership returns to the first replica meanwhile.
            cluster.simulation.runFor(Duration.ofSeconds(12));
            SimulatedNode leader = cluster.findLeader(GROUP_ID);
            SimulatedNode follower = cluster.getNodesExcept(leader).getFirst();
            follower.kill();
            // The leader keeps its log for a follower that it has heard from lately.
            cluster.simulation.runFor(Duration.ofSeconds(11));
            putCells(cluster.client, 0, 100);
            Set<Long> snapshotIndexes = recordSnapshotIndexes(cluster, Duration.ZERO);
            BooleanSupplier endCrash = scheduleCrash(cluster, crashesLeader ? leader : follower, writeIndex, rollsBack);
            follower.start();
            cluster.simulation.runFor(Duration.ofSeconds(2));
            putCells(cluster.client, 100, 140);
            hasCrashed = endCrash.getAsBoolean();
            cluster.runUntilConverged(3);

            assertThat(snapshotIndexes).isNotEmpty();
            MetadataRead readAll = MetadataRead.newBuilder()
                    .addQueries(MetadataRead.Query.newBuilder().setLimit(1000))
                    .build();
            assertThat(cluster.nodes)
                    .allSatisfy(
                            node -> assertThat(StoredStates.readAfterReplay(node.raftStore, GROUP_ID, List.of(readAll))
                                            .getFirst()
                                            .getMatches(0)
                                            .getCellsCount())
                                    .isEqualTo(140));
            assertCellCount(cluster.client, 140);
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(10);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "4, false"})
    void recoverySurvivesEveryCrash(int clusterVersion, boolean rollsBack) {
        int writeIndex = 0;
        for (boolean hasCrashed = true; hasCrashed; writeIndex++) {
            SimulatedCluster cluster = createCluster(clusterVersion);
            SimulatedClient client = cluster.client;
            putCells(client, 0, 100);
            cluster.simulation.runFor(Duration.ofSeconds(1));
            SimulatedNode survivor = cluster.nodes.getFirst();
            cluster.getNodesExcept(survivor).forEach(SimulatedNode::kill);
            cluster.simulation.runFor(Duration.ofSeconds(5));
            client.await(client.admin.recoverTablet(client.process, TabletMap.PLACEMENT_GROUP_ID));
            cluster.simulation.runFor(Duration.ofSeconds(3));

            BooleanSupplier endCrash = scheduleCrash(cluster, survivor, writeIndex, rollsBack);
            cluster.pollUntil("the tablet is recovered", () -> {
                var _ = client.admin.recoverTablet(client.process, GROUP_ID);
                cluster.simulation.runFor(Duration.ofSeconds(7));
                return survivor.isRunning()
                        && survivor.getReport().getReplicas((int) GROUP_ID).getLeader();
            });
            hasCrashed = endCrash.getAsBoolean();
            assertCellCount(client, 100);
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(4);
    }

    /** The transfer lasts for hundreds of checkpoints. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void oneTransferIsEnoughBesideAThousandWritesPerSecond(int clusterVersion) {
        SimulatedCluster cluster = SimulatedCluster.createAtVersion(
                clusterVersion, 1, 3, new MetadataLimits(1 << 20, 4 << 10, 2 << 10, 16 << 10, 1024));
        SimulatedClient client = cluster.client;
        putCells(client, 0, 4000);
        SimulatedNode follower =
                cluster.getNodesExcept(cluster.findLeader(GROUP_ID)).getFirst();
        Set<Long> snapshotIndexes = recordSnapshotIndexes(cluster, Duration.ofMillis(100));
        follower.emptyDisk();
        follower.start();

        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        while (!follower.isCaughtUp() && writes.size() < 30_000) {
            writes.add(startPut(client, 4000 + writes.size()));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(writes.size()).isBetween(3000, 29_999);
        assertThat(snapshotIndexes).hasSize(1);
        writes.forEach(client::await);
        assertCellCount(client, 4000 + writes.size());
    }

    @Test
    void followerThatLacksLittleOfALargeStateGetsTheStoredLog() {
        SimulatedCluster cluster = createCluster(4);
        SimulatedClient client = cluster.client;
        client.putValue("x".repeat(400_000));
        SimulatedNode follower =
                cluster.getNodesExcept(cluster.findLeader(GROUP_ID)).getFirst();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        follower.kill();
        putCells(client, 0, 10 * SimulatedCluster.TINY_LIMITS.snapshotInterval());
        Set<Long> snapshotIndexes = recordSnapshotIndexes(cluster, Duration.ZERO);

        follower.start();
        cluster.runUntilCaughtUp();

        assertThat(snapshotIndexes).isEmpty();
    }

    @Test
    void newLeaderCommitsAnEntryThatItSendsOnlyFromTheStoredLog() {
        SimulatedCluster cluster =
                SimulatedCluster.createAtVersion(4, 1, 3, new MetadataLimits(1 << 20, 1 << 20, 1 << 20, 1 << 20, 64));
        SimulatedNode leader = cluster.findLeader(GROUP_ID);
        SimulatedNode follower = cluster.getNodesExcept(leader).getFirst();
        follower.kill();
        putCells(cluster.client, 0, 200);
        leader.kill();
        follower.start();

        assertCellCount(cluster.client, 200);
    }

    @Test
    void readThatExceedsTheHeapLimitIsRefusedAndTheGroupGoesOn() {
        SimulatedCluster cluster = createCluster(4);
        SimulatedClient client = cluster.client;
        for (int index = 0; index < 20; index++) {
            Mutation put = new Mutation.Put(
                    ByteString.copyFromUtf8("large" + index), ByteString.copyFrom(new byte[1_000_000]));
            client.await(client.metadata.write(client.process, ByteString.EMPTY, List.of(), List.of(put)));
        }
        IntFunction<ReadResult> read = limit -> client.await(client.metadata.read(
                client.process, ByteString.EMPTY, List.of(new RangeQuery(KeyRange.ALL, 0, limit))));

        assertThatThrownBy(() -> read.apply(100))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("the metadata read needs more than 16777216 bytes");
        assertThat(read.apply(10).cells().getFirst()).hasSize(10);
    }

    @Test
    void finalizationDeletesTheStoredSnapshots() {
        SimulatedCluster cluster = createCluster(3);
        putCells(cluster.client, 0, 200);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Predicate<SimulatedNode> hasSnapshot = node ->
                !node.raftStore.entries.subMap(new byte[] {3}, new byte[] {4}).isEmpty();
        assertThat(cluster.nodes).allMatch(hasSnapshot);

        cluster.client.await(cluster.client.admin.finalizeUpgrade(cluster.client.process));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.nodes).noneMatch(hasSnapshot);
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        assertCellCount(cluster.client, 200);
    }

    @Test
    void followerWithASlowStateMachineBoundsItsLogAndCatchesUpLater() {
        SimulatedCluster cluster = createCluster(4);
        SimulatedNode follower =
                cluster.getNodesExcept(cluster.findLeader(GROUP_ID)).getFirst();
        long normalDelayNanos = follower.stateThreadDelayNanos;
        follower.stateThreadDelayNanos = Duration.ofSeconds(20).toNanos();
        putCells(cluster.client, 0, 6000);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        LongSupplier lastLogIndex =
                () -> follower.getReport().getReplicas((int) GROUP_ID).getLastLogIndex();
        assertThat(lastLogIndex.getAsLong()).isBetween(4000L, 4300L);

        follower.stateThreadDelayNanos = normalDelayNanos;
        cluster.pollUntil("the follower catches up", () -> lastLogIndex.getAsLong() > 6000);
    }
}
