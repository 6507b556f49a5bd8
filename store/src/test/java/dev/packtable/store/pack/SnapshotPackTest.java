package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.repository.TableRepositoryStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Depth-1 packs that are large enough for stored blocks and a cached trailer. */
class SnapshotPackTest {
    private static final int FILE_COUNT = 1100;

    @Test
    void packIsExactAndIndependentOfCaches(@TempDir Path directory) throws IOException {
        StoreFixture fixture = new StoreFixture(directory);
        Random random = new Random(1);
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < FILE_COUNT; i++) {
            files.put(
                    formatPath(i), random.longs(250).mapToObj(Long::toHexString).collect(Collectors.joining("\n")));
        }
        ObjectId tip = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, tip);

        for (int push = 1; push <= 4; push++) {
            String path = formatPath(push % 2);
            String content = files.merge(path, "edit " + push, String::concat);
            tip = fixture.history.createCommit(Map.of(path, content), tip);
            fixture.push(UPSTREAM, MAIN, tip);

            byte[] pack = fetchSnapshot(fixture.store, tip);
            Set<ObjectId> expected = fixture.history.listReachable(List.of(fixture.history.getTree(tip)));
            expected.add(tip);
            assertThat(fixture.history.indexPack(pack, List.of()))
                    .hasSameSizeAs(expected)
                    .containsAll(expected);
            assertThat(new String(pack, ISO_8859_1).contains(content))
                    .as("the edited file is not compressed")
                    .isTrue();
            assertThat(fetchSnapshot(fixture.store, tip)).isEqualTo(pack);
            assertThat(fetchSnapshot(createStoreWithTinyCache(fixture, directory), tip))
                    .isEqualTo(pack);
            assertThat(fixture.metrics
                            .counter("packtable.trailer.lookups", "result", "hit")
                            .count())
                    .as("all clones but the first, since the edited files share a chunk")
                    .isEqualTo(2 * push - 1);
        }
    }

    private static RepositoryStore createStoreWithTinyCache(StoreFixture fixture, Path directory) {
        var options = new StoreOptions(
                directory,
                1 << 20,
                1L << 30,
                false,
                Duration.ofHours(1),
                Duration.ofHours(6),
                StoreOptions.DEFAULT_RETENTION_PERIOD);
        return new TableRepositoryStore(fixture.tables, options, new SimpleMeterRegistry());
    }

    private static String formatPath(int fileIndex) {
        return "directory" + fileIndex % 10 + "/file" + fileIndex;
    }

    private static byte[] fetchSnapshot(RepositoryStore store, ObjectId tip) throws IOException {
        return StoreFixture.fetchDepthOnePack(store.open(UPSTREAM), tip);
    }
}
