package dev.packtable.store.layout;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ObjectInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaSearchTest {
    private StoreFixture fixture;
    private final Map<RepositoryName, ObjectId> tips = new HashMap<>();

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
    }

    @Test
    void automaticCompactionFindsDeltasBetweenWholePushes() throws IOException {
        List<String> versions = createVersions(120_000, 41);
        pushWhole(UPSTREAM, versions.getFirst());
        int oneVersionBytes = fetchClone().length;
        for (String version : versions.subList(1, versions.size())) {
            pushWhole(UPSTREAM, version);
            TestMaintenance.compactWhileDue(fixture);
        }

        assertThat(fetchClone()).hasSizeLessThan(oneVersionBytes + versions.size() * 300);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void fullMergeStoresTheNewestVersionWholeAndHintsAtThePreviousOne() throws IOException {
        List<String> versions = createVersions(5000, 4);
        for (String version : versions) {
            pushWhole(UPSTREAM, version);
        }
        TestMaintenance.compactFrom(fixture, 0);

        List<ObjectInfo> infos = readInfos(versions);
        assertThat(infos).extracting(ObjectInfo::deltaDepth).containsExactly(3, 2, 1, 0);
        assertThat(infos)
                .extracting(ObjectInfo::baseHint)
                .containsExactly(
                        DeltaSource.NO_BASE,
                        infos.get(0).number(),
                        infos.get(1).number(),
                        infos.get(2).number());
    }

    @Test
    void partialMergeExtendsTheChainsOfOlderSegments() throws IOException {
        List<String> versions = createVersions(5000, 4);
        for (String version : versions) {
            pushWhole(UPSTREAM, version);
        }
        TestMaintenance.compactFrom(fixture, 1);

        assertThat(readInfos(versions)).extracting(ObjectInfo::deltaDepth).containsExactly(0, 1, 2, 3);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @ParameterizedTest
    @CsvSource({"5000, 60, 50", "262144, 20, 19", "262145, 20, 16"})
    void fullChainBranchesWithoutAWholeCopy(int size, int versionCount, int expectedDepth) throws IOException {
        List<String> versions = createVersions(size, versionCount);
        for (String version : versions) {
            pushWhole(UPSTREAM, version);
        }
        TestMaintenance.compactFrom(fixture, 0);

        List<Integer> depths =
                readInfos(versions).stream().map(ObjectInfo::deltaDepth).toList();
        assertThat(depths).containsOnlyOnce(0);
        assertThat(Collections.max(depths)).isEqualTo(expectedDepth);
    }

    @Test
    void upstreamGetsNoBaseThatOnlyAForkReaches() throws IOException {
        List<String> versions = createVersions(5000, 3);
        pushWhole(UPSTREAM, versions.get(0));
        fixture.store.fork(UPSTREAM, FORK);
        tips.put(FORK, tips.get(UPSTREAM));
        pushWhole(FORK, versions.get(1));
        fixture.push(FORK, MAIN, commitFile(FORK, versions.get(2)));
        pushWhole(UPSTREAM, versions.get(2));
        assertThat(readInfos(versions).get(2).deltaDepth()).isOne();

        TestMaintenance.compactFrom(fixture, 1);

        List<ObjectInfo> infos = readInfos(versions);
        assertThat(readPool().getEntry(infos.get(2).number()).baseKey())
                .isEqualTo(infos.get(0).number());
        assertThat(readPool().locate(infos.get(2).number()).entry())
                .isLessThan(readPool().locate(infos.get(1).number()).entry());
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void largeFilesKeepALiveBaseOfAnotherName() throws IOException {
        int rangeBytes = 100_000;
        pushCopiesOfRanges(20 * rangeBytes, rangeBytes, /* strideBytes= */ rangeBytes);

        assertThat(compactTwice()).isLessThan(rangeBytes);
    }

    @Test
    void similarLargeFilesShareOneCopyOnceTheirBaseIsUnreachable() throws IOException {
        int baseBytes = 200_000;
        pushCopiesOfRanges(baseBytes, /* rangeBytes= */ baseBytes, /* strideBytes= */ 0);
        fixture.push(UPSTREAM, "refs/heads/base", ObjectId.zeroId());

        assertThat(compactTwice()).isLessThan(2L * baseBytes);
    }

    /** Pushes a file to refs/heads/base, and 20 deltas against it to refs/heads/copies. Their names are searched before its own. */
    private void pushCopiesOfRanges(int baseBytes, int rangeBytes, int strideBytes) throws IOException {
        String base = TestHistory.createRandomBytes(new Random(1), baseBytes);
        pushWhole(UPSTREAM, "text");
        fixture.push(UPSTREAM, "refs/heads/base", fixture.history.createCommit(Map.of("file", base)));
        TestPack pack = new TestPack();
        Map<String, String> contentByPath = new HashMap<>();
        for (int index = 0; index < 20; index++) {
            String path = "%04d".formatted(index);
            int offset = index * strideBytes;
            ByteArrayOutputStream delta = new ByteArrayOutputStream();
            DeltaEncoder encoder = new DeltaEncoder(delta, baseBytes, (long) rangeBytes + path.length());
            encoder.copy(offset, rangeBytes);
            encoder.insert(path);
            pack.addDelta(TestPack.computeBlobId(base.getBytes(ISO_8859_1)), delta.toByteArray());
            contentByPath.put(path, base.substring(offset, offset + rangeBytes) + path);
        }
        ObjectId tip = fixture.history.createCommit(contentByPath);
        pack.addObject(OBJ_COMMIT, fixture.history.readObject(tip))
                .addObject(OBJ_TREE, fixture.history.readObject(fixture.history.getTree(tip)));
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), "refs/heads/copies", tip, pack.toBytes()))
                .isEqualTo(UPDATED);
    }

    /** Returns the stored bytes that the pool gains. */
    private long compactTwice() throws IOException {
        long initialBytes = fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes();
        TestMaintenance.compactFrom(fixture, 0);
        TestMaintenance.compactFrom(fixture, 0);
        fixture.assertCloneIsExact(UPSTREAM);
        return fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes() - initialBytes;
    }

    /** Each version overwrites 64 more bytes of the one before. */
    private static List<String> createVersions(int size, int count) {
        Random random = new Random(1);
        StringBuilder content = new StringBuilder(TestHistory.createRandomBytes(random, size));
        return IntStream.range(0, count)
                .mapToObj(i -> content.replace(64 * i, 64 * (i + 1), TestHistory.createRandomBytes(random, 64))
                        .toString())
                .toList();
    }

    private ObjectId commitFile(RepositoryName name, String content) throws IOException {
        tips.put(
                name,
                fixture.history.createCommit(
                        Map.of("file", content),
                        Stream.ofNullable(tips.get(name)).toArray(ObjectId[]::new)));
        return tips.get(name);
    }

    private void pushWhole(RepositoryName name, String content) throws IOException {
        ObjectId tip = commitFile(name, content);
        byte[] pack = new TestPack()
                .addObject(OBJ_COMMIT, fixture.history.readObject(tip))
                .addObject(OBJ_TREE, fixture.history.readObject(fixture.history.getTree(tip)))
                .addObject(OBJ_BLOB, content.getBytes(ISO_8859_1))
                .toBytes();
        assertThat(StoreFixture.pushPack(fixture.store.open(name), MAIN, tip, pack))
                .isEqualTo(UPDATED);
    }

    private byte[] fetchClone() throws IOException {
        return StoreFixture.fetchPack(fixture.store.open(UPSTREAM), List.of(tips.get(UPSTREAM)), List.of());
    }

    private List<ObjectInfo> readInfos(List<String> contents) {
        ObjectLoader loader = readPool();
        List<ObjectId> ids = contents.stream()
                .map(content -> TestPack.computeBlobId(content.getBytes(ISO_8859_1)))
                .toList();
        Map<ObjectId, NumberedObject> objects = loader.findNumbers(ids, loader::isLive);
        return ids.stream().map(id -> loader.readInfo(objects.get(id).number())).toList();
    }

    private ObjectLoader readPool() {
        return fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
    }
}
