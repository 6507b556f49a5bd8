package dev.packtable.store;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.DataChunkRecord;
import dev.packtable.store.proto.NameReservation;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    void laterPollsReadTheRefLayerBesideTheState() throws IOException {
        storeLayerHint();
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            assertThat(store.open(UPSTREAM, /* listsRefs= */ true).listRefs("refs/", ""))
                    .hasSize(41);
        }
        assertThat(counter.getRoundTripCount()).as(counter.formatCalls()).isEqualTo(2);
    }

    @Test
    void hintOfDeletedRefLayersChangesNoAnswer() throws IOException {
        storeLayerHint();
        List<RefCommand> commands = IntStream.range(40, 80)
                .mapToObj(i -> new RefCommand("refs/tags/v" + i, ObjectId.zeroId(), commits.getFirst()))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(UPSTREAM), commands, null))
                .containsOnly(UPDATED);
        TestMaintenance.sweepTwice(fixture);

        assertThat(fixture.createColdStore()
                        .open(UPSTREAM, /* listsRefs= */ true)
                        .listRefs("refs/", ""))
                .hasSize(81);
        await().until(() -> readLayerHint().getLayersList().equals(readSharedLayers()));
    }

    private void storeLayerHint() {
        fixture.createColdStore().open(UPSTREAM, /* listsRefs= */ true);
        await().until(() -> readLayerHint().getLayersList().equals(readSharedLayers()));
    }

    private List<StoredValue> readSharedLayers() {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(UPSTREAM))
                .orElseThrow()
                .getRecord()
                .getSharedRefs()
                .getLayersList();
    }

    private RefSnapshot readLayerHint() throws IOException {
        ByteString partition = ByteString.copyFromUtf8(
                "repository_name/" + Math.floorMod(UPSTREAM.value().hashCode(), 16));
        return NameReservation.parseFrom(fixture.tables
                        .metadata()
                        .readCell(partition, ByteString.copyFromUtf8(UPSTREAM.value()))
                        .orElseThrow()
                        .value())
                .getLikelyLayers();
    }

    @Test
    void fetchOfTheDefaultBranchReadsNoRefLayerUnlessItSendsAnObjectOfOne() throws IOException {
        ObjectId have = commits.get(commits.size() - 2);
        assertThat(traceFetch(List.of(have))).doesNotContain("RefLayer");
        assertThat(traceFetch(List.of())).contains("RefLayer");
        // With a sibling's objects in the pool, every fetch computes all that the refs reach.
        fixture.store.fork(UPSTREAM, StoreFixture.FORK);
        fixture.push(StoreFixture.FORK, "refs/heads/topic", fixture.history.createCommit(Map.of("fork", "edit"), have));
        assertThat(traceFetch(List.of(have))).contains("RefLayer");
    }

    private String traceFetch(List<ObjectId> haves) throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            StoreFixture.writePack(
                    store.open(UPSTREAM),
                    new FetchRequest(
                            List.of(commits.getLast()),
                            haves,
                            List.of(),
                            new Deepen.None(),
                            ObjectFilter.NONE,
                            true,
                            true,
                            true));
        }
        return counter.formatCalls();
    }

    @Test
    void unknownHaveCostsNoRoundTrip() throws IOException {
        ObjectId have = commits.get(commits.size() - 2);
        assertRoundTripCount(
                3,
                repository -> assertThat(repository.findCommon(List.of(have, UNKNOWN_ID)))
                        .containsExactly(have));
    }

    /** The store cuts a chain after 50 deltas. A new delta for the next version needs the headers of all those pushes. */
    @Test
    void fetchAcrossACutChainReadsTheHeadersOfItsBaseAtOnce() throws IOException {
        while (commits.size() <= 52) {
            fixture.push(UPSTREAM, MAIN, createEdit());
        }
        Counter newDeltas = fixture.metrics.counter("packtable.reencoded.deltas");
        double initialCount = newDeltas.count();
        RoundTripCounter counter = new RoundTripCounter();

        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            StoreFixture.fetchPack(store.open(UPSTREAM), List.of(commits.getLast()), commits.subList(48, 49));
        }

        assertThat(newDeltas.count()).isGreaterThan(initialCount);
        assertThat(counter.getRoundTripCount()).as(counter.formatCalls()).isLessThanOrEqualTo(9);
    }

    @Test
    void depthOneCloneIsPlannedWithoutIndexLookups() throws IOException {
        assertRoundTripCount(4, this::planDepthOneClone);
    }

    @Test
    void depthOneCloneLooksUpTheRestoredFilesOfAllLevelsAtOnce() throws IOException {
        List<String> oldContents = IntStream.range(100, 600)
                .mapToObj(i -> files.put(getPath(i), ""))
                .toList();
        fixture.push(UPSTREAM, MAIN, createEdit());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
        files.put("restored", oldContents.get(249));
        files.put("module0/src/restored", oldContents.get(250));
        fixture.push(UPSTREAM, MAIN, createEdit());

        assertRoundTripCount(
                5,
                repository -> assertThat(planDepthOneClone(repository).getObjectCount())
                        .isEqualTo(1
                                + fixture.history
                                        .listReachable(List.of(fixture.history.getTree(commits.getLast())))
                                        .size()));
    }

    private PackResponse planDepthOneClone(Repository repository) {
        return repository.planPack(new FetchRequest(
                List.of(commits.getLast()),
                List.of(),
                List.of(),
                new Deepen.ByDepth(1, false),
                ObjectFilter.NONE,
                true,
                true,
                true));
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
    void pushReadsSlicesOfChunksAndNoTreeOfOneEntry() throws IOException {
        ObjectId parent = commits.getLast();
        IntStream.of(1000, 2000, FILE_COUNT - 1).forEach(i -> files.merge(getPath(i), "edit", String::concat));
        ObjectId tip = createEdit();
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));

        long readBytes = countReadBytes(repository ->
                assertThat(StoreFixture.pushPack(repository, MAIN, tip, pack)).isEqualTo(UPDATED));

        assertThat(readBytes).isLessThan(ChunkStore.MAX_CHUNK_BYTES / 2);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void poolOfClusterVersion3IsReadInPartAfterACompaction() throws IOException {
        ObjectId parent = commits.getLast();
        byte[] historyPack = fixture.history.createThinPack(List.of(parent), List.of());
        ObjectId tip = createEdit();
        byte[] pack = fixture.history.createThinPack(List.of(tip), List.of(parent));
        long[] readBytes = new long[2];
        for (int compactionCount = 0; compactionCount < readBytes.length; compactionCount++) {
            fixture = new StoreFixture(directory);
            Tables tables = new Tables(
                    fixture.chunks, fixture.objectIndex, StoreFixture.withClusterVersion(fixture.tables.metadata(), 3));
            try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.DEFAULT)) {
                assertThat(StoreFixture.pushPack(store.open(UPSTREAM), MAIN, parent, historyPack))
                        .isEqualTo(UPDATED);
            }
            if (compactionCount > 0) {
                fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
            }
            readBytes[compactionCount] =
                    countReadBytes(repository -> assertThat(StoreFixture.pushPack(repository, MAIN, tip, pack))
                            .isEqualTo(UPDATED));
        }

        assertThat(readBytes[0]).isGreaterThan(ChunkStore.MAX_CHUNK_BYTES);
        assertThat(readBytes[1]).isLessThan(ChunkStore.MAX_CHUNK_BYTES / 2);
    }

    @Test
    void fetchReadsOnlyTheTipNodesOfOlderSegments() throws IOException {
        ObjectId have = commits.getLast();
        ObjectId tip = createEdit();
        fixture.push(UPSTREAM, MAIN, tip);

        long readBytes = countReadBytes(repository -> StoreFixture.writePack(
                repository,
                new FetchRequest(
                        List.of(tip),
                        List.copyOf(repository.findCommon(List.of(have))),
                        List.of(),
                        new Deepen.None(),
                        ObjectFilter.NONE,
                        true,
                        true,
                        true)));

        assertThat(readBytes).isLessThan(16 << 10);
    }

    @Test
    void storeThatKeepsMissingRangesOfAChunkReadsAllOfIt() throws IOException {
        RoundTripCounter counter = new RoundTripCounter();
        try (RepositoryStore store = counter.createColdStore(fixture, StoreFixture.createOptions(directory, false))) {
            Repository repository = store.open(UPSTREAM);
            for (int i = 0; i < FILE_COUNT; i += 3) {
                assertFileIsIntact(repository, i);
            }
        }
        // The files are in about 20 chunks.
        assertThat(counter.formatCalls().lines().filter(call -> call.contains("DeltaChainLoader")))
                .hasSizeBetween(20, 200);
    }

    @Test
    void lostDirectoryLosesNoObject() throws IOException {
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        StoredValue header =
                loader.getManifest().getSegments().getFirst().record().getHeader();
        List<ChunkPointer> rowChunks =
                SegmentHeader.parseFrom(loader.readValue(header)).getDirectory().getRowChunksList();
        assertThat(rowChunks).isNotEmpty();
        rowChunks.forEach(chunk -> fixture.chunks.getValues().remove(new CellKey(chunk.getId(), header.getWriteId())));

        assertFileIsIntact(fixture.createColdStore().open(UPSTREAM), FILE_COUNT - 1);
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT, MaintenanceTask.VERIFY)
                        .affectedRepositories())
                .isEmpty();
    }

    @Test
    void corruptSliceIsNotServed() throws IOException {
        ObjectLoader loader = fixture.createServices()
                .readPoolOrThrow(fixture.getMemberId(UPSTREAM).pool())
                .loader();
        ObjectId id = getBlobId(FILE_COUNT - 1);
        ObjectLocation location = loader.locate(
                loader.findNumbers(List.of(id), loader::isLive).get(id).number());
        CellKey key = ((ChunkAddress.Stored) location.chunk().data()).key();
        byte[] chunk = fixture.chunks.getValues().get(key).clone();
        chunk[new DataChunk(chunk).getOffset(location.entry()) + 10] ^= 1;
        fixture.chunks.getValues().put(key, chunk);

        assertThatThrownBy(() -> assertFileIsIntact(fixture.createColdStore().open(UPSTREAM), FILE_COUNT - 1))
                .isInstanceOf(DataLossException.class);
    }

    private void assertFileIsIntact(Repository repository, int fileIndex) throws IOException {
        ObjectId id = getBlobId(fileIndex);
        assertThat(repository.findObjects(List.of(id)).get(id).openStream()).hasBinaryContent(getContent(fileIndex));
    }

    private ObjectId getBlobId(int fileIndex) {
        return ObjectFormat.SHA_1.computeId(OBJ_BLOB, ByteBuffer.wrap(getContent(fileIndex)));
    }

    private byte[] getContent(int fileIndex) {
        return files.get(getPath(fileIndex)).getBytes(ISO_8859_1);
    }

    private long countReadBytes(Request request) throws IOException {
        Counter counter = fixture.metrics.counter("packtable.chunk.read.bytes");
        double startBytes = counter.count();
        request.send(fixture.createColdStore().open(UPSTREAM));
        return (long) (counter.count() - startBytes);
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
        assertThat(counter.formatCalls().lines().filter(call -> call.contains("SegmentMap.readHeaders")))
                .singleElement()
                .asString()
                .contains("2. readRanges 7 ");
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
        try (RepositoryStore store = fixture.createStore(tables, false, ObjectHasher.DEFAULT)) {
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
                        record.hasTipNodes(),
                        record.getHeader().getParts(0).getId().size() > 32,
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
