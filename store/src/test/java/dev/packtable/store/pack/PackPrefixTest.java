package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static dev.packtable.store.chunk.ChunkStore.MAX_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Different packs that share the hash of their oldest segment. */
class PackPrefixTest {
    private static final int FILE_COUNT = 1100;
    private static final int FILE_BYTES = 1000;

    private final Random random = new Random(1);
    private StoreFixture fixture;
    private ObjectId base;

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        Map<String, String> files = new HashMap<>();
        for (int i = 0; i < FILE_COUNT; i++) {
            files.put("directory" + i % 10 + "/file" + i, TestHistory.createRandomBytes(random, FILE_BYTES));
        }
        base = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, base);
        fixture.store.fork(UPSTREAM, FORK);
    }

    @Test
    void clonesOfForksShareItOnlyWithEqualObjectCounts() throws IOException {
        ObjectId upstreamTip = pushEdit(UPSTREAM, "directory1/file1", base);
        ObjectId forkTip = pushEdit(FORK, "directory2/file2", base);

        assertThat(measureSkippedBytes(UPSTREAM, upstreamTip, /* isDepthOne= */ false))
                .isZero();
        assertThat(measureSkippedBytes(FORK, forkTip, /* isDepthOne= */ false)).isGreaterThan(FILE_COUNT * FILE_BYTES);
        assertThat(measureSkippedBytes(FORK, pushEdit(FORK, "directory2/file2", forkTip), /* isDepthOne= */ false))
                .isZero();
    }

    @Test
    void depthOneClonesShareAllButTheChunksThatTheirEditsTouch() throws IOException {
        ObjectId first = pushEdit(FORK, "directory1/file1", base);
        assertThat(measureSkippedBytes(FORK, first, /* isDepthOne= */ true)).isZero();

        ObjectId second = pushEdit(FORK, "directory1/file1", first);
        assertThat(measureSkippedBytes(FORK, second, /* isDepthOne= */ true)).isGreaterThan(FILE_COUNT * FILE_BYTES);

        ObjectId neighbor = pushEdit(UPSTREAM, "directory1/file11", base);
        assertThat(measureSkippedBytes(UPSTREAM, neighbor, /* isDepthOne= */ true))
                .isBetween(2L * MAX_CHUNK_BYTES, (long) FILE_COUNT * FILE_BYTES - MAX_CHUNK_BYTES / 2);

        ObjectId distant = pushEdit(UPSTREAM, "directory7/file7", neighbor);
        assertThat(measureSkippedBytes(UPSTREAM, distant, /* isDepthOne= */ true))
                .as("only the chunks before the edited one")
                .isBetween(1L, 2L * MAX_CHUNK_BYTES);
    }

    private ObjectId pushEdit(RepositoryName name, String path, ObjectId parent) throws IOException {
        ObjectId tip = fixture.history.createCommit(Map.of(path, TestHistory.createRandomBytes(random, 100)), parent);
        fixture.push(name, MAIN, tip);
        return tip;
    }

    /** Checks the pack's objects and trailer. */
    private long measureSkippedBytes(RepositoryName name, ObjectId tip, boolean isDepthOne) throws IOException {
        var skippedBytes = fixture.metrics.counter("packtable.trailer.bytes", "result", "hit");
        double earlierBytes = skippedBytes.count();
        byte[] pack = isDepthOne
                ? StoreFixture.fetchDepthOnePack(fixture.store.open(name), tip)
                : StoreFixture.fetchPack(fixture.store.open(name), List.of(tip), List.of());

        Set<ObjectId> expected =
                fixture.history.listReachable(List.of(isDepthOne ? fixture.history.getTree(tip) : tip));
        expected.add(tip);
        assertThat(Set.copyOf(fixture.history.indexPack(pack, List.of()))).isEqualTo(expected);
        return (long) (skippedBytes.count() - earlierBytes);
    }
}
