package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.TestHistory;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.CellKey;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Responses during which compaction repeatedly replaces and deletes every chunk of the pool. */
class RelocationTest {
    private static final int BYTES_PER_COMPACTION = 2 << 20;

    private StoreFixture fixture;
    private int compactionCount;

    @ParameterizedTest(name = "{0} files of {1} KiB, thin: {2}, trailer cached: {3}")
    @CsvSource({"90, 100, false, false", "90, 100, true, false", "90, 100, false, true", "1, 6000, false, false"})
    void packIsExact(int fileCount, int fileKibibytes, boolean isThin, boolean isTrailerCached, @TempDir Path directory)
            throws IOException {
        fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>(Map.of("first", TestHistory.createRandomBytes(random, 50_000)));
        ObjectId first = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, first);
        for (int i = 0; i < fileCount; i++) {
            files.put("large" + i, TestHistory.createRandomBytes(random, fileKibibytes << 10));
        }
        for (int i = 0; isTrailerCached && i < 1000; i++) {
            files.put("small/" + i, "content " + i);
        }
        ObjectId second = fixture.history.createCommit(files, first);
        fixture.push(UPSTREAM, MAIN, second);
        files.replaceAll((_, content) -> content + "edit");
        ObjectId tip = fixture.history.createCommit(files, second);
        fixture.push(UPSTREAM, MAIN, tip);

        List<ObjectId> haves = isThin ? List.of(first) : List.of();
        var request = new FetchRequest(
                List.of(tip), haves, List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false);
        var options = new StoreOptions(directory, 1 << 20, 1L << 30, false, Duration.ofNanos(1), Duration.ofHours(6));
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        try (RepositoryStore store = new TableRepositoryStore(fixture.tables, options, fixture.metrics)) {
            if (isTrailerCached) {
                StoreFixture.writePack(store.open(UPSTREAM), request);
            }
            store.open(UPSTREAM).planPack(request).writeTo(new FilterOutputStream(pack) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (pack.size() >= compactionCount * BYTES_PER_COMPACTION) {
                        replaceAllChunks();
                    }
                    pack.write(bytes, offset, length);
                }
            });
        }

        Set<ObjectId> expected = fixture.history.listReachable(List.of(tip));
        expected.removeAll(fixture.history.listReachable(haves));
        assertThat(Set.copyOf(fixture.history.indexPack(pack.toByteArray(), haves)))
                .isEqualTo(expected);
        assertThat(fixture.metrics.counter("packtable.fetch.relocations").count())
                .isGreaterThanOrEqualTo(2);
    }

    private void replaceAllChunks() throws IOException {
        fixture.push(UPSTREAM, MAIN + ++compactionCount, fixture.history.createCommit(Map.of("other", "content")));
        Pool pool = fixture.createPools()
                .readOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .pool();
        List<CellKey> keys = pool.getManifest().getSegments().stream()
                .flatMap(segment -> pool.getSegment(segment).listAllKeys().stream())
                .toList();
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        fixture.chunks.delete(keys);
    }
}
