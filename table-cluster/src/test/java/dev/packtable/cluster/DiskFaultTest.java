package dev.packtable.cluster;

import static dev.packtable.table.TestCells.assertRows;
import static dev.packtable.table.TestCells.assertValues;
import static dev.packtable.table.TestCells.createCells;
import static dev.packtable.table.TestCells.getKeys;
import static dev.packtable.table.TestCells.getRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.table.Cell;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the real files of one node of a running cluster. Each test leaves the cluster healthy for the next. */
class DiskFaultTest {
    private static final RepairReport NOTHING_TO_REPAIR = new RepairReport(0, List.of());
    private static final RandomGenerator RANDOM = new SplittableRandom(1);

    private static LocalCluster cluster;
    private static TableClient client;
    private static ContentTable chunks;
    private static Path dataDirectory;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new LocalCluster(directory, 3);
        client = cluster.connect();
        chunks = client.getContentTable("chunk");
        dataDirectory = cluster.getDataDirectory(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static List<Cell> writeChunks() {
        List<Cell> cells = Stream.of(1000, 50_000)
                .flatMap(size -> createCells(RANDOM, 40, size).stream())
                .toList();
        chunks.write(cells);
        chunks.repair(getKeys(cells));
        return cells;
    }

    private static List<Path> listFiles(String subdirectory, String namePattern) throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory.resolve(subdirectory))) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }

    private static void flipBits(String subdirectory, String namePattern) throws IOException {
        List<Path> files = listFiles(subdirectory, namePattern);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            for (int offset = 20; offset < bytes.length; offset += 20_000) {
                bytes[offset] ^= 1;
            }
            Files.write(file, bytes);
        }
    }

    private static void startDamagedNode() throws IOException {
        cluster.startNode(0);
        cluster.waitUntilReady();
    }

    /** Reads with the other nodes unreachable, so that the check itself repairs nothing. */
    private static void assertDamagedNodeHas(String table, List<Cell> cells) {
        Address closedPort = cluster.getMember(99).address();
        NetworkConfig network = new NetworkConfig(
                LocalCluster.PLAIN_NETWORK.clusterSecrets(), null, Map.of("node-1", closedPort, "node-2", closedPort));
        ContentTable damagedReplicas =
                cluster.connect(Duration.ofSeconds(1), network).getContentTable(table);
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .ignoreException(UnavailableException.class)
                .untilAsserted(
                        () -> assertValues(damagedReplicas.read(getKeys(cells), CellVerifier.CHECKSUM_ONLY), cells));
        cluster.waitUntilReady();
    }

    @Test
    void replicaThatMisses100000CellsEndsWithAllOfThem() throws IOException {
        ContentTable index = client.getContentTable("object_index");
        cluster.stopNode(0);
        List<Cell> cells = createCells(RANDOM, 100_000, 1);
        index.write(cells);
        cluster.startNode(0);
        List<Cell> sample = cells.subList(0, 1000);
        assertRows(index.readRows(getRows(sample)), sample);
        assertDamagedNodeHas("object_index", cells);
        index.delete(getKeys(cells), index.getDeletionFence());
    }

    @ParameterizedTest
    @CsvSource({"content/values, .*\\.values", "content, .*\\.log", "content, .*\\.sst", "content, MANIFEST.*"})
    void corruptContentIsRestoredFromPeers(String subdirectory, String namePattern) throws IOException {
        List<Cell> cells = writeChunks();
        cluster.stopNode(0);
        if (namePattern.endsWith("sst")) {
            // Opening RocksDB turns its write-ahead log into a table file.
            cluster.startNode(0);
            cluster.stopNode(0);
        }
        flipBits(subdirectory, namePattern);
        cluster.startNode(0);
        assertDamagedNodeHas("chunk", cells);
    }

    @Test
    void missingValueFilesAreRestoredFromPeers() throws IOException {
        List<Cell> cells = writeChunks();
        cluster.stopNode(0);
        Directories.deleteRecursively(dataDirectory.resolve("content", "values"));
        cluster.startNode(0);
        assertValues(chunks.read(getKeys(cells), CellVerifier.CHECKSUM_ONLY), cells);
        assertDamagedNodeHas("chunk", cells);
    }

    @Test
    void nodeWithLostValuesIsNotReadyUntilTheirLastHolderReturns() throws IOException {
        List<Cell> cells = writeChunks();
        cluster.stopNode(2);
        for (int index = 0; index < 2; index++) {
            cluster.stopNode(index);
            Directories.deleteRecursively(cluster.getDataDirectory(index).resolve("content", "values"));
            cluster.startNode(index);
        }
        try {
            assertRows(chunks.readRows(getRows(cells.subList(0, 1))), cells.subList(0, 1));
            Awaitility.await()
                    .during(Duration.ofSeconds(4))
                    .atMost(Duration.ofMinutes(1))
                    .failFast(() -> cluster.isReady(0))
                    .until(() -> !cluster.isReady(0));
        } finally {
            cluster.startNode(2);
            cluster.waitUntilReady();
        }
        assertThat(cluster.connect().getContentTable("chunk").repair(getKeys(cells)))
                .isEqualTo(NOTHING_TO_REPAIR);
    }

    @Test
    void nodeWithLostValuesHasEveryCellOnceReady() throws IOException {
        List<Cell> cells = writeChunks();
        cluster.stopNode(0);
        for (Path file : listFiles("content/values", ".*")) {
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
        }
        startDamagedNode();
        assertThat(cluster.connect().getContentTable("chunk").repair(getKeys(cells)))
                .isEqualTo(NOTHING_TO_REPAIR);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.log", "MANIFEST.*"})
    void corruptRaftStoreIsRebuiltFromPeers(String namePattern) throws IOException {
        ByteString key = ByteString.copyFromUtf8(namePattern);
        client.getMetadataTable().write(key, List.of(), List.of(new Mutation.Put(key, key)));
        cluster.stopNode(0);
        flipBits("raft", namePattern);
        startDamagedNode();
        LocalCluster.waitUntil(() -> Files.notExists(dataDirectory.resolve("raft.corrupt")));
        cluster.stopNode(1);
        assertThat(client.getMetadataTable().readCell(key, key)).isPresent();
        assertThat(client.getMetadataTable()
                        .write(key, List.of(), List.of(Mutation.deleteKey(key)))
                        .isApplied())
                .isTrue();
        cluster.startNode(1);
        cluster.waitUntilReady();
    }

    @Test
    void emptiedNodeHasEveryCellOnceReady() throws IOException {
        List<Cell> cells = writeChunks();
        cluster.stopNode(0);
        Directories.deleteRecursively(dataDirectory);
        startDamagedNode();
        assertThat(cluster.connect().getContentTable("chunk").repair(getKeys(cells)))
                .isEqualTo(NOTHING_TO_REPAIR);
    }

    /** RocksDB writes the name of its first manifest to this temporary file. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void nodeThatStartsWhileWritesFailResumesByItself() throws IOException {
        cluster.stopNode(0);
        Path store = dataDirectory.resolve("raft");
        Directories.deleteRecursively(store);
        Path link = Files.createSymbolicLink(Directories.create(store).resolve("000001.dbtmp"), Path.of("/dev/full"));
        double failureCount =
                cluster.meters.counter("packtable.node.store.failures").count();

        cluster.startNode(0);

        assertThat(cluster.meters.counter("packtable.node.store.failures").count())
                .isGreaterThan(failureCount);
        Files.deleteIfExists(link);
        cluster.waitUntilReady();
    }

    @Test
    void refusesDataDirectoryOfAnotherNode() throws IOException {
        cluster.stopNode(0);
        Files.move(dataDirectory, cluster.getDataDirectory(7));
        assertThatThrownBy(() -> cluster.startNode(7)).hasMessage("the store belongs to node 'node-0', not 'node-7'");
        Files.move(cluster.getDataDirectory(7), dataDirectory);
        startDamagedNode();
    }
}
