package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.PullHints;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.proto.WriteCells;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.RepairReport;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen fault sequences for content tablets. */
class ContentScenarioTest {
    private final SimulatedCluster cluster = new SimulatedCluster(2, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode first = cluster.nodes.get(0);
    private final SimulatedNode second = cluster.nodes.get(1);
    private final SimulatedNode third = cluster.nodes.get(2);

    private List<Cell> writeToAllReplicas(int count) {
        List<Cell> cells = client.writeNewCells(count);
        simulation.runFor(Duration.ofSeconds(5));
        return cells;
    }

    private static void corruptCell(SimulatedNode node, Cell cell) {
        byte[] stored = node.contentStore.get(SimulatedNode.encodeKey(cell));
        stored[stored.length - 1] ^= 1;
    }

    private boolean areCopiesEqual(List<Cell> cells) {
        return cells.stream()
                .map(SimulatedNode::encodeKey)
                .allMatch(key -> cluster.nodes.stream()
                        .allMatch(node -> Arrays.equals(node.contentStore.get(key), first.contentStore.get(key))));
    }

    @Test
    void antiEntropyComparesOnlyTheMissedKeys() {
        writeToAllReplicas(5000);
        first.kill();
        List<Cell> missed = client.writeNewCells(10);
        AtomicInteger fetchedKeyCount = new AtomicInteger();
        cluster.network.interceptor = (_, request) -> {
            fetchedKeyCount.addAndGet(request.getReadCells().getKeysCount()
                    + request.getScanKeys().getLimit());
            return Duration.ZERO;
        };
        first.start();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(missed).allMatch(first::hasCell);
        assertThat(fetchedKeyCount).hasValue(10);
        assertThat(second.contentStore.entries.headMap(new byte[] {1}))
                .as("no hints beside the sequence number, the write chain's two records and the tablet map")
                .hasSize(4);
    }

    @Test
    void restartedNodeIsNotCaughtUpUntilItHasEveryMissedWrite() {
        first.kill();
        List<Cell> missed = client.writeNewCells(10);
        cluster.network.interceptor = (_, request) -> request.hasReadCells() ? Duration.ofDays(1) : Duration.ZERO;
        first.start();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(first.getReport().getReady()).isFalse();
        assertThat(first.getReport().getReplicasList().getLast().getCaughtUp()).isFalse();
        cluster.network.cutOneWay(client.id, first.id);
        List<Cell> recent = client.writeNewCells(10);
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        simulation.runUntil("the node is ready", () -> first.getReport().getReady());
        assertThat(Stream.concat(missed.stream(), recent.stream())).allMatch(first::hasCell);
    }

    @Test
    void rolledBackNodeThatCrashesBeforeItsAdmissionStillCatchesUp() {
        Runnable rollBack = second.takeImage(false);
        third.kill();
        List<Cell> cells = client.writeNewCells(10);
        first.kill();
        rollBack.run();
        second.start();
        Request.Builder pull = Request.newBuilder()
                .setPullHints(PullHints.newBuilder().setNodeId(third.id).addAppliedSequences(1));
        client.await(cluster.createTransport(third.id).call(second.record, pull.build(), Duration.ofSeconds(1)));
        second.kill();
        second.start();
        third.start();
        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(UnavailableException.class);
    }

    /** With more differences than a hint lists, the peers compare all keys. */
    @ParameterizedTest
    @ValueSource(ints = {10, 9000})
    void catchUpGivesPeersWhatTheyLackWithoutHints(int missingCount) {
        ByteString row = TestCells.createBytes(simulation.random, 28);
        List<Cell> oneRow = Stream.generate(() ->
                        new Cell(new CellKey(row, TestCells.createBytes(simulation.random, 8)), new byte[1]))
                .limit(missingCount)
                .toList();
        client.await(client.content.write(client.process, oneRow));
        simulation.runFor(Duration.ofSeconds(5));
        oneRow.forEach(cell -> simulation
                .pickRandom(List.of(second, third))
                .contentStore
                .entries
                .remove(SimulatedNode.encodeKey(cell)));
        AtomicInteger scanCount = new AtomicInteger();
        cluster.network.interceptor = (targetId, request) -> {
            scanCount.addAndGet(targetId.equals(first.id) && request.hasScanKeys() ? 1 : 0);
            return Duration.ZERO;
        };
        first.emptyDisk();
        first.start();
        cluster.assertFullyReplicated(oneRow);
        assertThat(scanCount.get() > 0).isEqualTo(missingCount > 4096);
    }

    @Test
    void missedDeleteIsAppliedLater() {
        List<Cell> cells = writeToAllReplicas(10);
        first.kill();
        client.deleteCells(TestCells.getKeys(cells));
        first.start();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(cells).noneMatch(first::hasCell);
    }

    @Test
    void emptiedReplicaAndStaleReplicaDoNotFormReadQuorum() {
        third.kill();
        List<Cell> cells = client.writeNewCells(10);
        first.kill();
        second.emptyDisk();
        second.start();
        third.start();
        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isInstanceOf(UnavailableException.class);
        first.start();
        client.assertRowsReadable(cells);
        cluster.assertFullyReplicated(cells);
    }

    @Test
    void replicaThatIsCatchingUpDoesNotCountTowardReadQuorum() {
        cluster.network.interceptor = (_, request) -> request.getBackground() ? Duration.ofDays(1) : Duration.ZERO;
        cluster.network.cutOneWay(client.id, third.id);
        List<Cell> cells = client.writeNewCells(10);
        second.emptyDisk();
        second.start();
        simulation.runFor(Duration.ofSeconds(10));
        cluster.network.heal();
        first.kill();
        client.writeNewCells(1);
        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void acknowledgementOfLostDiskDoesNotCountTowardLaterQuorum() {
        client.writeNewCells(1);
        List<Cell> cells = TestCells.createCells(simulation.random, 1, 8);
        cluster.network.cutOneWay(client.id, third.id);
        cluster.network.interceptor = (targetId, request) ->
                request.hasWriteCells() && targetId.equals(first.id) ? Duration.ofMillis(4500) : Duration.ZERO;
        CompletableFuture<Done> write = client.content.write(client.process, cells);
        simulation.runFor(Duration.ofMillis(100));
        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        second.emptyDisk();
        second.start();
        client.await(write);
        assertThat(cells).allMatch(first::hasCell).allMatch(second::hasCell);
    }

    @Test
    void failureNamesACellThatAQuorumLacks() {
        List<Cell> cells = writeToAllReplicas(1);
        List<CellKey> keys = TestCells.getKeys(cells);
        first.kill();
        client.deleteCells(keys);

        assertThatThrownBy(() -> client.assertCellsReadable(cells))
                .isInstanceOf(MissingCellException.class)
                .hasFieldOrPropertyWithValue("key", keys.getFirst());
        assertThatThrownBy(() -> client.await(client.content.repair(client.process, keys)))
                .isInstanceOf(MissingCellException.class)
                .hasFieldOrPropertyWithValue("key", keys.getFirst());
        second.kill();
        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isExactlyInstanceOf(UnavailableException.class);
    }

    @Test
    void oneGoodCopyIsEnoughToRead() {
        List<Cell> cells = writeToAllReplicas(20);
        cluster.nodes.forEach(SimulatedNode::kill);
        third.start();
        client.assertCellsReadable(cells);
        assertThatThrownBy(() -> client.writeNewCells(1)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void pausedReplicaDelaysAtMostOneRequestByOneHedge() {
        List<Cell> cells = writeToAllReplicas(30);
        first.process.pause();
        List<Duration> latencies = new ArrayList<>();
        for (Cell cell : cells) {
            latencies.add(cluster.measureTime(() -> client.assertCellsReadable(List.of(cell))));
            latencies.add(cluster.measureTime(() -> client.assertRowsReadable(List.of(cell))));
            latencies.add(cluster.measureTime(() -> client.writeNewCells(1)));
            simulation.runFor(Duration.ofMillis(200));
        }
        assertThat(latencies)
                .allMatch(latency -> latency.toMillis() < 15)
                .filteredOn(latency -> latency.toMillis() >= 10)
                .hasSize(1);
        assertThat(cluster.measureTime(
                        () -> client.await(client.content.repair(client.process, TestCells.getKeys(cells)))))
                .isLessThan(Duration.ofMillis(10));
    }

    @Test
    void repairNamesReplicaThatDidNotAnswer() {
        var keys = TestCells.getKeys(writeToAllReplicas(30));
        first.process.pause();
        assertThat(client.await(client.content.repair(client.process, keys)).unverifiedNodeIds())
                .containsExactly(first.id);
        first.process.resume();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(client.await(client.content.repair(client.process, keys)).unverifiedNodeIds())
                .isEmpty();
    }

    @Test
    void repairNamesReplicaThatRefusedItsCopies() {
        first.freeDiskBytes = 0;
        var keys = TestCells.getKeys(client.writeNewCells(30));
        assertThat(client.await(client.content.repair(client.process, keys)).unverifiedNodeIds())
                .containsExactly(first.id);
    }

    @Test
    void replicaThatIsCatchingUpGetsAtMostOneRead() {
        List<Cell> cells = writeToAllReplicas(30);
        AtomicInteger readCount = new AtomicInteger();
        cluster.network.interceptor = (targetId, request) -> {
            readCount.addAndGet(targetId.equals(first.id) && (request.hasReadCells() || request.hasReadRows()) ? 1 : 0);
            return request.getBackground() ? Duration.ofDays(1) : Duration.ZERO;
        };
        first.emptyDisk();
        first.start();
        simulation.runFor(Duration.ofSeconds(10));
        client.collectNodeReports();
        for (Cell cell : cells) {
            client.assertCellsReadable(List.of(cell));
            client.assertRowsReadable(List.of(cell));
            simulation.runFor(Duration.ofMillis(200));
        }
        assertThat(readCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsRewriteCorruptCopies(boolean wholeRows) {
        List<Cell> cells = writeToAllReplicas(30);
        for (Cell cell : cells) {
            corruptCell(first, cell);
            corruptCell(second, cell);
            Consumer<List<Cell>> read = wholeRows ? client::assertRowsReadable : client::assertCellsReadable;
            read.accept(List.of(cell));
        }
        simulation.runFor(Duration.ofMillis(100));
        int readRepairCount =
                (int) cluster.meters.counter("packtable.read.repairs").count();
        assertThat(readRepairCount).isGreaterThan(10);
        assertThat(client.await(client.content.repair(client.process, TestCells.getKeys(cells))))
                .isEqualTo(new RepairReport(60 - readRepairCount, List.of()));
        assertThat(areCopiesEqual(cells)).isTrue();
    }

    @Test
    void repairCountsCopiesThatTheDestinationOfAMoveLacks() {
        List<Cell> cells = writeToAllReplicas(30);
        cluster.network.interceptor = (_, request) -> request.hasScanKeys() ? Duration.ofDays(1) : Duration.ZERO;
        SimulatedNode destination = cluster.addNode();
        simulation.runFor(Duration.ofSeconds(10));

        RepairReport report = client.await(client.content.repair(client.process, TestCells.getKeys(cells)));

        assertThat(cells).filteredOn(destination::hasCell).isNotEmpty().hasSize(report.repairedCopyCount());
    }

    @Test
    void rowMetricCountsTheReadsOfWrites() {
        client.await(client.content.writeAndReadRows(client.process, TestCells.createCells(simulation.random, 10, 8)));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.meters.counter("packtable.node.read.rows").count()).isEqualTo(30);
    }

    @Test
    void scrubberRewritesCorruptCopiesThatNobodyReads() {
        List<Cell> cells = writeToAllReplicas(3000);
        cells.forEach(cell -> corruptCell(simulation.pickRandom(cluster.nodes), cell));
        cluster.pollUntil("the copies are equal", () -> areCopiesEqual(cells));
        client.assertCellsReadable(cells);
    }

    @Test
    void cellWithoutGoodCopyIsReportedLost() {
        List<Cell> cells = writeToAllReplicas(1);
        cluster.nodes.forEach(node -> corruptCell(node, cells.getFirst()));
        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isInstanceOf(DataLossException.class);
        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(DataLossException.class);
        assertThat(client.await(client.content.repair(client.process, TestCells.getKeys(cells)))
                        .lostKeys())
                .isEqualTo(TestCells.getKeys(cells));
    }

    @Test
    void fullDisksRefuseWritesButServeReadsAndDeletes() {
        List<Cell> cells = writeToAllReplicas(10);
        first.freeDiskBytes = 0;
        List<Cell> missed = client.writeNewCells(10);
        second.freeDiskBytes = 0;
        assertThatThrownBy(() -> client.writeNewCells(1))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("disk is full");
        client.assertRowsReadable(missed);
        client.deleteCells(TestCells.getKeys(cells));
        cluster.nodes.forEach(node -> node.freeDiskBytes = 1 << 30);
        cluster.assertFullyReplicated(missed);
    }

    @Test
    void readsPreferReplicaInOwnZoneWhileItAnswers() {
        List<Cell> cells = client.writeNewCells(20);
        cluster.assertFullyReplicated(cells);
        SimulatedClient reader = new SimulatedClient(
                cluster,
                "reader",
                ClientRecord.newBuilder()
                        .setZone(second.record.getZone())
                        .setSoftware(ClusterVersions.THIS_BUILD)
                        .build());
        Set<String> targetIds = new HashSet<>();
        cluster.network.interceptor = (targetId, request) -> {
            if (request.hasReadCells()) {
                targetIds.add(targetId);
            }
            return Duration.ZERO;
        };
        cells.forEach(cell -> reader.assertCellsReadable(List.of(cell)));
        assertThat(targetIds).containsExactly(second.id);
        second.kill();
        reader.assertCellsReadable(cells);
    }

    @Test
    void overloadedNodeRefusesRepairTrafficBeforeUsers() {
        first.contentStore.syncNanos = Duration.ofSeconds(2).toNanos();
        Transport transport = cluster.createTransport("writer");
        ByteString key = ContentKeys.encodeRow(ContentKeys.getTableId("object_index"), ByteString.EMPTY);
        Tablet tablet = cluster.initialMap.getContentTablet(key);
        Request write = tablet.newRequest()
                .setWriteCells(WriteCells.newBuilder()
                        .addCells(ContentKeys.createCell(key, new byte[(int) SimulatedNode.REQUEST_BUDGET_BYTES / 2])))
                .build();
        Function<Boolean, Status> readStatus = background -> client.await(transport.call(
                        first.record,
                        tablet.newRequest()
                                .setBackground(background)
                                .setCheckCells(KeyList.getDefaultInstance())
                                .build(),
                        Duration.ofSeconds(1)))
                .getStatus();

        transport.send(first.record, write);
        simulation.runFor(Duration.ofMillis(1));
        assertThat(Stream.of(true, false).map(readStatus)).containsExactly(Status.REFUSED, Status.OK);
        transport.send(first.record, write);
        simulation.runFor(Duration.ofMillis(1));
        assertThat(readStatus.apply(false)).isEqualTo(Status.REFUSED);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(readStatus.apply(true)).isEqualTo(Status.OK);
    }
}
