package dev.packtable.store;

import static dev.packtable.store.MaintenanceTask.COMPACT;
import static dev.packtable.store.MaintenanceTask.GC;
import static dev.packtable.store.MaintenanceTask.VERIFY;
import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.protobuf.ByteString;
import dev.packtable.store.layout.TestPack;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefDamage;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Verify and salvage in pools whose object numbers are inconsistent. */
class PoolRepairTest {
    private static final RepositoryName SECOND_FORK = new RepositoryName("test/second-fork");
    private static final String TOPIC = "refs/heads/topic";
    private static final String TAG = "refs/tags/v1";
    private static final int UNPUBLISHED_NUMBER_OFFSET = 1_000_000;

    enum ObjectState {
        LIVE,
        GC_CANDIDATE,
        DEAD
    }

    @TempDir
    Path directory;

    private StoreFixture fixture;
    private TestHistory history;
    private ObjectId base;
    private ObjectId tag;
    private ObjectId forkTip;
    private RoaringBitmap baseNumbers;
    private RoaringBitmap forkOnlyNumbers;
    private List<RefEntry> expectedRefs;

    /** Both repositories get a tag on a new commit, and the fork gets one more commit. */
    @BeforeEach
    void createPool() throws IOException {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        base = history.createCommit(Map.of("a", "base"));
        ObjectId shared = history.createCommit(Map.of("b", "shared"), base);
        tag = history.createTag(shared, OBJ_COMMIT);
        forkTip = history.createCommit(Map.of("directory/c", "fork"), shared);
        fixture.push(UPSTREAM, MAIN, base);
        baseNumbers = readState(UPSTREAM).getReachable();
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(UPSTREAM, TAG, tag);
        fixture.push(FORK, TAG, tag);
        fixture.push(FORK, MAIN, forkTip);
        forkOnlyNumbers = RoaringBitmap.andNot(
                readState(FORK).getReachable(), readState(UPSTREAM).getReachable());
        expectedRefs = readRefs(FORK);
    }

    @Test
    void repairSucceedsDuringConstantPushesToAnotherMember() throws Exception {
        damageFork(ObjectState.DEAD);

        try (ConstantPushes pushes = new ConstantPushes(fixture, base)) {
            assertRepaired(pushes.store.runMaintenance(FORK, Set.of(VERIFY), ProgressListener.NONE), FORK);
            pushes.assertAllApplied();
        }
    }

    @Test
    void leavesConsistentRepositoryUnchanged() {
        RepositoryVersion version = fixture.store.open(FORK).getVersion();

        assertRepaired(fixture.runMaintenance(FORK, VERIFY));
        assertThat(fixture.store.open(FORK).getVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @EnumSource
    void repairsUnpublishedNumbersInEveryForkThatInheritedThem(ObjectState objectState) throws IOException {
        damageFork(objectState);
        fixture.store.fork(FORK, SECOND_FORK);
        var expectedLog = fixture.store.open(FORK).readRefLog(0, 10, _ -> {});
        assertThatThrownBy(() -> fixture.assertCloneIsExact(fixture.store.open(FORK)))
                .isInstanceOf(DanglingReferenceException.class);

        assertRepaired(fixture.runMaintenance(UPSTREAM, VERIFY), FORK, SECOND_FORK);

        assertThat(fixture.store.open(FORK).readRefLog(0, 10, _ -> {})).isEqualTo(expectedLog);
        assertRepaired(fixture.runMaintenance(UPSTREAM, GC, COMPACT, VERIFY));
        for (RepositoryName name : List.of(FORK, SECOND_FORK)) {
            assertThat(readRefs(name)).isEqualTo(expectedRefs);
            fixture.assertCloneIsExact(fixture.store.open(name));
        }
        fixture.push(FORK, MAIN, history.createCommit(Map.of("d", "next"), forkTip));
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void restoresDeadTreeThatARefNames() throws IOException {
        fixture.push(FORK, "refs/tags/tree", history.getTree(history.createCommit(Map.of("other/d", "tree"), base)));
        forkOnlyNumbers = RoaringBitmap.andNot(
                readState(FORK).getReachable(), readState(UPSTREAM).getReachable());
        expectedRefs = readRefs(FORK);
        damageFork(ObjectState.DEAD);

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);

        assertThat(readRefs(FORK)).isEqualTo(expectedRefs);
        fixture.assertCloneIsExact(FORK);
    }

    @ParameterizedTest
    @EnumSource
    void repairsBeforeGcAndCompactionEvenWithoutIndexCells(ObjectState objectState) throws IOException {
        damageFork(objectState);
        fixture.objectIndex.getValues().clear();

        MaintenanceReport report = fixture.runMaintenance(FORK, GC, COMPACT, VERIFY);

        assertRepaired(report, FORK);
        assertThat(report.removedObjectCount()).isZero();
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void repairsPeeledNumberOfAnotherLiveObject() {
        int peeledNumber =
                readState(FORK).getRefs().find(TAG).orElseThrow().record().getPeeledNumber();
        RefDamage.replaceNumbers(
                fixture.createServices(),
                readState(FORK),
                number -> number == peeledNumber ? baseNumbers.last() : number);

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);
        assertThat(readRefs(FORK)).isEqualTo(expectedRefs);
    }

    @Test
    void repairsBitmapWhenAllRefsAreRight() {
        RoaringBitmap expected = readState(FORK).getReachable();
        RefDamage.replaceNumbers(
                fixture.createServices(),
                readState(FORK),
                number -> number == baseNumbers.first() ? UNPUBLISHED_NUMBER_OFFSET : number);

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);
        assertThat(readState(FORK).getReachable().toArray()).isEqualTo(expected.toArray());
    }

    @Test
    void repairsOverlayRef() throws IOException {
        damageFork(ObjectState.LIVE);
        RepositoryState state = readState(FORK);
        RefEntry dangling = state.getRefs().find(MAIN).orElseThrow();
        assertThat(state.startWrite()
                        .put(
                                RepositoryState.getRefKey(state.getId(), TOPIC),
                                dangling.record().toByteString())
                        .tryCommit())
                .isTrue();

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);
        assertThat(readState(FORK).getRefs().getIdOrZero(TOPIC)).isEqualTo(forkTip);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void reportsDroppedTipAndRepairsItAfterAPushToASibling() throws IOException {
        dropForkTip();

        MaintenanceReport report = fixture.runMaintenance(FORK, GC, VERIFY);

        assertThat(report.affectedRepositories()).containsExactly(FORK);
        assertThat(report.lostObjectIds()).containsExactly(forkTip);
        assertThat(report.lostObjectCount()).isOne();
        assertThat(StoreFixture.listTips(fixture.store.open(FORK))).containsExactly(forkTip, tag);
        assertThat(history.indexPack(
                        StoreFixture.fetchPack(fixture.store.open(FORK), List.of(tag), List.of()), List.of()))
                .containsExactlyInAnyOrderElementsOf(history.listReachable(List.of(tag)));
        assertThat(fixture.runMaintenance(FORK, VERIFY).repairedRepositories()).isEmpty();

        fixture.push(UPSTREAM, TOPIC, forkTip);

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void salvageMovesOnlyTheRefWhoseTipWasDropped() throws IOException {
        dropForkTip();

        assertThat(salvagePool()).containsExactly(new RefCommand(MAIN, forkTip, base));

        assertRepaired(fixture.runMaintenance(FORK, GC, VERIFY));
        assertThat(StoreFixture.listTips(fixture.store.open(FORK))).containsExactly(base, tag);
        fixture.push(FORK, MAIN, forkTip);
        fixture.assertCloneIsExact(FORK);
    }

    @ParameterizedTest
    @EnumSource
    void salvageMovesNoRefWhoseHistoryIsStored(ObjectState objectState) throws IOException {
        damageFork(objectState);

        assertThat(salvagePool()).isEmpty();
        assertThat(readRefs(FORK)).isEqualTo(expectedRefs);
        fixture.assertCloneIsExact(FORK);
    }

    @Test
    void compactionAtAnyStepDropsNoRestoredObject() throws IOException {
        int repairCount = 0;
        boolean hasMoreSteps = true;
        for (int step = 0; hasMoreSteps; step++) {
            createPool();
            damageFork(ObjectState.DEAD);
            try (var compaction = new PausedOperation(
                    fixture, step, store -> store.runMaintenance(UPSTREAM, Set.of(COMPACT), ProgressListener.NONE))) {
                boolean isRepaired = fixture.runMaintenance(FORK, VERIFY)
                        .affectedRepositories()
                        .isEmpty();
                compaction.finish();
                hasMoreSteps = compaction.wasPaused();
                if (isRepaired) {
                    repairCount++;
                    fixture.assertCloneIsExact(FORK);
                }
            }
        }
        assertThat(repairCount).isGreaterThan(1);
    }

    @Test
    void detachesOnlyTheRepositoryThatReachesAnObjectUnderTwoNumbers() throws IOException {
        fixture.objectIndex.getValues().clear();
        ObjectId topic = history.createCommit(Map.of("e", "topic"), forkTip);
        byte[] pack = history.createThinPack(List.of(topic), List.of());
        assertThat(StoreFixture.pushPack(fixture.createColdStore().open(FORK), TOPIC, topic, pack))
                .isEqualTo(UPDATED);
        assertThatThrownBy(() -> fixture.assertCloneIsExact(FORK)).hasMessageContaining("distinct objects");
        var upstreamId = fixture.getMemberId(UPSTREAM);

        assertRepaired(fixture.runMaintenance(UPSTREAM, VERIFY), FORK);

        assertThat(fixture.getMemberId(UPSTREAM)).isEqualTo(upstreamId);
        assertThat(StoreFixture.listTips(fixture.store.open(FORK))).containsExactly(forkTip, topic, tag);
        assertEachObjectIsStoredOnce();
    }

    @Test
    void restoresDeadObjectThatWasPushedAgainUnderAnotherNumber() throws IOException {
        damageFork(ObjectState.DEAD);
        fixture.push(UPSTREAM, MAIN, history.createCommit(Map.of("copy", "fork"), base));

        assertRepaired(fixture.runMaintenance(FORK, VERIFY), FORK);

        assertThat(StoreFixture.listTips(fixture.store.open(FORK))).containsExactly(forkTip, tag);
        assertEachObjectIsStoredOnce();
    }

    @Test
    void detachesTheOnlyMemberOfAPoolWithDuplicateNumbers() throws IOException {
        fixture.store.delete(UPSTREAM);
        fixture.objectIndex.getValues().clear();
        ObjectId topic = history.createCommit(Map.of("copy", "fork"));
        byte[] pack = history.createThinPack(List.of(topic), List.of());
        assertThat(StoreFixture.pushPack(fixture.createColdStore().open(FORK), TOPIC, topic, pack))
                .isEqualTo(UPDATED);

        assertRepaired(fixture.runMaintenance(FORK, GC, COMPACT, VERIFY), FORK);
        fixture.assertCloneIsExact(FORK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyRepairsCommitWhoseFileHasANewNumber(boolean areRefsDangling) throws IOException {
        ObjectId blob = pushCommitsAndDropTheirFile();
        if (areRefsDangling) {
            damageFork(ObjectState.DEAD);
        }
        List<ObjectId> expectedTips = StoreFixture.listTips(fixture.store.open(FORK));
        var expectedLog = fixture.store.open(FORK).readRefLog(0, 10, _ -> {});
        try (RepositoryStore store = fixture.createColdStore()) {
            new TestPack().addObject(OBJ_BLOB, history.readObject(blob)).pushTag(store.open(UPSTREAM), blob);

            assertRepaired(store.runMaintenance(FORK, Set.of(GC, VERIFY), ProgressListener.NONE), FORK);

            assertThat(StoreFixture.listTips(store.open(FORK))).isEqualTo(expectedTips);
            assertThat(store.open(FORK).readRefLog(0, 10, _ -> {})).isEqualTo(expectedLog);
            for (RepositoryName name : List.of(UPSTREAM, FORK)) {
                fixture.assertCloneIsExact(name);
                assertRepaired(store.runMaintenance(name, Set.of(VERIFY), ProgressListener.NONE));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gcAndCompactionFollowARepairByDetach(boolean isOnlyMember) throws IOException {
        ObjectId blob = pushCommitsAndDropTheirFile();
        try (RepositoryStore store = fixture.createColdStore()) {
            new TestPack().addObject(OBJ_BLOB, history.readObject(blob)).pushTag(store.open(UPSTREAM), blob);
            if (isOnlyMember) {
                store.delete(UPSTREAM);
            }

            assertRepaired(store.runMaintenance(FORK, Set.of(GC, COMPACT, VERIFY), ProgressListener.NONE), FORK);

            fixture.assertCloneIsExact(FORK);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyRepairsMemberWhoseNameIsLost(boolean isNameTaken) throws IOException {
        ObjectId blob = pushCommitsAndDropTheirFile();
        var forkId = fixture.getMemberId(FORK);
        for (int index = 0; index < 16; index++) {
            fixture.tables
                    .metadata()
                    .write(
                            ByteString.copyFromUtf8("repository_name/" + index),
                            List.of(),
                            List.of(Mutation.deleteKey(ByteString.copyFromUtf8(FORK.value()))));
        }
        try (RepositoryStore store = fixture.createColdStore()) {
            new TestPack().addObject(OBJ_BLOB, history.readObject(blob)).pushTag(store.open(UPSTREAM), blob);
            if (isNameTaken) {
                store.create(RepositorySettings.createDefault(FORK));
            }
            var versions =
                    store.list("", "", 10).stream().map(Repository::getVersion).toList();

            assertRepaired(store.runMaintenance(UPSTREAM, Set.of(VERIFY), ProgressListener.NONE), FORK);

            assertThat(RepositoryState.read(fixture.createServices(), forkId)).isEmpty();
            assertThat(store.list("", "", 10)).map(Repository::getVersion).isEqualTo(versions);
        }
    }

    @Test
    void verifyReportsCommitWhoseFileHasNoNumber() throws IOException {
        pushCommitsAndDropTheirFile();
        var forkId = fixture.getMemberId(FORK);

        assertThat(fixture.runMaintenance(FORK, VERIFY).affectedRepositories()).containsExactly(FORK);
        assertThat(fixture.getMemberId(FORK)).isEqualTo(forkId);
    }

    /** Returns a blob that two commits and two tags of the fork reach, under a number that no segment holds. */
    private ObjectId pushCommitsAndDropTheirFile() throws IOException {
        ObjectId blob = history.createBlob("dropped");
        fixture.push(FORK, "refs/tags/blob", blob);
        var blobSegment =
                readState(FORK).getLoader().getManifest().getSegments().getLast();
        ObjectId commit = history.createCommit(Map.of("directory/d", "dropped"), forkTip);
        fixture.push(FORK, MAIN, history.createCommit(Map.of("e", "child"), commit));
        fixture.push(FORK, "refs/tags/annotated", history.createTag(blob, OBJ_BLOB));
        assertThat(readState(FORK)
                        .startWrite()
                        .add(Mutation.deleteKey(blobSegment.key()))
                        .tryCommit())
                .isTrue();
        return blob;
    }

    private void assertEachObjectIsStoredOnce() throws IOException {
        for (RepositoryName name : List.of(UPSTREAM, FORK)) {
            fixture.assertCloneIsExact(name);
            assertThat(fixture.getObjectCount(name))
                    .isEqualTo(history.listReachable(StoreFixture.listTips(fixture.store.open(name)))
                            .size());
            assertRepaired(fixture.runMaintenance(name, VERIFY));
        }
    }

    private static void assertRepaired(MaintenanceReport report, RepositoryName... expectedNames) {
        assertThat(report.affectedRepositories()).isEmpty();
        assertThat(report.lostObjectCount()).isZero();
        assertThat(report.repairedRepositories()).containsExactlyInAnyOrder(expectedNames);
    }

    /** Gives the fork unpublished numbers for all but the base, and puts the objects that only it has in {@code state}. */
    private void damageFork(ObjectState state) {
        RefDamage.replaceNumbers(
                fixture.createServices(),
                readState(FORK),
                number -> baseNumbers.contains(number) ? number : number + UNPUBLISHED_NUMBER_OFFSET);
        RepositoryState fork = readState(FORK);
        ObjectLoader loader = fork.getLoader();
        StoredValue numbers =
                fixture.createServices().writeValue(loader.getSnapshot(), Codecs.encodeBitmap(forkOnlyNumbers));
        ControlRecord.Builder control = loader.getManifest().getControl().toBuilder();
        switch (state) {
            case LIVE -> {}
            case GC_CANDIDATE -> control.setGcCandidates(numbers);
            case DEAD -> control.setDead(numbers);
        }
        assertThat(fork.startWrite().putControl(control).tryCommit()).isTrue();
    }

    /** The fork has no refs during the compaction, so that the pool is consistent and the objects are dropped. */
    private void dropForkTip() {
        damageFork(ObjectState.DEAD);
        RepositoryState damaged = readState(FORK);
        assertThat(damaged.replaceRecord(
                                damaged.startWrite(),
                                damaged.getRecord().toBuilder()
                                        .clearSharedRefs()
                                        .build())
                        .tryCommit())
                .isTrue();
        fixture.runMaintenance(UPSTREAM, COMPACT);
        RepositoryState compacted = readState(FORK);
        assertThat(compacted
                        .replaceRecord(compacted.startWrite(), damaged.getRecord())
                        .tryCommit())
                .isTrue();
    }

    private List<RefCommand> salvagePool() {
        List<RefCommand> refUpdates = new ArrayList<>();
        var listener = new SalvageListener() {
            @Override
            public void onChange(SalvagedRepository repository) {
                refUpdates.addAll(repository.refUpdates());
            }

            @Override
            public Path createPackFile(int objectCount) throws IOException {
                return Files.createTempFile(directory, "salvaged", ".pack");
            }
        };
        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            store.createSalvager().salvagePool(fixture.getMemberId(FORK).pool(), ProgressListener.NONE, listener);
        }
        return refUpdates;
    }

    private List<RefEntry> readRefs(RepositoryName name) {
        return readState(name).getRefs().listAll().toList();
    }

    private RepositoryState readState(RepositoryName name) {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(name))
                .orElseThrow();
    }
}
