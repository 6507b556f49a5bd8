package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.client.ClusterClock;
import dev.packtable.cluster.client.ClusterConnection;
import dev.packtable.cluster.client.ContentClient;
import dev.packtable.cluster.client.MetadataClient;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.TestCells;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The real client code in a simulated process. Its blocking methods advance the simulation until they are done. */
final class SimulatedClient {
    static final String TABLE_NAME = "chunk";
    static final Duration DEADLINE = Duration.ofSeconds(6);
    static final ByteString KEY = ByteString.copyFromUtf8("key");

    final String id;
    final SimulatedProcess process;
    final ContentClient content;
    final MetadataClient metadata;
    final AdminClient admin;
    final ClusterClock clock;
    private final Simulation simulation;

    SimulatedClient(SimulatedCluster cluster, String id) {
        this(
                cluster,
                id,
                ClientRecord.newBuilder()
                        .setSoftware(ClusterVersions.THIS_BUILD)
                        .build());
    }

    SimulatedClient(SimulatedCluster cluster, String id, ClientRecord self) {
        this.id = id;
        simulation = cluster.simulation;
        process = new SimulatedProcess(simulation);
        ClusterConnection connection = new ClusterConnection(
                self,
                cluster.initialMap.getNodes(),
                cluster.network.createTransport(id),
                simulation::getNanoTime,
                DEADLINE,
                simulation.random.nextLong(),
                cluster.meters);
        connection.startRefreshingMap(process);
        content = new ContentClient(connection, TABLE_NAME);
        metadata = new MetadataClient(connection, process, simulation.random.nextLong());
        admin = new AdminClient(connection);
        clock = new ClusterClock(connection, simulation::getNanoTime);
    }

    <T> T await(CompletableFuture<T> operation) {
        simulation.runUntil("the operation ends", operation::isDone);
        if (operation.isCompletedExceptionally() && operation.exceptionNow() instanceof RuntimeException failure) {
            throw failure;
        }
        return operation.join();
    }

    List<Cell> writeNewCells(int count) {
        List<Cell> cells = TestCells.createCells(simulation.random, count, 8);
        await(content.write(process, cells));
        return cells;
    }

    void deleteCells(List<CellKey> keys) {
        await(content.delete(process, keys, content.getDeletionFence()));
    }

    void assertRowsReadable(List<Cell> cells) {
        TestCells.assertRows(await(content.readRows(process, TestCells.getRows(cells))), cells);
    }

    void assertCellsReadable(List<Cell> cells) {
        TestCells.assertValues(
                await(content.read(process, TestCells.getKeys(cells), CellVerifier.CHECKSUM_ONLY)), cells);
    }

    CompletableFuture<WriteResult> startPut(String value) {
        return metadata.write(
                process, ByteString.EMPTY, List.of(), List.of(new Mutation.Put(KEY, ByteString.copyFromUtf8(value))));
    }

    CompletableFuture<String> startGet() {
        return metadata.read(process, ByteString.EMPTY, List.of(RangeQuery.ofKey(KEY)))
                .thenApply(result -> result.findFirst(0)
                        .map(cell -> cell.value().toStringUtf8())
                        .orElse(""));
    }

    void putValue(String value) {
        assertThat(await(startPut(value)).isApplied()).isTrue();
    }

    boolean mayValueBeReverted() {
        ReadResult result = await(metadata.read(process, ByteString.EMPTY, List.of(RangeQuery.ofKey(KEY))));
        return MetadataTable.mayBeReverted(result.findFirst(0).orElseThrow(), result.version());
    }

    String getValue() {
        return await(startGet());
    }

    AdminClient.ClusterSnapshot collectNodeReports() {
        return await(admin.collectNodeReports(process));
    }
}
