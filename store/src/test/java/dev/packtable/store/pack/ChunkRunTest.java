package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.BulkReceiver;
import dev.packtable.table.CellKey;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows of a segment's chunks, and the reads of a clone that exceeds the cache. Chunks have 4 KiB. */
class ChunkRunTest {
    private static final int CHUNK_COUNT = 640;

    private final List<List<CellKey>> bulkReads = new ArrayList<>();
    private final InMemoryContentTable chunks = new InMemoryContentTable() {
        @Override
        public List<ByteBuffer> readBulk(List<CellKey> keys, BulkReceiver receiver) {
            bulkReads.add(keys);
            return super.readBulk(keys, receiver);
        }
    };
    private final InMemoryMetadataTable metadata = new InMemoryMetadataTable();
    private final StoreRuntime runtime = new InlineRuntime() {
        @Override
        public int getThreshold(Threshold threshold) {
            return switch (threshold) {
                case CHUNK_BYTES, INLINE_CHUNK_BYTES -> 4 << 10;
                default -> super.getThreshold(threshold);
            };
        }
    };

    /** A second push follows at cluster version 4. */
    @ParameterizedTest(name = "pushed at cluster version {0}")
    @CsvSource({"3, 32, 640, 680", "4, 44, 40, 60"})
    void runTakesOneRead(int clusterVersion, int rowBytes, int minReadCount, int maxReadCount, @TempDir Path directory)
            throws IOException {
        metadata.setClusterVersion(clusterVersion);
        StoreFixture client = new StoreFixture(directory);
        try (RepositoryStore store = new TableRepositoryStore(
                new Tables(chunks, new InMemoryContentTable(), metadata),
                StoreFixture.createOptions(directory, false),
                runtime,
                StoreCaches.create(runtime, 64 << 10),
                ObjectHasher.DEFAULT)) {
            store.create(client.store.open(UPSTREAM).getSettings());
            Random random = new Random(1);
            Map<String, String> files = new HashMap<>();
            for (int index = 0; index < 2 * CHUNK_COUNT; index++) {
                files.put("file" + index, TestHistory.createRandomBytes(random, 1800));
            }
            ObjectId first = client.history.createCommit(files);
            StoreFixture.pushPack(
                    store.open(UPSTREAM), MAIN, first, client.history.createThinPack(List.of(first), List.of()));
            assertThat(chunks.getValues().keySet().stream()
                            .mapToInt(key -> key.row().size())
                            .max())
                    .hasValue(rowBytes);

            metadata.setClusterVersion(4);
            files.put("new", TestHistory.createRandomBytes(random, 50_000));
            ObjectId tip = client.history.createCommit(files, first);
            StoreFixture.pushPack(
                    store.open(UPSTREAM), MAIN, tip, client.history.createThinPack(List.of(tip), List.of(first)));
            client.assertCloneIsExact(store.open(UPSTREAM));
            assertThat(countAdjacentGroups()).isBetween(minReadCount, maxReadCount);
        }
    }

    /** Each such group takes a request of its own if the table has many tablets. */
    private int countAdjacentGroups() {
        return bulkReads.stream()
                .mapToInt(keys -> (int) keys.stream()
                        .map(key -> key.row().substring(0, 4))
                        .distinct()
                        .count())
                .sum();
    }
}
