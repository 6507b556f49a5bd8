package dev.packtable.store.pool;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TipIndexTest {
    @ParameterizedTest
    @CsvSource({"100, true", "20000, false"})
    void loaderRetainsOnlyASmallTipIndex(int fileCount, boolean isRetained, @TempDir Path directory)
            throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(createFiles(fileCount, "content")));
        ObjectId blob = fixture.history.createBlob("content 7");
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        loader.loadTipTrees();
        assertThat(loader.isNumberCached(blob)).isTrue();

        loader.releaseLargeTipIndex();

        assertThat(loader.isNumberCached(blob)).isEqualTo(isRetained);
        assertThat(loader.findNumbers(List.of(blob), loader::isLive)).containsOnlyKeys(blob);
    }

    @Test
    void onlyAColdProcessCoversALargeSegmentWithoutATipTree(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(createFiles(100, "main")));
        StoreServices warmServices = fixture.createServices();
        loadTipTrees(fixture, warmServices);
        fixture.push(UPSTREAM, "refs/heads/large", fixture.history.createCommit(createFiles(9000, "large")));
        fixture.push(UPSTREAM, "refs/heads/small", fixture.history.createCommit(createFiles(100, "small")));
        List<ObjectId> blobs = List.of(
                fixture.history.createBlob("main 7"),
                fixture.history.createBlob("large 7"),
                fixture.history.createBlob("small 7"));

        ObjectLoader coldLoader = loadTipTrees(fixture, fixture.createServices());
        ObjectLoader warmLoader = loadTipTrees(fixture, warmServices);

        assertThat(blobs).map(coldLoader::isNumberCached).containsExactly(true, true, true);
        assertThat(blobs).map(warmLoader::isNumberCached).containsExactly(true, false, true);
    }

    /** Each other branch has 118 kB of local indexes. Their tables would take 2.6 MB, in a cache of 1.4 MB. */
    @Test
    void depthOneClonesDoNotReadTheLocalIndexesOfOtherBranchesAgain(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        ObjectId tip = fixture.history.createCommit(createFiles(2000, "main"));
        fixture.push(UPSTREAM, MAIN, tip);
        StoreRuntime runtime = new SystemRuntime(new SimpleMeterRegistry());
        Counter readBytes = runtime.getMetrics().counter("packtable.chunk.read.bytes");
        Counter indexKeys = runtime.getMetrics().counter("packtable.object.index.keys.read");
        try (RepositoryStore reader = new TableRepositoryStore(
                fixture.tables,
                StoreFixture.createOptions(directory, false),
                runtime,
                StoreCaches.create(runtime, 4 << 20),
                ObjectHasher.DEFAULT)) {
            StoreFixture.fetchDepthOnePack(reader.open(UPSTREAM), tip);
            for (int i = 0; i < 12; i++) {
                fixture.push(
                        UPSTREAM, "refs/heads/topic" + i, fixture.history.createCommit(createFiles(3000, "topic" + i)));
            }
            StoreFixture.fetchDepthOnePack(reader.open(UPSTREAM), tip);
            double startBytes = readBytes.count();
            double startKeyCount = indexKeys.count();
            int cloneCount = 20;

            for (int i = 0; i < cloneCount; i++) {
                tip = fixture.history.createCommit(Map.of("d" + i + "/file" + i, "edit " + i), tip);
                fixture.push(UPSTREAM, MAIN, tip);
                byte[] pack = StoreFixture.fetchDepthOnePack(reader.open(UPSTREAM), tip);
                assertThat(fixture.history.indexPack(pack, List.of())).hasSize(2102);
            }

            assertThat((readBytes.count() - startBytes) / cloneCount).isLessThan(60_000);
            assertThat(indexKeys.count() - startKeyCount).isLessThanOrEqualTo(cloneCount);
        }
    }

    private static ObjectLoader loadTipTrees(StoreFixture fixture, StoreServices services) {
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();
        ObjectLoader loader = services.readPoolOrThrow(pool).loader();
        loader.loadSegments(loader.getManifest().getSegments());
        loader.loadTipTrees();
        return loader;
    }

    /** Returns {@code fileCount} files in 100 directories. Each content is {@code contentPrefix} and the file's index. */
    private static Map<String, String> createFiles(int fileCount, String contentPrefix) {
        return IntStream.range(0, fileCount)
                .boxed()
                .collect(Collectors.toMap(i -> "d" + i % 100 + "/file" + i, i -> contentPrefix + " " + i));
    }
}
