package dev.packtable.store.staticpack;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.DETACH;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.packtable.store.Deepen;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.StaticPack;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.maintenance.TestMaintenance;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.CellKey;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StaticPackTest {
    private static final String TOPIC = "refs/heads/topic";
    private static final int FILE_BYTES = 400_000;

    private final Random random = new Random(1);
    private StoreFixture fixture;
    private ObjectId firstCommit;
    private ObjectId tip;

    @BeforeEach
    void pushHistory(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        firstCommit = commitLargeFile("first");
        tip = firstCommit;
        for (int i = 0; i < 60; i++) {
            tip = fixture.history.createRandomCommit(random, tip);
        }
        tip = commitLargeFile("last", tip);
        fixture.push(UPSTREAM, MAIN, tip);
    }

    @Test
    void packAndRemainderHaveEachObjectOnce() throws IOException {
        assertThat(findOffer(UPSTREAM, tip)).isEmpty();
        fixture.runMaintenance(UPSTREAM, COMPACT);
        assertThat(assertCloneIsExact(UPSTREAM, tip).remainderPlanner().get().getObjectCount())
                .isZero();

        for (int i = 0; i < 10; i++) {
            tip = fixture.history.createRandomCommit(random, tip);
            fixture.push(UPSTREAM, MAIN, tip);
        }

        assertThat(assertCloneIsExact(UPSTREAM, tip).remainderPlanner().get().getObjectCount())
                .isPositive();
    }

    @Test
    void compactTakesTheMajorLeaseOnce() throws IOException {
        var metadata = fixture.createServices().metadata();
        var pool = fixture.getMemberId(UPSTREAM).pool();
        Set<Long> leaseRanks = ConcurrentHashMap.newKeySet();
        try (RepositoryStore store = fixture.createHookedStore(() -> metadata.read(pool, PoolCell.LEASE.createQuery())
                .listAll()
                .forEach(cell -> leaseRanks.add(PoolCell.LEASE.decode(cell).getMaxRank())))) {
            store.runMaintenance(UPSTREAM, Set.of(COMPACT), ProgressListener.NONE);
        }

        assertThat(leaseRanks).hasSize(1);
        assertCloneIsExact(UPSTREAM, tip);
    }

    @Test
    void compactWithVerifyBuildsPack() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT, MaintenanceTask.VERIFY);

        assertCloneIsExact(UPSTREAM, tip);
    }

    @Test
    void packIsNoSecondCopy() throws IOException {
        for (int i = 0; i < 40; i++) {
            tip = fixture.history.createCommit(Map.of("small" + i, TestHistory.createRandomBytes(random, 50_000)), tip);
        }
        fixture.push(UPSTREAM, MAIN, tip);

        fixture.runMaintenance(UPSTREAM, COMPACT);

        assertThat(fixture.metrics
                        .counter("packtable.static.pack.written.bytes")
                        .count())
                .isPositive()
                .as("the chunks that the segment's header embeds, and the ranges")
                .isLessThan(Threshold.INLINE_CHUNK_BYTES.getDefaultValue() + 4096);
        assertThat(getPack(UPSTREAM, tip).getSizeBytes()).isGreaterThan(2_800_000);
    }

    @Test
    void rangesOfAnotherProcessMatchWholePack() throws IOException {
        tip = fixture.history.createCommit(Map.of("huge", TestHistory.createRandomBytes(random, 9 << 20)), tip);
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.runMaintenance(UPSTREAM, COMPACT);
        StaticPack pack = assertCloneIsExact(UPSTREAM, tip).pack();
        byte[] whole = readPack(pack);

        try (RepositoryStore other = fixture.createColdStore()) {
            StaticPack same =
                    other.open(UPSTREAM).findStaticPack(pack.getName()).orElseThrow();
            for (int i = 0; i < 200; i++) {
                int start = i % 2 == 0 ? random.nextInt(whole.length) : random.nextInt(20_000);
                int end = Math.min(whole.length, start + 1 + random.nextInt(1 << random.nextInt(24)));
                assertThat(Arrays.mismatch(readRange(same, start, end), Arrays.copyOfRange(whole, start, end)))
                        .as("first difference in the range from %d to %d", start, end)
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void rangeReadsOnlyItsChunks() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        String name = getPack(UPSTREAM, tip).getName();
        try (RepositoryStore other = fixture.createColdStore()) {
            StaticPack pack = other.open(UPSTREAM).findStaticPack(name).orElseThrow();
            double bytesBefore = getReadBytes();

            readRange(pack, FILE_BYTES, FILE_BYTES + 1);

            assertThat(getReadBytes() - bytesBefore).isPositive().isLessThan(300_000);
        }
    }

    @Test
    void onlyFullClonesGetPack() {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        List<ObjectId> none = List.of();
        List<ObjectId> wants = List.of(tip);
        List<ObjectId> old = List.of(firstCommit);
        Deepen full = new Deepen.None();
        ObjectFilter all = ObjectFilter.NONE;

        assertThat(List.of(
                        new FetchRequest(old, none, none, full, all, true, true, false),
                        new FetchRequest(wants, old, none, full, all, true, true, false),
                        new FetchRequest(wants, none, old, full, all, true, true, false),
                        new FetchRequest(wants, none, none, new Deepen.ByDepth(1, false), all, true, true, false),
                        new FetchRequest(
                                wants, none, none, full, new ObjectFilter(0, Integer.MAX_VALUE), true, true, false),
                        new FetchRequest(wants, none, none, full, all, true, /* useOffsetDeltas= */ false, false)))
                .allSatisfy(request -> assertThat(fixture.store.open(UPSTREAM).offerStaticPack(request))
                        .isEmpty());
    }

    @Test
    void deletedBranchLeavesPackOfDefaultBranch() throws IOException {
        ObjectId topic = commitLargeFile("topic", tip);
        fixture.push(UPSTREAM, TOPIC, topic);
        fixture.runMaintenance(UPSTREAM, COMPACT);
        String wideName = assertCloneIsExact(UPSTREAM, tip, topic).pack().getName();
        String narrowName = assertCloneIsExact(UPSTREAM, tip).pack().getName();

        fixture.push(UPSTREAM, TOPIC, ObjectId.zeroId());

        assertThat(findPack(UPSTREAM, wideName)).isEmpty();
        assertThat(findPack(UPSTREAM, narrowName)).isPresent();
    }

    @Test
    void hiddenBranchIsInNoPack() throws IOException {
        ObjectId topic = commitLargeFile("topic", tip);
        fixture.push(UPSTREAM, TOPIC, topic);
        fixture.runMaintenance(UPSTREAM, COMPACT);
        String wideName = getPack(UPSTREAM, tip, topic).getName();

        fixture.store.updateSettings(
                UPSTREAM,
                _ -> {},
                _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of(TOPIC), List.of()));

        assertThat(findPack(UPSTREAM, wideName)).isEmpty();
        assertThat(getPack(UPSTREAM, tip, topic).getHash())
                .isEqualTo(getPack(UPSTREAM, tip).getHash());
    }

    @Test
    void recoveryThatMayHaveRevealedARefEndsPack() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        String name = getPack(UPSTREAM, tip).getName();
        Runnable rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        fixture.store.updateSettings(
                UPSTREAM, _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of(MAIN), List.of()));

        rollback.run();

        assertThat(fixture.store.open(UPSTREAM).getSettings().isUnconfirmed()).isTrue();
        assertThat(findPack(UPSTREAM, name)).isEmpty();
        assertThat(findOffer(UPSTREAM, tip)).isEmpty();
    }

    @Test
    void forcePushEndsPack() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        String name = getPack(UPSTREAM, tip).getName();

        fixture.push(UPSTREAM, MAIN, firstCommit);

        assertThat(findPack(UPSTREAM, name)).isEmpty();
        assertThat(findOffer(UPSTREAM, firstCommit)).isEmpty();
    }

    @Test
    void forkSharesPackAndKeepsItAfterDetach() throws IOException {
        createFork();
        ObjectId forkTip = fixture.history.createRandomCommit(random, tip);
        fixture.push(FORK, MAIN, forkTip);
        fixture.runMaintenance(FORK, COMPACT);
        StaticPack pack = assertCloneIsExact(FORK, forkTip).pack();
        assertThat(pack.getName()).isEqualTo(getPack(UPSTREAM, tip).getName());
        byte[] expected = readPack(pack);

        fixture.runMaintenance(FORK, DETACH);

        assertThat(readPack(findPack(FORK, pack.getName()).orElseThrow())).isEqualTo(expected);
    }

    @Test
    void repositoryDoesNotGetPackOfSibling() throws IOException {
        createFork();
        ObjectId forkTip = commitLargeFile("private", tip);
        fixture.push(FORK, MAIN, forkTip);
        RepositoryName unrelated = new RepositoryName("test/unrelated");
        fixture.store.create(RepositorySettings.createDefault(unrelated));
        fixture.runMaintenance(FORK, COMPACT);

        String name = assertCloneIsExact(FORK, forkTip).pack().getName();

        assertThat(findPack(UPSTREAM, name)).isEmpty();
        assertThat(findPack(unrelated, name)).isEmpty();
        assertCloneIsExact(UPSTREAM, tip);
    }

    @Test
    void cloneStartsBuildInBackground() throws IOException {
        try (RepositoryStore automatic = fixture.createStore(fixture.tables, true, ObjectHasher.DEFAULT)) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> automatic
                            .open(UPSTREAM)
                            .offerStaticPack(createClone(tip))
                            .isPresent());
        }

        assertCloneIsExact(UPSTREAM, tip);
    }

    @Test
    void replacedPackIsReadableUntilItsChunksAreDeleted() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        StaticPack pack = getPack(UPSTREAM, tip);
        byte[] expected = readPack(pack);
        List<CellKey> ownKeys = listOwnKeys();
        TestMaintenance.sweepTwice(fixture);
        assertThat(fixture.chunks.getValues()).containsKeys(ownKeys.toArray(CellKey[]::new));
        tip = commitLargeFile("later", tip);
        fixture.push(UPSTREAM, MAIN, tip);

        TestMaintenance.compactFrom(fixture, 0);

        assertThat(findOffer(UPSTREAM, tip)).isEmpty();
        try (RepositoryStore other = fixture.createColdStore()) {
            StaticPack running =
                    other.open(UPSTREAM).findStaticPack(pack.getName()).orElseThrow();
            assertThat(readPack(findPack(UPSTREAM, pack.getName()).orElseThrow()))
                    .isEqualTo(expected);
            TestMaintenance.sweepTwice(fixture);
            assertThat(fixture.chunks.getValues()).doesNotContainKeys(ownKeys.toArray(CellKey[]::new));
            assertThatThrownBy(() -> readPack(running)).isInstanceOf(StaleSnapshotException.class);
        }
        assertThat(findPack(UPSTREAM, pack.getName())).isEmpty();
    }

    @Test
    void gcEndsPackWithRemovedObjects() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        List<CellKey> ownKeys = listOwnKeys();
        fixture.push(UPSTREAM, MAIN, firstCommit);

        fixture.runMaintenance(UPSTREAM, GC);

        assertThat(StaticPackCell.listStaleKeys(
                        fixture.createServices(), fixture.getMemberId(UPSTREAM).pool()))
                .isEqualTo(ownKeys);
    }

    @Test
    void verifyDiscardsPackWithLostBlock() throws IOException {
        fixture.runMaintenance(UPSTREAM, COMPACT, VERIFY);
        fixture.runMaintenance(UPSTREAM, VERIFY);
        assertCloneIsExact(UPSTREAM, tip);
        fixture.chunks.getValues().remove(listOwnKeys().getLast());

        assertThat(fixture.runMaintenance(UPSTREAM, VERIFY).lostObjectCount()).isZero();

        assertThat(findOffer(UPSTREAM, tip)).isEmpty();
    }

    @Test
    void verifyDiscardsPackWithWrongHash() {
        fixture.runMaintenance(UPSTREAM, COMPACT);
        StaticPackCell cell = readCells().getFirst();
        byte[] hash = cell.record().getHash().toByteArray();
        hash[hash.length - 1]++;
        var record =
                cell.record().toBuilder().setHash(ByteString.copyFrom(hash)).build();
        fixture.createServices()
                .metadata()
                .write(
                        cell.pool(),
                        List.of(),
                        List.of(PoolCell.STATIC_PACK.createPut(
                                record, StaticPackCell.getHashPrefix(record.getHash()))));

        fixture.runMaintenance(UPSTREAM, VERIFY);

        assertThat(readCells()).isEmpty();
    }

    @Test
    void poolHasBoundedNumberOfPacks() throws IOException {
        for (int i = 0; i < 30; i++) {
            tip = fixture.history.createCommit(Map.of("counter", "value " + i), tip);
            fixture.push(UPSTREAM, MAIN, tip);
            fixture.runMaintenance(UPSTREAM, COMPACT);
        }

        assertThat(readCells()).hasSize(24);
        assertCloneIsExact(UPSTREAM, tip);
    }

    @Test
    void clusterVersion3StoresNoPack() {
        ((InMemoryMetadataTable) fixture.tables.metadata()).setClusterVersion(3);

        fixture.runMaintenance(UPSTREAM, COMPACT);

        assertThat(readCells()).isEmpty();
    }

    private ObjectId commitLargeFile(String path, ObjectId... parents) throws IOException {
        return fixture.history.createCommit(Map.of(path, TestHistory.createRandomBytes(random, FILE_BYTES)), parents);
    }

    private void createFork() {
        fixture.store.fork(UPSTREAM, FORK, _ -> {}, UnaryOperator.identity(), null);
    }

    private static FetchRequest createClone(ObjectId... wants) {
        return new FetchRequest(
                List.of(wants), List.of(), List.of(), new Deepen.None(), ObjectFilter.NONE, true, true, false);
    }

    private Optional<StaticPack.Offer> findOffer(RepositoryName name, ObjectId... wants) {
        return fixture.store.open(name).offerStaticPack(createClone(wants));
    }

    private StaticPack getPack(RepositoryName name, ObjectId... wants) {
        return findOffer(name, wants).orElseThrow().pack();
    }

    private Optional<StaticPack> findPack(RepositoryName name, String packName) {
        Repository repository = fixture.store.open(name);
        return repository.findStaticPack(packName);
    }

    private StaticPack.Offer assertCloneIsExact(RepositoryName name, ObjectId... wants) throws IOException {
        StaticPack.Offer offer = findOffer(name, wants).orElseThrow();
        ByteArrayOutputStream remainder = new ByteArrayOutputStream();
        offer.remainderPlanner().get().writeTo(remainder);
        byte[] pack = readPack(findPack(name, offer.pack().getName()).orElseThrow());
        List<ObjectId> ids = new ArrayList<>(fixture.history.indexPack(remainder.toByteArray(), List.of()));
        ids.addAll(fixture.history.indexPack(pack, List.of()));

        assertThat(ids).containsExactlyInAnyOrderElementsOf(fixture.history.listReachable(List.of(wants)));
        assertThat(pack).endsWith(offer.pack().getHash().toByteArray());
        return offer;
    }

    private List<StaticPackCell> readCells() {
        return StaticPackCell.readAll(
                fixture.createServices().metadata(),
                fixture.getMemberId(UPSTREAM).pool());
    }

    private List<CellKey> listOwnKeys() {
        List<CellKey> keys =
                readCells().getFirst().listKeys(fixture.createServices().chunks());
        assertThat(keys).isNotEmpty();
        return keys;
    }

    private double getReadBytes() {
        return fixture.metrics.counter("packtable.chunk.read.bytes").count();
    }

    private static byte[] readPack(StaticPack pack) throws IOException {
        return readRange(pack, 0, pack.getSizeBytes());
    }

    private static byte[] readRange(StaticPack pack, long start, long end) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        pack.writeRange(output, start, end);
        return output.toByteArray();
    }
}
