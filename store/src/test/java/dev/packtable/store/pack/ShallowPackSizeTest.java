package dev.packtable.store.pack;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RoundTripCounter;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size and the cost of shallow and filtered packs. Each file is incompressible, so a whole one shows in a pack's size. */
class ShallowPackSizeTest {
    private static final int FILE_BYTES = 10_000;
    private static final ObjectFilter NO_BLOBS = new ObjectFilter(0, Integer.MAX_VALUE);

    @TempDir
    Path directory;

    private StoreFixture fixture;

    @BeforeEach
    void createFixture() {
        fixture = new StoreFixture(directory);
    }

    @ParameterizedTest(name = "compacted: {0}")
    @ValueSource(booleans = {false, true})
    void depthOneFetchHasDeltasAgainstTheClientTree(boolean isCompacted) throws IOException {
        List<ObjectId> commits = pushVersions(3, 10, isCompacted);

        for (int wantIndex : new int[] {0, 3, 4, 9}) {
            byte[] pack = writePack(createRefetch(commits.get(wantIndex), commits.get(2)));
            assertThat(indexInShallowClone(pack, commits.get(2)))
                    .containsExactlyInAnyOrderElementsOf(listMissing(commits.get(wantIndex), commits.get(2)));
            assertThat(pack).hasSizeLessThan(FILE_BYTES);
        }
    }

    @Test
    void deepeningHasDeltasAgainstTheClientTree() throws IOException {
        List<ObjectId> commits = pushVersions(3, 10, /* isCompacted= */ false);
        ObjectId tip = commits.getLast();

        byte[] pack = writePack(createRequest(List.of(tip), List.of(tip), 4, ObjectFilter.NONE));

        assertThat(indexInShallowClone(pack, tip)).containsAll(commits.subList(6, 9));
        assertThat(pack).hasSizeLessThan(FILE_BYTES);
    }

    @ParameterizedTest(name = "compacted: {0}")
    @ValueSource(booleans = {false, true})
    void severalSnapshotsHaveOneWholeVersionOfEachFile(boolean isCompacted) throws IOException {
        List<ObjectId> commits = pushVersions(3, 10, isCompacted);
        List<ObjectId> wants = List.of(commits.get(0), commits.get(3), commits.get(6), commits.get(9));

        byte[] pack = writePack(createRequest(wants, List.of(), 1, ObjectFilter.NONE));

        assertThat(fixture.history.indexPack(pack, List.of())).hasSize(4 * 6);
        assertThat(pack).hasSizeLessThan(4 * FILE_BYTES);
    }

    /** The bases are on another branch, and the pack has no boundary. */
    @Test
    void depthBeyondTheRootHasOneWholeVersionOfEachFile() throws IOException {
        ObjectId root = fixture.history.createCommit(Map.of("file", createFile(1)));
        fixture.push(UPSTREAM, MAIN, root);
        ObjectId proposal = fixture.history.createCommit(Map.of("file", createFile(1) + "proposal"), root);
        fixture.push(UPSTREAM, "refs/pull/1/head", proposal);
        ObjectId tip = fixture.history.createCommit(Map.of("file", createFile(1) + "merged"), root);
        ObjectId child = fixture.history.createCommit(Map.of("file", createFile(1) + "merged"), proposal);
        fixture.push(UPSTREAM, "refs/pull/1/head", child);
        fixture.push(UPSTREAM, MAIN, tip);

        byte[] pack = writePack(createRequest(List.of(tip), List.of(), 50, ObjectFilter.NONE));

        assertThat(fixture.history.indexPack(pack, List.of())).hasSize(6);
        assertThat(readCounter("packtable.reencoded.deltas")).isOne();
        assertThat(pack).hasSizeLessThan(2 * FILE_BYTES);
    }

    @Test
    void renamedFileIsNotSentAgainAndIsTheBaseOfItsEdit() throws IOException {
        ObjectId first = fixture.history.createCommit(Map.of("a/kept", createFile(1), "a/edited", createFile(2)));
        ObjectId have = fixture.history.createCommit(Map.of("other", "content"), first);
        ObjectId want = fixture.history.createCommit(
                Map.of("a/kept", "", "a/edited", "", "b/c/moved", createFile(1), "b/new", createFile(2) + "edit"),
                have);
        fixture.push(UPSTREAM, MAIN, want);

        byte[] pack = writePack(createRefetch(want, have));

        assertThat(indexInShallowClone(pack, have)).containsExactlyInAnyOrderElementsOf(listMissing(want, have));
        assertThat(pack).hasSizeLessThan(FILE_BYTES);
    }

    @Test
    void deletedFilesAreNotAllReadAsBases() throws IOException {
        Map<String, String> files = new HashMap<>();
        IntStream.range(0, 1000).forEach(file -> files.put("file" + file, createFile(file)));
        ObjectId have = fixture.history.createCommit(files);
        fixture.push(UPSTREAM, MAIN, have);
        ObjectId want =
                fixture.history.createCommit(Map.of("file999", createFile(999) + "edit", "new", createFile(-1)));
        byte[] wholeObjects = fixture.history.createThinPack(List.of(want), List.of());
        assertThat(StoreFixture.pushPack(fixture.store.open(UPSTREAM), MAIN + "2", want, wholeObjects))
                .isEqualTo(StoreFixture.UPDATED);
        double startBytes = readCounter("packtable.chunk.read.bytes");

        try (RepositoryStore cold = fixture.createColdStore()) {
            assertThat(StoreFixture.writePack(cold.open(UPSTREAM), createRefetch(want, have)))
                    .hasSizeLessThan(FILE_BYTES + 1000);
        }

        assertThat(readCounter("packtable.chunk.read.bytes") - startBytes).isLessThan(500.0 * FILE_BYTES);
    }

    @Test
    void bloblessFetchHasDeltasAgainstTheClientTrees() throws IOException {
        List<ObjectId> commits = new ArrayList<>(List.of(fixture.history.createCommit(createSmallFiles(1, 500))));
        for (int i = 0; i < 3; i++) {
            commits.add(fixture.history.createCommit(Map.of("d0/f" + i, "edit" + i), commits.getLast()));
        }
        fixture.push(UPSTREAM, MAIN, commits.getLast());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        List<ObjectId> haves = commits.subList(0, 1);

        byte[] pack = writePack(new FetchRequest(
                commits.subList(2, 3), haves, List.of(), new Deepen.None(), NO_BLOBS, true, true, false));

        assertThat(fixture.history.indexPack(pack, haves)).hasSize(2 * 3);
        assertThat(pack).hasSizeLessThan(2000);
    }

    @Test
    void versionThatOnlyAForkReachesIsNoBase() throws IOException {
        ObjectId have = fixture.history.createCommit(Map.of("other", "content"));
        fixture.push(UPSTREAM, MAIN, have);
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId forkTip = fixture.history.createCommit(Map.of("file", createFile(1) + "secret"), have);
        fixture.push(FORK, MAIN, forkTip);
        ObjectId want = fixture.history.createCommit(Map.of("file", createFile(1)), have);
        fixture.push(UPSTREAM, MAIN, want);

        byte[] pack = writePack(createRequest(List.of(want), List.of(forkTip, have), 1, ObjectFilter.NONE));

        assertThat(indexInShallowClone(pack, have)).containsExactlyInAnyOrderElementsOf(listMissing(want, have));
    }

    @Test
    void repeatedRequestEncodesNothingAndGetsTheSameBytes() throws IOException {
        List<ObjectId> commits = pushVersions(3, 10, /* isCompacted= */ false);
        FetchRequest request = createRequest(List.of(commits.get(3), commits.get(6)), List.of(), 1, ObjectFilter.NONE);
        byte[] firstPack = writePack(request);
        assertThat(readCounter("packtable.reencoded.deltas")).isEqualTo(3);
        double wholeCount = readCounter("packtable.reencoded.objects");

        assertThat(writePack(request)).isEqualTo(firstPack);
        assertThat(readCounter("packtable.reencoded.deltas")).isEqualTo(3);
        assertThat(readCounter("packtable.reencoded.objects")).isEqualTo(wholeCount);
    }

    @Test
    void roundTripsDoNotGrowWithTheNewDeltas() throws IOException {
        int fewFilesCount = countRefetchRoundTrips(2);
        createFixture();
        assertThat(countRefetchRoundTrips(100)).isLessThanOrEqualTo(fewFilesCount + 5);
    }

    /** Each commit also copies a tiny file, which only a walk of all trees could show the client to have. */
    @ParameterizedTest(name = "{0} commits behind")
    @ValueSource(ints = {1, 3})
    void depthOneFetchReadsOnlyTheChangedTrees(int commitCount) throws IOException {
        ObjectId first = fixture.history.createCommit(createSmallFiles(2000, 10));
        ObjectId have = fixture.history.createCommit(Map.of("other", "content"), first);
        fixture.push(UPSTREAM, MAIN, have);
        ObjectId want = have;
        for (int i = 0; i < commitCount; i++) {
            want = fixture.history.createCommit(Map.of("d" + i + "/f0", "edit" + i, "d" + i + "/copy", "9/9"), want);
            fixture.push(UPSTREAM, MAIN, want);
        }
        double startKeyCount = readCounter("packtable.object.index.keys.read");
        double startBytes = readCounter("packtable.chunk.read.bytes");

        byte[] pack;
        try (RepositoryStore cold = fixture.createColdStore()) {
            pack = StoreFixture.writePack(cold.open(UPSTREAM), createRefetch(want, have));
        }

        assertThat(readCounter("packtable.object.index.keys.read") - startKeyCount)
                .isLessThan(20);
        assertThat(readCounter("packtable.chunk.read.bytes") - startBytes)
                .isLessThan(fixture.store.open(UPSTREAM).getPoolStatistics().storedBytes() / 3.0);
        assertThat(indexInShallowClone(pack, have)).containsAll(listMissing(want, have));
        assertThat(pack).hasSizeLessThan(2000);
    }

    private int countRefetchRoundTrips(int fileCount) throws IOException {
        List<ObjectId> commits = pushVersions(fileCount, 4, /* isCompacted= */ true);
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore cold = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            assertThat(StoreFixture.writePack(cold.open(UPSTREAM), createRefetch(commits.get(2), commits.get(0))))
                    .hasSizeLessThan(fileCount * FILE_BYTES / 4);
        }
        return counter.getRoundTripCount();
    }

    /** Each commit edits every file. A push stores a version against the older one, and a compaction against the newer one. */
    private List<ObjectId> pushVersions(int fileCount, int versionCount, boolean isCompacted) throws IOException {
        List<ObjectId> commits = new ArrayList<>();
        for (int version = 0; version < versionCount; version++) {
            Map<String, String> files = new HashMap<>();
            for (int file = 0; file < fileCount; file++) {
                files.put("directory/file" + file, createFile(file) + "edit".repeat(version));
            }
            commits.add(fixture.history.createCommit(
                    files, commits.reversed().stream().limit(1).toArray(ObjectId[]::new)));
            fixture.push(UPSTREAM, MAIN, commits.getLast());
        }
        if (isCompacted) {
            fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        }
        return commits;
    }

    private byte[] writePack(FetchRequest request) throws IOException {
        return StoreFixture.writePack(fixture.store.open(UPSTREAM), request);
    }

    private List<ObjectId> indexInShallowClone(byte[] pack, ObjectId commit) throws IOException {
        return fixture.history.indexPack(pack, List.of(fixture.history.getTree(commit)));
    }

    private Set<ObjectId> listMissing(ObjectId want, ObjectId have) throws IOException {
        Set<ObjectId> ids = fixture.history.listReachable(List.of(fixture.history.getTree(want)));
        ids.removeAll(fixture.history.listReachable(List.of(fixture.history.getTree(have))));
        ids.add(want);
        return ids;
    }

    private double readCounter(String name) {
        return fixture.metrics.counter(name).count();
    }

    private static FetchRequest createRefetch(ObjectId want, ObjectId have) {
        return createRequest(List.of(want), List.of(have), 1, ObjectFilter.NONE);
    }

    /** The client has only the snapshots of {@code haves}. */
    private static FetchRequest createRequest(
            List<ObjectId> wants, List<ObjectId> haves, int depth, ObjectFilter filter) {
        return new FetchRequest(wants, haves, haves, new Deepen.ByDepth(depth, false), filter, true, true, false);
    }

    private static Map<String, String> createSmallFiles(int directoryCount, int filesPerDirectory) {
        Map<String, String> files = new HashMap<>();
        Random random = new Random(1);
        IntStream.range(0, directoryCount)
                .forEach(directory -> IntStream.range(0, filesPerDirectory)
                        .forEach(file -> files.put(
                                "d" + directory + "/f" + file + createName(file == 0 ? 0 : 15, random),
                                directory + "/" + file)));
        return files;
    }

    /** Long names make trees most of a pool's bytes. */
    private static String createName(int wordCount, Random random) {
        return random.longs(wordCount).mapToObj(Long::toHexString).collect(Collectors.joining());
    }

    private static String createFile(int seed) {
        return TestHistory.createRandomBytes(new Random(seed), FILE_BYTES);
    }
}
