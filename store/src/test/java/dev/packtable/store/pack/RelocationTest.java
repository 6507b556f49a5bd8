package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.CellKey;
import dev.packtable.table.UnavailableException;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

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
        // These deletions have no grace period, so the longest entry must keep its encoding.
        files.replaceAll((_, content) -> content.length() > BYTES_PER_COMPACTION ? content : content + "edit");
        ObjectId tip = fixture.history.createCommit(files, second);
        fixture.push(UPSTREAM, MAIN, tip);

        List<ObjectId> haves = isThin ? List.of(first) : List.of();
        var request = new FetchRequest(
                List.of(tip), haves, List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false);
        var options = new StoreOptions(
                directory,
                1 << 20,
                1L << 30,
                false,
                Duration.ofNanos(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        try (RepositoryStore store = new TableRepositoryStore(fixture.tables, options, fixture.metrics)) {
            if (isTrailerCached) {
                StoreFixture.writePack(store.open(UPSTREAM), request);
            }
            store.open(UPSTREAM).planPack(request).writeTo(new FilterOutputStream(pack) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (pack.size() >= compactionCount * BYTES_PER_COMPACTION) {
                        fixture.chunks.delete(compactPool(), fixture.chunks.getDeletionFence());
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

    /** The compaction turns the whole entry that is being sent into a delta against the next version. */
    @ParameterizedTest(name = "{0} KiB")
    @ValueSource(ints = {300, 1024, 1900, 6000})
    void entryThatIsReencodedWhileItIsSentIsCompleted(int fileKibibytes, @TempDir Path directory) throws IOException {
        ObjectId tip = pushTwoVersions(directory, fileKibibytes);
        ByteArrayOutputStream pack = new ByteArrayOutputStream();

        cloneWithStall(directory, tip, pack, () -> {
            if (fileKibibytes > 1536) {
                Awaitility.await()
                        .until(() -> fixture.metrics
                                        .counter("packtable.fetch.spooled.bytes")
                                        .count()
                                > 0);
            }
        });

        assertThat(Set.copyOf(fixture.history.indexPack(pack.toByteArray(), List.of())))
                .isEqualTo(fixture.history.listReachable(List.of(tip)));
    }

    @Test
    void unchangedLargePayloadIsRelocated(@TempDir Path directory) throws IOException {
        pushTwoVersions(directory, 600);
        ObjectId tip =
                fixture.history.createCommit(Map.of("topic", TestHistory.createRandomBytes(new Random(2), 1900 << 10)));
        fixture.push(UPSTREAM, "refs/heads/topic", tip);
        ByteArrayOutputStream pack = new ByteArrayOutputStream();

        cloneWithStall(directory, tip, pack, () -> {});

        assertThat(Set.copyOf(fixture.history.indexPack(pack.toByteArray(), List.of())))
                .isEqualTo(fixture.history.listReachable(List.of(tip)));
    }

    @Test
    void relocatedPlanUsesNoDeadCommitOfTheClient(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        fixture.disableRetention(UPSTREAM);
        ObjectId tip =
                fixture.history.createCommit(Map.of("file", TestHistory.createRandomBytes(new Random(1), 50_000)));
        fixture.push(UPSTREAM, MAIN, tip);
        StoreServices services = fixture.createServices();
        RoaringBitmap selected = RepositoryState.read(services, fixture.getMemberId(UPSTREAM))
                .orElseThrow()
                .getReachable();
        ObjectId lost = fixture.history.createCommit(Map.of("file", "lost"));
        fixture.push(UPSTREAM, "refs/heads/topic", lost);
        RepositoryState state =
                RepositoryState.read(services, fixture.getMemberId(UPSTREAM)).orElseThrow();
        var commits = state.findReachable(List.of(tip, lost));
        var bases = new ClientBases(
                new RoaringBitmap(),
                RoaringBitmap.bitmapOf(commits.get(lost).number()),
                RoaringBitmap.bitmapOf(commits.get(tip).number()),
                ObjectFilter.NONE,
                selected);
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        TestMaintenance.declareGarbageDead(fixture);

        var plan = new PackPlan(
                services,
                state.getLoader().findSuccessor().orElseThrow(),
                selected,
                bases,
                PackPlan.Shape.HISTORY,
                /* useOffsetDeltas= */ true);

        assertThat(bases.canCompareTrees()).isTrue();
        assertThat(plan.getClientBases().canCompareTrees()).isFalse();
    }

    /** Chunks disappear without notice if the front end is paused for longer than the grace period. */
    @Test
    void responseThatCannotCompleteAnEntryWritesNothingElse(@TempDir Path directory) throws IOException {
        ObjectId tip = pushTwoVersions(directory, 1900);
        byte[] plannedPack = StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(tip), List.of());
        ByteArrayOutputStream pack = new ByteArrayOutputStream();

        assertThatThrownBy(() -> cloneWithStall(directory, tip, pack, () -> {}))
                .isInstanceOf(UnavailableException.class);

        assertThat(Arrays.mismatch(pack.toByteArray(), plannedPack)).isEqualTo(pack.size());
    }

    private ObjectId pushTwoVersions(Path directory, int fileKibibytes) throws IOException {
        fixture = new StoreFixture(directory);
        String content = TestHistory.createRandomBytes(new Random(1), fileKibibytes << 10);
        ObjectId first = fixture.history.createCommit(Map.of("large", content));
        fixture.push(UPSTREAM, MAIN, first);
        ObjectId tip = fixture.history.createCommit(Map.of("large", content + "edit"), first);
        fixture.push(UPSTREAM, MAIN, tip);
        return tip;
    }

    /** Blocks the write of the first continuation chunk until all chunks have been replaced and deleted. */
    private void cloneWithStall(Path directory, ObjectId tip, ByteArrayOutputStream pack, Runnable beforeDeletion)
            throws IOException {
        var request = new FetchRequest(
                List.of(tip), List.of(), List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false);
        var options = new StoreOptions(
                directory,
                1 << 20,
                1L << 30,
                false,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
        try (RepositoryStore store = new TableRepositoryStore(fixture.tables, options, fixture.metrics)) {
            store.open(UPSTREAM).planPack(request).writeTo(new FilterOutputStream(pack) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (length == ChunkStore.MAX_CHUNK_BYTES && compactionCount == 0) {
                        List<CellKey> replacedKeys = compactPool();
                        beforeDeletion.run();
                        fixture.chunks.delete(replacedKeys, fixture.chunks.getDeletionFence());
                    }
                    pack.write(bytes, offset, length);
                }
            });
        }
        assertThat(compactionCount).isEqualTo(1);
    }

    /** Returns the keys of the replaced chunks. */
    private List<CellKey> compactPool() throws IOException {
        fixture.push(UPSTREAM, MAIN + ++compactionCount, fixture.history.createCommit(Map.of("other", "content")));
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        List<CellKey> keys = loader.getManifest().getSegments().stream()
                .flatMap(segment -> loader.getSegment(segment).listAllKeys().stream())
                .toList();
        fixture.rewriteAllChunks();
        return keys;
    }
}
