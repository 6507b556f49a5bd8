package dev.packtable.cluster;

import static dev.packtable.cluster.BenchmarkRunner.measureClosedLoop;
import static dev.packtable.cluster.BenchmarkRunner.measurePaced;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.Condition;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.TestCells;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.Counter;
import io.netty.pkitesting.X509Bundle;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures the table's hot paths, with 6 storage nodes and 8 clients in one process, on Linux. Arguments: a directory that
 * does not exist yet, and any of {@code push}, {@code push-steps}, {@code chunks}, {@code index}, {@code catch-up},
 * {@code outage} and {@code reclaim}. {@code -Dtls=true} selects mutual TLS.
 * {@code -Drate} is the pushes per second and scales the other cases. Run it with {@code -XX:-UseDynamicNumberOfCompilerThreads}.
 */
public final class TableBenchmark {
    private static final int RATE = Integer.getInteger("rate", 2000);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int PUSH_CELL_COUNT = 25;
    private static final int BULK_CELL_COUNT = 4000;
    private static final ByteString POOL = TestCells.createBytes(new SplittableRandom(1), 8);
    private static final ByteString METADATA_VALUE = TestCells.createBytes(new SplittableRandom(2), 200);

    private final LocalCluster cluster;
    private final List<TableClient> clients;
    private final AtomicIntegerArray finishedPushes = new AtomicIntegerArray(RATE);
    private final AtomicLong lastVersion = new AtomicLong();

    private TableBenchmark(LocalCluster cluster) {
        this.cluster = cluster;
        clients = Stream.generate(cluster::connect).limit(8).toList();
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        X509Bundle authority = TestCertificates.createAuthority();
        NetworkConfig network = Boolean.getBoolean("tls")
                ? TestCertificates.createNetwork(directory, authority, authority)
                : LocalCluster.PLAIN_NETWORK;
        try (LocalCluster cluster = new LocalCluster(directory, 6, network, 512 << 20)) {
            TableBenchmark benchmark = new TableBenchmark(cluster);
            for (String name : Arrays.copyOfRange(arguments, 1, arguments.length)) {
                benchmark.runCase(name);
            }
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    private void runCase(String name) throws IOException, InterruptedException {
        switch (name) {
            case "push" -> measurePushes();
            case "push-steps" -> measurePushSteps();
            case "chunks" -> measureChunks();
            case "index" -> measureIndex();
            case "catch-up" -> measureCatchUp();
            case "outage" -> measureOutage();
            case "reclaim" -> measureReclamation();
            default -> throw new IllegalArgumentException("unknown case '" + name + "'");
        }
    }

    private TableClient getClient(int number) {
        return clients.get(Math.floorMod(number, clients.size()));
    }

    private void measurePushes() {
        writeChunk(0, 6 << 10);
        writeIndexCells(0, PUSH_CELL_COUNT);
        measurePaced("push", 4 * RATE, RATE, this::runPush);
    }

    /** Reads the refs twice, looks up 12 objects and reads 3 chunks of earlier pushes, and then writes. */
    private void runPush(int number) {
        readMetadata(number);
        readMetadata(number);
        int[] earlier = new SplittableRandom(number)
                .ints(3, 0, finishedPushes.length())
                .map(finishedPushes::get)
                .toArray();
        List<ByteString> rows =
                TestCells.getRows(createIndexCells(earlier[0], PUSH_CELL_COUNT)).subList(0, 12);
        ContentTable index = getClient(number).getContentTable("object_index");
        index.readRowsFromAny(rows);
        getClient(number)
                .getContentTable("chunk")
                .read(
                        Arrays.stream(earlier)
                                .mapToObj(push -> createChunkKey(push, 6 << 10))
                                .toList(),
                        CellVerifier.CHECKSUM_ONLY);
        writeChunk(number, 6 << 10);
        assertThat(countCells(index.writeAndReadRows(createIndexCells(number, PUSH_CELL_COUNT))))
                .isZero();
        writeMetadata(number);
        finishedPushes.set(number % finishedPushes.length(), number);
    }

    private void measurePushSteps() {
        measurePaced("write 6 KiB", RATE, RATE, number -> writeChunk(~number, 6 << 10));
        measurePaced("write 25 index cells", RATE, RATE, number -> writeIndexCells(~number, PUSH_CELL_COUNT));
        measurePaced(
                "read 25 rows",
                RATE,
                RATE,
                number -> assertThat(countIndexCells(~number, PUSH_CELL_COUNT)).isEqualTo(PUSH_CELL_COUNT));
        measurePaced("metadata write", RATE, RATE, this::writeMetadata);
        measurePaced("metadata read", RATE, RATE, this::readMetadata);
    }

    private void measureChunks() {
        int countPerRound = RATE / 8;
        int chunkCount = countPerRound * BenchmarkRunner.ROUND_COUNT;
        measureClosedLoop("write 256 KiB", countPerRound, number -> writeChunk(number, CHUNK_BYTES));
        measureClosedLoop("read 256 KiB", 10 * RATE, number -> {
            List<CellKey> keys = List.of(createChunkKey(number % chunkCount, CHUNK_BYTES));
            assertThat(getClient(number)
                            .getContentTable("chunk")
                            .read(keys, CellVerifier.CHECKSUM_ONLY)
                            .getFirst())
                    .hasSize(CHUNK_BYTES);
        });
    }

    private void measureIndex() {
        measureClosedLoop("write 4000 index cells", RATE / 20, number -> writeIndexCells(number, BULK_CELL_COUNT));
        measureClosedLoop(
                "read 4000 present rows",
                RATE / 40,
                number -> assertThat(countIndexCells(number, BULK_CELL_COUNT)).isEqualTo(BULK_CELL_COUNT));
        measureClosedLoop(
                "read 4000 absent rows",
                RATE / 40,
                number -> assertThat(countIndexCells(~number, BULK_CELL_COUNT)).isZero());
    }

    /** Empties one zone, which holds one copy of a large index and of all that the earlier cases wrote. */
    private void measureCatchUp() throws IOException {
        List<Cell> cells = new ArrayList<>(createIndexCells(0, 500 * RATE));
        cells.sort(Comparator.comparing(Cell::key));
        getClient(0).getContentTable("object_index").write(cells);
        LockSupport.parkNanos(Duration.ofSeconds(8).toNanos()); // Until the hints of this write are gone.
        BenchmarkRunner.Usage start = BenchmarkRunner.Usage.read();
        for (int index : List.of(0, 3)) {
            cluster.stopNode(index);
            Directories.deleteRecursively(cluster.getDataDirectory(index));
            cluster.startNode(index);
        }
        cluster.waitUntilReady();
        BenchmarkRunner.Usage used = BenchmarkRunner.Usage.read().subtract(start);
        System.out.printf(
                "catch-up %.1f s, %.1f s CPU, %.0f cells%n",
                used.wallNanos() / 1e9,
                used.cpuNanos() / 1e9,
                cluster.meters.counter("packtable.node.repaired.cells").count());
    }

    /** Stops two zones for 5 s while metadata reads keep arriving, and reports how long those stay slow afterwards. */
    private void measureOutage() throws IOException, InterruptedException {
        List<Integer> stoppedIndexes = List.of(0, 1, 3, 4);
        stoppedIndexes.forEach(cluster::stopNode);
        BenchmarkRunner.Usage start = BenchmarkRunner.Usage.read();
        Counter requests = cluster.meters.counter("packtable.storage.requests");
        double startRequestCount = requests.count();
        AtomicLong firstEndNanos = new AtomicLong(Long.MAX_VALUE);
        AtomicLong lastSlowEndNanos = new AtomicLong();
        Runnable timedRead = () -> {
            long startNanos = System.nanoTime();
            readMetadata(ThreadLocalRandom.current().nextInt(1000));
            long endNanos = System.nanoTime();
            firstEndNanos.accumulateAndGet(endNanos, Math::min);
            if (endNanos - startNanos > Duration.ofMillis(100).toNanos()) {
                lastSlowEndNanos.accumulateAndGet(endNanos, Math::max);
            }
        };
        long restartNanos;
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
                ScheduledExecutorService arrivals = Executors.newSingleThreadScheduledExecutor()) {
            var _ = arrivals.scheduleAtFixedRate(
                    () -> readers.execute(timedRead), 0, 1_000_000 / RATE, TimeUnit.MICROSECONDS);
            Thread.sleep(Duration.ofSeconds(5));
            restartNanos = System.nanoTime();
            for (int index : stoppedIndexes) {
                cluster.startNode(index);
            }
            cluster.waitUntilReady();
            Thread.sleep(Duration.ofSeconds(3));
        }
        System.out.printf(
                "outage: first answer %d ms after the restart, last slow one %d ms; %.0f requests, %.1f s CPU%n",
                (firstEndNanos.get() - restartNanos) / 1_000_000,
                (lastSlowEndNanos.get() - restartNanos) / 1_000_000,
                requests.count() - startRequestCount,
                BenchmarkRunner.Usage.read().subtract(start).cpuNanos() / 1e9);
    }

    /** Deletes every tenth of large and small chunks, so that each file is left with a little garbage. */
    private void measureReclamation() {
        RandomGenerator random = new SplittableRandom(3);
        ContentTable chunks = getClient(0).getContentTable("chunk");
        List<CellKey> deletedKeys = new ArrayList<>();
        int batchCount = RATE / 20;
        for (int batch = 0; batch < batchCount; batch++) {
            int cellsPerChunk = batch % 2 == 0 ? 1 : 32;
            List<Cell> cells = TestCells.createCells(random, 10 * cellsPerChunk, CHUNK_BYTES / cellsPerChunk);
            chunks.write(cells);
            deletedKeys.addAll(TestCells.getKeys(cells.subList(0, cellsPerChunk)));
        }
        chunks.delete(deletedKeys, chunks.getDeletionFence());
        System.out.printf(
                "reclaim: %d MB of live replicas; MB on disk every 10 s:",
                3L * 9 * batchCount * CHUNK_BYTES / 1_000_000);
        for (int sample = 0; sample < 5; sample++) {
            LockSupport.parkNanos(Duration.ofSeconds(sample == 0 ? 0 : 10).toNanos());
            System.out.print(
                    " " + sumFileSizes(cluster.getDataDirectory(0).getParent().toFile()) / 1_000_000);
        }
        System.out.println();
    }

    private static long sumFileSizes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(TableBenchmark::sumFileSizes)
                        .sum();
    }

    private static CellKey createChunkKey(int number, int sizeBytes) {
        return TestCells.createCells(createRandom(number, sizeBytes), 1, 0)
                .getFirst()
                .key();
    }

    private static List<Cell> createIndexCells(int number, int cellCount) {
        return TestCells.createCells(createRandom(number, cellCount), POOL, cellCount, 0);
    }

    private static RandomGenerator createRandom(int number, int size) {
        return new SplittableRandom(number + ((long) size << 32));
    }

    private void writeChunk(int number, int sizeBytes) {
        getClient(number)
                .getContentTable("chunk")
                .write(List.of(new Cell(createChunkKey(number, sizeBytes), new byte[sizeBytes])));
    }

    private void writeIndexCells(int number, int cellCount) {
        getClient(number).getContentTable("object_index").write(createIndexCells(number, cellCount));
    }

    private int countIndexCells(int number, int rowCount) {
        List<ByteString> rows = TestCells.getRows(createIndexCells(number, rowCount));
        return countCells(getClient(number).getContentTable("object_index").readRows(rows));
    }

    private static int countCells(List<List<Cell>> rows) {
        return rows.stream().mapToInt(List::size).sum();
    }

    private static List<ByteString> createMetadataKeys(int number) {
        return Stream.of("segment", "ref", "log")
                .map(kind -> ByteString.copyFromUtf8(kind + number % 1000))
                .toList();
    }

    private void writeMetadata(int number) {
        List<Mutation> puts = createMetadataKeys(number).stream()
                .<Mutation>map(key -> new Mutation.Put(key, METADATA_VALUE))
                .toList();
        WriteResult result =
                getClient(number).getMetadataTable().write(POOL, List.of(Condition.requireAbsent(POOL)), puts);
        lastVersion.accumulateAndGet(((WriteResult.Applied) result).version(), Math::max);
    }

    /** Each client also receives what the other 7 wrote since its last read. */
    private void readMetadata(int number) {
        RangeQuery newSegments = RangeQuery.ofChanges(
                KeyRange.ofPrefix(ByteString.copyFromUtf8("segment")), lastVersion.get() - clients.size());
        getClient(number)
                .getMetadataTable()
                .read(
                        POOL,
                        Stream.concat(
                                        Stream.of(newSegments),
                                        createMetadataKeys(number).stream().map(RangeQuery::ofKey))
                                .toList());
    }
}
