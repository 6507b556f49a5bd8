package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.DataChunkRecord;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The sequential round trips of small requests through a store with empty caches, from the name's lookup on. The pool has an
 * import with a ref layer, three compacted segments whose delta chains continue in the older ones, and a recent push.
 */
class ColdRoundTripTest {
    private static final int FILE_COUNT = 3000;
    private static final int EDITED_FILE_COUNT = 3;
    private static final ObjectId UNKNOWN_ID = ObjectId.fromString("1".repeat(40));

    private final Map<String, String> files = new HashMap<>();
    private final List<ObjectId> commits = new ArrayList<>();
    private final Random random = new Random(1);
    private StoreFixture fixture;
    private Path directory;

    private interface Request {
        void send(Repository repository) throws IOException;
    }

    @BeforeEach
    void createHistory(@TempDir Path scratchDirectory) throws IOException {
        directory = scratchDirectory;
        fixture = new StoreFixture(directory);
        for (int i = 0; i < FILE_COUNT; i++) {
            files.put(getPath(i), TestHistory.createRandomBytes(random, i < EDITED_FILE_COUNT ? 4000 : 1500));
        }
        commits.add(fixture.history.createCommit(files));
        List<RefCommand> commands = Stream.concat(
                        Stream.of(MAIN), IntStream.range(0, 40).mapToObj(i -> "refs/tags/v" + i))
                .map(name -> new RefCommand(name, ObjectId.zeroId(), commits.getFirst()))
                .toList();
        assertThat(StoreFixture.pushCommands(
                        fixture.store.open(UPSTREAM), commands, fixture.history.createThinPack(commits, List.of())))
                .containsOnly(UPDATED);
        for (int segment = 1; segment <= 3; segment++) {
            for (int push = 0; push < 2; push++) {
                // The data of the compacted segment is then too large for its header.
                files.put("new" + commits.size(), TestHistory.createRandomBytes(random, 40_000));
                fixture.push(UPSTREAM, MAIN, createEdit());
            }
            TestMaintenance.compactFrom(fixture, segment);
        }
        fixture.push(UPSTREAM, MAIN, createEdit());
    }

    @Test
    void pollReadsTheNameTheStateAndTheRefLayer() throws IOException {
        assertRoundTripCount(
                3, repository -> assertThat(repository.listRefs("refs/", "")).hasSize(41));
    }

    @Test
    void unknownHaveCostsNoRoundTrip() throws IOException {
        ObjectId have = commits.get(commits.size() - 2);
        assertRoundTripCount(
                3,
                repository -> assertThat(repository.findCommon(List.of(have, UNKNOWN_ID)))
                        .containsExactly(have));
    }

    @Test
    void depthOneCloneIsPlannedWithoutIndexLookups() throws IOException {
        assertRoundTripCount(
                5,
                repository -> repository.planPack(new FetchRequest(
                        List.of(commits.getLast()),
                        List.of(),
                        List.of(),
                        new Deepen.ByDepth(1, false),
                        ObjectFilter.NONE,
                        true,
                        true,
                        true)));
    }

    @Test
    void pushReadsAllChunksOfItsDeltaChainsAtOnce() throws IOException {
        ObjectId parent = commits.getLast();
        files.merge(getPath(FILE_COUNT - 1), "edit", String::concat);
        ObjectId tip = createEdit();
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));

        assertRoundTripCount(
                7,
                repository -> assertThat(
                                StoreFixture.pushCommands(repository, List.of(new RefCommand(MAIN, parent, tip)), pack))
                        .containsOnly(UPDATED));

        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void storeThatMissedPushesReadsOnlyTheMembersHeadersAndAllAtOnce() throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            ObjectId have = commits.getLast();
            StoreFixture.fetchDepthOnePack(store.open(UPSTREAM), have);
            fixture.store.fork(UPSTREAM, StoreFixture.FORK);
            for (int i = 0; i < 7; i++) {
                fixture.push(UPSTREAM, MAIN, createEdit());
                fixture.push(
                        StoreFixture.FORK,
                        "refs/heads/topic" + i,
                        fixture.history.createCommit(Map.of("fork", "edit " + i), have));
            }
            counter.reset();

            StoreFixture.fetchDepthOnePack(store.open(UPSTREAM), commits.getLast());
        }
        assertThat(counter.formatCalls().lines().filter(call -> call.contains("SegmentMap.readSegments")))
                .singleElement()
                .asString()
                .contains("2. read 7 ");
    }

    /** A front end of release 0.3.0 does no maintenance in a pool whose segment record has an unknown field. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void readHintsAreWrittenFromClusterVersion4(int clusterVersion) throws IOException {
        Tables tables = new Tables(
                fixture.chunks,
                fixture.objectIndex,
                StoreFixture.withClusterVersion(fixture.tables.metadata(), clusterVersion));
        ObjectId parent = commits.getLast();
        files.put("large", TestHistory.createRandomBytes(random, 100_000));
        ObjectId tip = createEdit();
        try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.SHA_1)) {
            assertThat(StoreFixture.pushPack(
                            store.open(UPSTREAM),
                            MAIN,
                            tip,
                            fixture.history.createThinPack(List.of(tip), List.of(parent))))
                    .isEqualTo(UPDATED);
        }

        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        SegmentRecord record = loader.getManifest().getSegments().getLast().record();
        List<DataChunkRecord> chunks =
                SegmentHeader.parseFrom(loader.readValue(record.getHeader())).getDataChunksList();
        assertThat(List.of(
                        record.hasLayoutGroup(),
                        chunks.stream().anyMatch(DataChunkRecord::getHasTrees),
                        chunks.stream().anyMatch(chunk -> chunk.getChainBasesCount() > 0)))
                .containsOnly(clusterVersion == 4);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    private ObjectId createEdit() throws IOException {
        for (int i = 0; i < EDITED_FILE_COUNT; i++) {
            files.merge(getPath(i), "edit", String::concat);
        }
        commits.add(fixture.history.createCommit(files, commits.getLast()));
        return commits.getLast();
    }

    /** The trees of one entry are too small to be pushed as deltas. */
    private static String getPath(int fileIndex) {
        return "module" + fileIndex % 30 + "/src/main/java/package" + fileIndex % 7 + "/file" + fileIndex;
    }

    private void assertRoundTripCount(int expectedCount, Request request) throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            request.send(store.open(UPSTREAM));
        }
        assertThat(counter.getRoundTripCount()).as(counter.formatCalls()).isEqualTo(expectedCount);
    }
}
