package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.pool.CacheRefill;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clones that bypass the heap's cache. */
class CachedCloneTest {
    private static final int PACK_BYTES = 1_800_000;
    private static final int HEAP_CACHE_BYTES = 256 << 10;

    @TempDir
    private Path directory;

    private StoreFixture fixture;
    private ObjectId tip;

    @BeforeEach
    void pushTwoSegments() throws IOException {
        fixture = new StoreFixture(directory);
        Random random = new Random(1);
        for (int push = 0; push < 2; push++) {
            Map<String, String> files = new HashMap<>();
            for (int i = 0; i < 20; i++) {
                files.put("file" + push + "-" + i, TestHistory.createRandomBytes(random, PACK_BYTES / 40));
            }
            tip = push == 0 ? fixture.history.createCommit(files) : fixture.history.createCommit(files, tip);
            fixture.push(UPSTREAM, MAIN, tip);
        }
    }

    @Test
    void readsOnlyWhatDoesNotFitOffHeap() throws IOException {
        for (int offHeapBytes : List.of(0, PACK_BYTES / 2, 2 * PACK_BYTES)) {
            // With room for two chunks, the order of concurrent reads would decide which of them stay.
            try (Frontend frontend = new Frontend(offHeapBytes, new InlineRuntime())) {
                assertThat(frontend.measureCloneReadBytes()).isGreaterThan(PACK_BYTES);

                long uncacheableBytes = Math.max(0, PACK_BYTES - offHeapBytes);
                assertThat(frontend.measureCloneReadBytes()).isBetween(uncacheableBytes, uncacheableBytes * 9 / 5);
            }
        }
    }

    @Test
    void replacesPopularChunksOfCompactedSegments() throws IOException {
        try (Frontend frontend = new Frontend(PACK_BYTES * 3 / 2)) {
            for (int i = 0; i < 6; i++) {
                frontend.measureCloneReadBytes();
            }
            fixture.rewriteAllChunks();

            assertThat(frontend.measureCloneReadBytes()).isGreaterThan(PACK_BYTES);
            frontend.measureCloneReadBytes();
            assertThat(frontend.measureCloneReadBytes()).isZero();
        }
    }

    @Test
    void refillsLiveChunksFromIntactListAfterRestart() throws IOException {
        try (Frontend first = new Frontend(2 * PACK_BYTES);
                var _ = first.refillCache()) {
            first.measureCloneReadBytes();
        }
        try (Frontend restarted = new Frontend(2 * PACK_BYTES)) {
            restarted.refillCache();
            assertThat(restarted.measureCloneReadBytes())
                    .as("only segment headers")
                    .isLessThan(PACK_BYTES / 10);
        }

        Path file = directory.resolve("cached-chunks-v1.gz");
        byte[] list = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(list, list.length - 1));
        assertNothingIsRefilled();

        Files.write(file, list);
        fixture.rewriteAllChunks();
        assertNothingIsRefilled();
    }

    @Test
    void refillsChunksThatACompactionHasReused() throws IOException {
        try (Frontend first = new Frontend(2 * PACK_BYTES);
                var _ = first.refillCache()) {
            first.measureCloneReadBytes();
        }
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);

        try (Frontend restarted = new Frontend(2 * PACK_BYTES)) {
            restarted.refillCache();
            assertThat(restarted.measureCloneReadBytes()).isLessThan(PACK_BYTES / 2);
        }
    }

    private void assertNothingIsRefilled() {
        try (Frontend restarted = new Frontend(2 * PACK_BYTES)) {
            restarted.refillCache();
            assertThat(restarted.caches.offHeap().getUsedBytes()).isZero();
        }
    }

    private final class Frontend implements AutoCloseable {
        private final StoreRuntime runtime;
        private final StoreCaches caches;
        private final TableRepositoryStore store;

        Frontend(long offHeapBytes) {
            this(offHeapBytes, new SystemRuntime(new SimpleMeterRegistry()));
        }

        Frontend(long offHeapBytes, StoreRuntime runtime) {
            this.runtime = runtime;
            caches = StoreCaches.create(runtime, HEAP_CACHE_BYTES, offHeapBytes);
            store = new TableRepositoryStore(
                    fixture.tables,
                    StoreFixture.createOptions(directory, false),
                    runtime,
                    caches,
                    ObjectHasher.DEFAULT);
        }

        CacheRefill refillCache() {
            CacheRefill refill = store.createCacheRefill(directory);
            refill.refillCache();
            return refill;
        }

        /** Clones, compares the pack with one from the heap, and returns the chunk bytes that the clone read. */
        long measureCloneReadBytes() throws IOException {
            var readBytes = runtime.getMetrics().counter("packtable.chunk.read.bytes");
            double earlierBytes = readBytes.count();
            byte[] pack = StoreFixture.fetchPack(store.open(UPSTREAM), List.of(tip), List.of());
            byte[] expected = StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(tip), List.of());
            assertThat(Arrays.mismatch(pack, expected)).isEqualTo(-1);
            return (long) (readBytes.count() - earlierBytes);
        }

        @Override
        public void close() {
            store.close();
            caches.close();
        }
    }
}
