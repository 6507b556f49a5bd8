package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.raft.StoredStates;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Clients that put and delete many metadata cells. Each write of a partition is conditional on its step counter and follows
 * from the step's number, so any read can be compared with the cells that its step must have.
 */
final class CellWorkload {
    private static final int KEY_COUNT = 120;
    private static final ByteString STEP_KEY = ByteString.EMPTY;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final int partitionCount;
    private final int[] highestSteps;
    private final long[] highestVersions;
    private final List<Throwable> failures = new ArrayList<>();

    /** For each partition, the values after each step. */
    private final List<List<NavigableMap<ByteString, ByteString>>> expectedValues = new ArrayList<>();

    private int runningCount;
    private boolean stopping;

    CellWorkload(SimulatedCluster cluster) {
        this(cluster, 4);
    }

    CellWorkload(SimulatedCluster cluster, int partitionCount) {
        this.partitionCount = partitionCount;
        highestSteps = new int[partitionCount];
        highestVersions = new long[partitionCount];
        this.cluster = cluster;
        simulation = cluster.simulation;
        for (int index = 0; index < partitionCount; index++) {
            expectedValues.add(new ArrayList<>(List.of(new TreeMap<>(KeyRange.KEY_ORDER))));
        }
        for (String clientId : Workload.getClientIds()) {
            runningCount++;
            repeatSteps(new SimulatedClient(cluster, clientId));
        }
    }

    private static ByteString getPartition(int index) {
        return ByteString.copyFromUtf8("cells/" + index);
    }

    private static ByteString drawKey(RandomGenerator random) {
        return ByteString.copyFrom(new byte[] {(byte) (1 + random.nextInt(KEY_COUNT))});
    }

    private List<Mutation> createMutations(int partitionIndex, int step) {
        RandomGenerator random = new SplittableRandom((long) step * partitionCount + partitionIndex);
        List<Mutation> mutations = new ArrayList<>();
        if (random.nextInt(3) == 0) {
            ByteString start = drawKey(random);
            ByteString end = ByteString.copyFrom(new byte[] {(byte) (start.byteAt(0) + 1 + random.nextInt(12))});
            mutations.add(Mutation.deleteRange(new KeyRange(start, end)));
        }
        for (int count = 0; count < 4; count++) {
            mutations.add(new Mutation.Put(drawKey(random), TestCells.createBytes(random, random.nextInt(40))));
        }
        mutations.add(new Mutation.Put(STEP_KEY, ByteString.copyFromUtf8(Integer.toString(step))));
        return mutations;
    }

    private NavigableMap<ByteString, ByteString> getExpectedValues(int partitionIndex, int step) {
        List<NavigableMap<ByteString, ByteString>> steps = expectedValues.get(partitionIndex);
        while (steps.size() <= step) {
            NavigableMap<ByteString, ByteString> values = new TreeMap<>(steps.getLast());
            for (Mutation mutation : createMutations(partitionIndex, steps.size())) {
                if (mutation instanceof Mutation.Put put) {
                    values.put(put.key(), put.value());
                } else {
                    ((Mutation.Delete) mutation).range().selectFrom(values).clear();
                }
            }
            steps.add(values);
        }
        return steps.get(step);
    }

    private void repeatSteps(SimulatedClient client) {
        if (stopping) {
            runningCount--;
            return;
        }
        Runnable next = () ->
                client.process.schedule(Duration.ofMillis(simulation.random.nextInt(100)), () -> repeatSteps(client));
        int partitionIndex = simulation.random.nextInt(partitionCount);
        // More reads than a client sends at once, so that some share a call.
        int extraReadCount = simulation.random.nextInt(16) == 0 ? 6 : 0;
        CompletableFuture<?>[] operations = Stream.concat(
                        Stream.generate(() -> readCells(client, partitionIndex)).limit(extraReadCount),
                        Stream.of(takeStep(client, partitionIndex)))
                .toArray(CompletableFuture<?>[]::new);
        client.process.onCompletion(CompletableFuture.allOf(operations), _ -> next.run(), failure -> {
            if (!(failure instanceof UnavailableException || failure instanceof UnknownOutcomeException)) {
                throw new AssertionError(failure);
            }
            failures.add(failure);
            next.run();
        });
    }

    /** Returns all cells of the partition, and checks them. */
    private CompletableFuture<List<VersionedCell>> readCells(SimulatedClient client, int partitionIndex) {
        int minimumStep = highestSteps[partitionIndex];
        long minimumVersion = highestVersions[partitionIndex];
        ByteString partition = getPartition(partitionIndex);
        // The selective query comes first, so that it finds the cache as the last eviction left it.
        RangeQuery query = new RangeQuery(
                new KeyRange(drawKey(simulation.random), ByteString.EMPTY),
                simulation.random.nextInt(20 * minimumStep / partitionCount + 1),
                1 + simulation.random.nextInt(KEY_COUNT));
        List<RangeQuery> queries = List.of(
                query, RangeQuery.ofChanges(KeyRange.ALL, query.afterVersion()), RangeQuery.ofRange(KeyRange.ALL));
        return client.metadata.read(client.process, partition, queries).thenApply(result -> {
            List<VersionedCell> cells = result.cells().getLast();
            int step = checkCells(partitionIndex, cells);
            assertThat(result.version()).as("VersionsNeverFall").isGreaterThanOrEqualTo(minimumVersion);
            assertThat(MetadataTable.getGeneration(result.version()))
                    .as("OnlyRecoveriesSkipVersions")
                    .isZero();
            highestVersions[partitionIndex] = Math.max(highestVersions[partitionIndex], result.version());
            assertThat(step).as("NoStaleMetadataRead").isGreaterThanOrEqualTo(minimumStep);
            assertThat(result.cells())
                    .as("QueriesAgree")
                    .isEqualTo(queries.stream()
                            .map(each -> selectCells(cells, each))
                            .toList());
            return cells;
        });
    }

    private static List<VersionedCell> selectCells(List<VersionedCell> cells, RangeQuery query) {
        return cells.stream()
                .filter(cell -> query.range().contains(cell.key()) && cell.version() > query.afterVersion())
                .limit(query.limit())
                .toList();
    }

    private static int getStep(List<VersionedCell> cells) {
        return cells.isEmpty() ? 0 : Integer.parseInt(cells.getFirst().value().toStringUtf8());
    }

    private CompletableFuture<Void> takeStep(SimulatedClient client, int partitionIndex) {
        return readCells(client, partitionIndex).thenCompose(cells -> {
            int step = getStep(cells);
            Condition unchanged = new Condition.NoneNewer(
                    KeyRange.ALL, step == 0 ? 0 : cells.getFirst().version());
            return writeStep(client, getPartition(partitionIndex), unchanged, createMutations(partitionIndex, step + 1))
                    .thenAccept(outcome -> highestSteps[partitionIndex] =
                            Math.max(highestSteps[partitionIndex], outcome.isApplied() ? step + 1 : step));
        });
    }

    /** From cluster version 4, half of the steps are a batch with a follower that conflicts and one that does not. */
    private CompletableFuture<WriteResult> writeStep(
            SimulatedClient client, ByteString partition, Condition unchanged, List<Mutation> mutations) {
        return client.metadata.getClusterVersion(client.process).thenCompose(clusterVersion -> {
            if (!ClusterVersion.V4.isEnabledAt(clusterVersion) || simulation.random.nextBoolean()) {
                return client.metadata.write(client.process, partition, List.of(unchanged), mutations);
            }
            List<Mutation> erasure = List.of(Mutation.deleteRange(KeyRange.ALL));
            List<BatchedWrite> followers = List.of(
                    new BatchedWrite(List.of(unchanged), erasure, mutations.subList(2, 3)),
                    new BatchedWrite(List.of(), mutations.subList(3, mutations.size()), erasure));
            return client.metadata
                    .writeBatch(client.process, partition, List.of(unchanged), mutations.subList(0, 2), followers)
                    .thenApply(List::getLast);
        });
    }

    /** Returns the step that {@code cells} belong to. */
    private int checkCells(int partitionIndex, List<VersionedCell> cells) {
        int step = getStep(cells);
        assertThat(cells.stream()
                        .map(cell -> Map.entry(cell.key(), cell.value()))
                        .toList())
                .as("CellsMatchTheirWrites")
                .isEqualTo(List.copyOf(getExpectedValues(partitionIndex, step).entrySet()));
        return step;
    }

    List<Throwable> getFailures() {
        return failures;
    }

    void stop() {
        stopping = true;
        simulation.runUntil("EveryCallEnds", () -> runningCount == 0);
    }

    /** Checks that the store of each replica has every acknowledged step, with the same versions. */
    void assertReplicasAreEqual() {
        TabletMap map = cluster.runUntilConverged(TabletMap.REPLICATION_FACTOR);
        for (int index = 0; index < partitionCount; index++) {
            long groupId = map.getMetadataGroupId(getPartition(index));
            MetadataRead read = MetadataRead.newBuilder()
                    .setPartition(getPartition(index))
                    .addQueries(MetadataRead.Query.newBuilder().setLimit(Integer.MAX_VALUE))
                    .build();
            Set<MetadataReadResult> states = new HashSet<>();
            for (String nodeId : map.getTablet(groupId).getReplicas()) {
                states.add(
                        StoredStates.readAfterReplay(cluster.getNode(nodeId).raftStore, groupId, List.of(read))
                                .getFirst()
                                .toBuilder()
                                .clearVersion()
                                .build());
            }
            assertThat(states).as("ReplicasAreEqual").hasSize(1);
            List<VersionedCell> cells = states.iterator().next().getMatches(0).getCellsList().stream()
                    .map(cell -> new VersionedCell(cell.getKey(), cell.getValue(), cell.getVersion()))
                    .toList();
            assertThat(checkCells(index, cells))
                    .as("NoAcknowledgedWriteLost")
                    .isGreaterThanOrEqualTo(highestSteps[index])
                    .isPositive();
        }
        cluster.nodes.forEach(node -> StoredStates.assertEachCellHasOneReplica(node.raftStore));
        assertThat(cluster.nodes).as("NoViewLeaks").allMatch(node -> node.raftStore.openViewCount == 0);
    }
}
