package dev.packtable.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.TestCells;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures the CPU cost of the table's hot paths, with three storage nodes and a client in one process. Arguments: a
 * directory that does not exist yet, and any of {@code chunks}, {@code index}, {@code push} and {@code metadata}.
 */
public final class TableBenchmark {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int ROUND_COUNT = 4;

    private final RandomGenerator random = new SplittableRandom(1);
    private final ByteString pool = TestCells.createBytes(random, 8);
    private final ContentTable chunks;
    private final ContentTable index;
    private final MetadataTable metadata;

    private TableBenchmark(TableClient client) {
        chunks = client.getContentTable("chunk");
        index = client.getContentTable("object_index");
        metadata = client.getMetadataTable();
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        try (LocalCluster cluster = new LocalCluster(directory, 3)) {
            TableBenchmark benchmark = new TableBenchmark(cluster.connect());
            Map<String, Runnable> cases = Map.of(
                    "chunks",
                    benchmark::measureChunks,
                    "index",
                    benchmark::measureIndex,
                    "push",
                    benchmark::measureSmallBatches,
                    "metadata",
                    benchmark::measureMetadata);
            Arrays.stream(arguments).skip(1).forEach(name -> cases.get(name).run());
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    private void measureChunks() {
        byte[] value = TestCells.createBytes(random, CHUNK_BYTES).toByteArray();
        List<CellKey> keys = TestCells.getKeys(TestCells.createCells(random, 2000, 0));
        measure(
                "write 256 KiB",
                keys.size() / ROUND_COUNT,
                number -> chunks.write(List.of(new Cell(keys.get(number), value))));
        measure(
                "read 256 KiB",
                4 * keys.size(),
                number -> chunks.read(List.of(keys.get(number % keys.size())), CellVerifier.CHECKSUM_ONLY));
    }

    private List<Cell> createIndexCells(int seed, int count) {
        return TestCells.createCells(new SplittableRandom(seed + ((long) count << 32)), pool, count, 1);
    }

    private void measureIndex() {
        measure("write 4000 index cells", 100, number -> index.write(createIndexCells(number, 4000)));
        measure("read 4000 present rows", 40, number -> readRows(createIndexCells(number, 4000), 4000));
        measure("read 4000 absent rows", 40, number -> readRows(createIndexCells(-1 - number, 4000), 0));
    }

    private void measureSmallBatches() {
        measure("write 25 index cells", 4000, number -> index.write(createIndexCells(number, 25)));
        measure(
                "write 6 KiB",
                4000,
                number -> chunks.write(TestCells.createCells(new SplittableRandom(-1 - number), 1, 6 << 10)));
        measure("read 25 present rows", 4000, number -> readRows(createIndexCells(number, 25), 25));
        measure("read 25 absent rows", 4000, number -> readRows(createIndexCells(-1 - number, 25), 0));
    }

    private void readRows(List<Cell> cells, int expectedCount) {
        assertThat(index.readRows(TestCells.getRows(cells)).stream()
                        .mapToInt(List::size)
                        .sum())
                .isEqualTo(expectedCount);
    }

    private void measureMetadata() {
        ByteString value = TestCells.createBytes(random, 300);
        measure(
                "metadata write",
                20_000,
                number -> metadata.write(
                        pool,
                        List.of(),
                        List.of(new Mutation.Put(ByteString.copyFromUtf8("key" + number % 3000), value))));
        long version = metadata.read(pool, List.of()).version();
        List<RangeQuery> queries = Stream.concat(
                        Stream.of(RangeQuery.ofChanges(KeyRange.ALL, version - 3)),
                        Stream.of("key1", "key2", "key3").map(key -> RangeQuery.ofKey(ByteString.copyFromUtf8(key))))
                .toList();
        measure("metadata read", 40_000, _ -> metadata.read(pool, queries));
    }

    /** Prints the process's CPU time per operation in each round. The first rounds include compilation. */
    private static void measure(String name, int operationsPerRound, IntConsumer operation) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        List<Long> microseconds = new ArrayList<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = system.getProcessCpuTime();
            runConcurrently(round * operationsPerRound, (round + 1) * operationsPerRound, operation);
            microseconds.add((system.getProcessCpuTime() - startNanos) / 1000 / operationsPerRound);
        }
        System.out.printf("%-24s CPU microseconds per operation: %s%n", name, microseconds);
    }

    private static void runConcurrently(int start, int end, IntConsumer operation) {
        AtomicInteger next = new AtomicInteger(start);
        Runnable worker = () -> {
            for (int number = next.getAndIncrement(); number < end; number = next.getAndIncrement()) {
                operation.accept(number);
            }
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                    .limit(12)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
