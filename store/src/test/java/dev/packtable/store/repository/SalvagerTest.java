package dev.packtable.store.repository;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPDATED;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.Lifetime;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.SalvagedRepository.Loss;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.CellKey;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SalvagerTest {
    private static final String TOPIC = "refs/heads/topic";

    private StoreFixture fixture;
    private TestHistory history;
    private ObjectId base;
    private Path packDirectory;
    private final List<Path> packFiles = new ArrayList<>();

    @BeforeEach
    void pushBase(@TempDir Path directory) throws IOException {
        fixture = new StoreFixture(directory);
        history = fixture.history;
        packDirectory = directory;
        base = history.createCommit(Map.of("a", "a"));
        fixture.push(UPSTREAM, MAIN, base);
    }

    @Test
    void leavesIntactRepositoryUnchanged() {
        RepositoryVersion version = fixture.store.open(UPSTREAM).getVersion();

        assertThat(salvageAllPools()).isEmpty();
        assertThat(fixture.store.open(UPSTREAM).getVersion()).isEqualTo(version);
    }

    @Test
    void movesRefToItsNewestIntactValueAndLogsThat() throws IOException {
        ObjectId intact = history.createCommit(Map.of("b", "b"), base);
        ObjectId lost = history.createCommit(Map.of("c", "c"), intact);
        ObjectId tip = history.createCommit(Map.of("d", "d"), lost);
        fixture.push(UPSTREAM, MAIN, intact);
        Set<CellKey> lostKeys = listWrittenChunks(() -> fixture.push(UPSTREAM, MAIN, lost));
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.chunks.getValues().keySet().removeAll(lostKeys);

        List<RefCommand> expected = List.of(new RefCommand(MAIN, tip, intact));
        assertThat(salvageAllPools()).containsExactly(new SalvagedRepository(UPSTREAM, Set.of(), expected));
        assertThat(fixture.store
                        .open(UPSTREAM)
                        .readRefLog(0, 10, _ -> {})
                        .getLast()
                        .commands())
                .isEqualTo(expected);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void movesRefWithoutEarlierValueToItsNewestIntactAncestor() throws IOException {
        ObjectId lostBlob = history.createBlob("version 22");
        Set<CellKey> lostKeys = listWrittenChunks(() -> fixture.push(UPSTREAM, "refs/tags/blob", lostBlob));
        List<ObjectId> commits = new ArrayList<>(List.of(base));
        for (int i = 1; i < 40; i++) {
            commits.add(history.createCommit(Map.of("file", "version " + i), commits.getLast()));
        }
        fixture.push(UPSTREAM, TOPIC, commits.getLast());
        fixture.chunks.getValues().keySet().removeAll(lostKeys);

        assertThat(salvageAllPools())
                .flatMap(SalvagedRepository::refUpdates)
                .containsExactly(
                        new RefCommand(TOPIC, commits.getLast(), commits.get(21)),
                        new RefCommand("refs/tags/blob", lostBlob, ObjectId.zeroId()));
        Set<ObjectId> unreferenced = history.listReachable(List.of(commits.getLast()));
        unreferenced.removeAll(history.listReachable(List.of(commits.get(21), lostBlob)));
        assertThat(listSavedObjects()).containsExactlyInAnyOrderElementsOf(unreferenced);
        assertThat(packFiles).hasSize(1);
    }

    @Test
    void savesObjectsBeforeItMovesTheirRef() throws IOException {
        ObjectId lost = history.createCommit(Map.of("b", "b"), base);
        ObjectId tip = history.createCommit(Map.of("c", "c"), lost);
        Set<CellKey> lostKeys = listWrittenChunks(() -> fixture.push(UPSTREAM, MAIN, lost));
        fixture.push(UPSTREAM, MAIN, tip);
        fixture.chunks.getValues().keySet().removeAll(lostKeys);
        packDirectory = packDirectory.resolve("absent");

        assertThatThrownBy(this::salvageAllPools).isInstanceOf(UncheckedIOException.class);

        assertThat(readRefs(UPSTREAM)).isEqualTo(Map.of(MAIN, tip));
        Files.createDirectory(packDirectory);
        salvageAllPools();
        assertThat(readRefs(UPSTREAM)).isEqualTo(Map.of(MAIN, base));
        assertThat(listSavedObjects()).contains(tip);
    }

    @Test
    void savesObjectsThatOnlyAnotherMemberStillReaches() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        ObjectId lost = history.createCommit(Map.of("b", "b"), base);
        Set<CellKey> lostKeys = listWrittenChunks(() -> fixture.push(UPSTREAM, MAIN, lost));
        ObjectId feature = history.createCommit(Map.of("c", "c"), base);
        fixture.push(FORK, MAIN, feature);
        ObjectId merge = history.createCommit(Map.of("d", "d"), lost, feature);
        fixture.push(UPSTREAM, MAIN, merge);
        fixture.chunks.getValues().keySet().removeAll(lostKeys);

        salvageAllPools();

        Set<ObjectId> expected = history.listReachable(List.of(merge));
        expected.removeAll(history.listReachable(List.of(lost)));
        assertThat(listSavedObjects()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void movesNoRefAfterABackupWasPushedIntoAnEmptiedFork() throws IOException {
        fixture.chunks.getValues().clear();
        RepositoryStore store = fixture.createColdStore();
        store.fork(
                UPSTREAM,
                FORK,
                _ -> {},
                _ -> new RepositorySettings(FORK, "unused", false, false, List.of(), List.of()));
        assertThat(StoreFixture.pushPack(store.open(FORK), MAIN, ObjectId.zeroId(), null))
                .isEqualTo(UPDATED);
        assertThat(StoreFixture.pushPack(
                        store.open(FORK), MAIN, base, history.createThinPack(List.of(base), List.of())))
                .isEqualTo(UPDATED);

        assertThat(salvageAllPools()).isEmpty();
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @Test
    void lostRefLayerRevealsNoHiddenRefToAFork() throws IOException {
        pushTags(UPSTREAM, "hidden/", base);
        fixture.store.updateSettings(
                UPSTREAM,
                _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of("refs/tags/hidden/1"), List.of()));
        fixture.chunks.getValues().keySet().removeAll(listWrittenChunks(() -> fixture.store.fork(UPSTREAM, FORK)));

        assertThat(salvageAllPools())
                .containsExactly(new SalvagedRepository(FORK, Set.of(Loss.REF_SNAPSHOT), List.of()));
        assertThat(fixture.store.open(FORK).listRefs("refs/tags/hidden/1", "")).isEmpty();
        assertThat(readRefs(FORK)).hasSize(60).containsEntry(MAIN, base);
    }

    @Test
    void restoresLayerThatAForkInherited() throws IOException {
        pushTags(UPSTREAM, "inherited/", base);
        fixture.store.fork(UPSTREAM, FORK);
        pushTags(UPSTREAM, "later/", base);

        assertSalvageRestoresLayers(FORK, 1);
    }

    @Test
    void restoresLayerThatMergedInheritedRefsWithTheForksOwn() throws IOException {
        RepositoryName secondFork = new RepositoryName("test/second-fork");
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, TOPIC, base);
        fixture.store.fork(FORK, secondFork);
        pushTags(secondFork, "own/", base);
        fixture.push(UPSTREAM, MAIN, history.createCommit(Map.of("b", "b"), base));
        fixture.objectIndex.getValues().clear();

        assertSalvageRestoresLayers(secondFork, 1);
    }

    @Test
    void restoresStackOfLayersWithDeletions() throws IOException {
        for (String prefix : List.of("a/", "b/", "c/", "d/")) {
            pushTags(UPSTREAM, prefix, base);
        }
        fixture.push(UPSTREAM, "refs/tags/a/0", ObjectId.zeroId());
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, "refs/tags/a/1", ObjectId.zeroId());
        pushTags(FORK, "own/", base);

        assertSalvageRestoresLayers(FORK, 2);
    }

    @Test
    void salvageKeepsInheritedRefsAfterTheParentClearedItsLog() throws IOException {
        pushTags(UPSTREAM, "inherited/", base);
        fixture.store.fork(UPSTREAM, FORK);
        fixture.store.open(UPSTREAM).clearRefLog();

        assertSalvageRestoresLayers(FORK, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoresLayersOfAParentThatLeftThePool(boolean isDeleted) throws IOException {
        for (String prefix : List.of("a/", "b/", "c/", "d/")) {
            pushTags(UPSTREAM, prefix, base);
        }
        fixture.push(UPSTREAM, "refs/tags/a/0", ObjectId.zeroId());
        fixture.store.fork(UPSTREAM, FORK);
        fixture.push(FORK, TOPIC, base);
        fixture.push(FORK, TOPIC, ObjectId.zeroId());
        pushTags(FORK, "own/", base);
        if (isDeleted) {
            fixture.store.delete(UPSTREAM);
        } else {
            fixture.runMaintenance(UPSTREAM, MaintenanceTask.DETACH);
            fixture.store.readEvents("", 100);
        }

        assertSalvageRestoresLayers(FORK, 2);
    }

    @Test
    void restoresLayerThatSpansTheClearingOfALogAndHidesRefs() throws IOException {
        pushTags(UPSTREAM, "hidden/", base);
        fixture.store.open(UPSTREAM).clearRefLog();
        fixture.push(UPSTREAM, TOPIC, base);
        fixture.store.updateSettings(
                UPSTREAM,
                _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of("refs/tags/hidden/1"), List.of()));
        fixture.store.fork(UPSTREAM, FORK);
        fixture.store.readEvents("", 100);
        fixture.push(FORK, TOPIC, ObjectId.zeroId());
        pushTags(FORK, "own/", base);

        assertSalvageRestoresLayers(FORK, 1);
    }

    @Test
    void reportsRefsBelowALayerThatNoLogCanRestore() throws IOException {
        for (String prefix : List.of("a/", "b/", "lost/")) {
            pushTags(UPSTREAM, prefix, base);
        }
        fixture.store.open(UPSTREAM).clearRefLog();
        for (int index = 0; index < 16; index++) {
            getMetadata()
                    .write(
                            ByteString.copyFromUtf8("event_feed/" + index),
                            List.of(),
                            List.of(Mutation.deleteRange(KeyRange.ALL)));
        }
        removeChunks(readLayers(UPSTREAM).getFirst());

        assertThat(salvageAllPools())
                .flatMap(SalvagedRepository::refUpdates)
                .hasSize(141)
                .contains(new RefCommand(MAIN, base, ObjectId.zeroId()));
        assertThat(listSavedObjects()).contains(base);
        assertThat(fixture.store.open(UPSTREAM).readRefLog(0, 10, _ -> {})).isEmpty();
    }

    @Test
    void restoresLostNames() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        for (int i = 0; i < 16; i++) {
            fixture.tables
                    .metadata()
                    .write(
                            ByteString.copyFromUtf8("repository_name/" + i),
                            List.of(),
                            List.of(Mutation.deleteRange(KeyRange.ALL)));
        }
        fixture.store.create(new RepositorySettings(FORK, "main", false, false, List.of(), List.of()));

        List<RepositoryName> names =
                salvageAllPools().stream().map(SalvagedRepository::name).toList();

        assertThat(names)
                .hasSize(2)
                .contains(UPSTREAM)
                .anyMatch(name -> name.value().startsWith("test/salvaged-"));
        for (RepositoryName name : names) {
            assertThat(readRefs(name)).isEqualTo(Map.of(MAIN, base));
            fixture.assertCloneIsExact(name);
        }
    }

    @Test
    void recoveryRestrictsSettingsUntilTheyAreUpdated() {
        var permissive = new RepositorySettings(UPSTREAM, "main", true, true, List.of(), List.of());
        var restricted = new RepositorySettings(UPSTREAM, "main", false, false, List.of(), List.of());
        var unconfirmed =
                new RepositorySettings(UPSTREAM, "main", false, false, List.of(), List.of(), 0, true, Lifetime.DEFAULT);
        fixture.store.updateSettings(UPSTREAM, _ -> permissive);
        Runnable rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        fixture.store.updateSettings(UPSTREAM, _ -> restricted);
        rollback.run();

        assertThat(fixture.store.open(UPSTREAM).getSettings()).isEqualTo(unconfirmed);
        assertThat(salvageAllPools())
                .containsExactly(new SalvagedRepository(
                        UPSTREAM, Set.of(Loss.SETTINGS, Loss.PUBLIC_ACCESS, Loss.FORCE_PUSH), List.of()));
        assertThat(salvageAllPools()).isEmpty();
        assertThat(fixture.store.open(UPSTREAM).getSettings()).isEqualTo(unconfirmed);
        assertThat(fixture.store.updateSettings(UPSTREAM, _ -> permissive).getSettings())
                .isEqualTo(permissive);
    }

    @Test
    void pushAndDetachAfterRecoveryKeepRepositoryPrivate() throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        for (RepositoryName name : List.of(UPSTREAM, FORK)) {
            fixture.store.updateSettings(
                    name, _ -> new RepositorySettings(name, "main", true, true, List.of(), List.of()));
        }
        ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback().run();

        pushTags(UPSTREAM, "v", base);
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);

        assertThat(fixture.store.list("", "", 10))
                .hasSize(2)
                .noneMatch(repository -> repository.getSettings().isPublic());
    }

    @Test
    void listsRepositoriesWhoseRecordWasRewrittenAfterTheRecovery() throws IOException {
        fixture.store.fork(
                UPSTREAM, FORK, _ -> {}, _ -> new RepositorySettings(FORK, "main", true, false, List.of(), List.of()));
        getMetadata().createRollback().run();

        pushTags(UPSTREAM, "v", base);
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);

        assertThat(salvageAllPools())
                .containsExactlyInAnyOrder(
                        new SalvagedRepository(UPSTREAM, Set.of(Loss.SETTINGS, Loss.FORCE_PUSH), List.of()),
                        new SalvagedRepository(FORK, Set.of(Loss.SETTINGS, Loss.PUBLIC_ACCESS), List.of()));
    }

    @Test
    void recoveryKeepsRefsHidden() {
        hideMainAndLoseThat();
        salvageAllPools();

        assertThat(fixture.store.open(UPSTREAM).getSettings().isHidden(MAIN)).isTrue();
    }

    @Test
    void writeThatSpansARecoveryKeepsRefsHidden() {
        AtomicBoolean isRecovered = new AtomicBoolean();

        fixture.store.updateSettings(UPSTREAM, settings -> {
            if (!isRecovered.getAndSet(true)) {
                hideMainAndLoseThat();
            }
            return settings;
        });

        assertThat(fixture.store.open(UPSTREAM).getSettings().isHidden(MAIN)).isTrue();
    }

    /** {@code lostPartitions} matches the partitions that the recovery resets, apart from the deleted repository's pool. */
    @ParameterizedTest
    @ValueSource(strings = {"", "repository_id/.*", "repository_name/.*"})
    void salvageRevivesNoRepositoryWhoseIdWasRestored(String lostPartitions) throws IOException {
        fixture.store.fork(UPSTREAM, FORK);
        String id = fixture.store.open(FORK).getId();
        Runnable rollback = createPartialRollback(lostPartitions);
        waitForNextMillisecond();
        fixture.store.delete(FORK);
        RepositoryName restoredName = new RepositoryName("test/restored");
        fixture.store.create(RepositorySettings.createDefault(restoredName), ObjectFormat.SHA_1, id);
        fixture.push(restoredName, MAIN, base);
        rollback.run();

        assertThat(salvageAllPools()).containsOnlyOnce(new SalvagedRepository(FORK, Set.of(Loss.ID), List.of()));

        assertThat(salvageAllPools()).isEmpty();
        assertThat(fixture.store.open(restoredName).getId()).isEqualTo(id);
        assertThat(readRefs(FORK)).isEqualTo(Map.of(MAIN, base));
        String newId = fixture.store.open(FORK).getId();
        assertThat(fixture.store.readEvents("", 100).events())
                .filteredOn(event -> event.repositoryId().equals(newId))
                .extracting(Event::type)
                .startsWith(Event.Type.CREATE);
        assertIdsAreUniqueAndReserved(3);
    }

    @Test
    void revivedRepositoryDoesNotKeepItsIdThroughADetach() {
        fixture.store.fork(UPSTREAM, FORK);
        String id = fixture.store.open(FORK).getId();
        Runnable rollback = createPartialRollback("repository_name/.*");
        waitForNextMillisecond();
        fixture.store.delete(FORK);
        RepositoryName restoredName = new RepositoryName("test/restored");
        fixture.store.create(RepositorySettings.createDefault(restoredName), ObjectFormat.SHA_1, id);
        PoolId restoredPool = fixture.getMemberId(restoredName).pool();
        rollback.run();
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);

        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            var listener = new RecordingListener(new ArrayList<>(), packDirectory, packFiles);
            store.createSalvager().salvagePool(restoredPool, ProgressListener.NONE, listener);
        }

        assertThat(fixture.store.open(restoredName).getId()).isEqualTo(id);
        assertIdsAreUniqueAndReserved(3);
    }

    @Test
    void firstPushChoosesTheDefaultBranchOfAnUnconfirmedRepository() throws IOException {
        fixture.store.create(RepositorySettings.createDefault(FORK));
        getMetadata().createRollback().run();

        fixture.push(FORK, TOPIC, base);

        assertThat(fixture.store.open(FORK).getSettings().getHeadTarget()).isEqualTo(TOPIC);
    }

    @Test
    void nameKeepsItsIdIfItLeadsToTheSourceOfALostDetach() throws IOException {
        // A high version gives the copy a sequence offset that the source does not catch up with.
        getMetadata().createRollback().run();
        fixture.store.updateSettings(UPSTREAM, _ -> RepositorySettings.createDefault(UPSTREAM));
        fixture.store.fork(UPSTREAM, FORK);
        String id = fixture.store.open(FORK).getId();
        Runnable rollback = createPartialRollback("repository_name/.*");
        waitForNextMillisecond();
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);
        PoolId copyPool = fixture.getMemberId(FORK).pool();
        rollback.run();
        fixture.chunks.raiseDeletionFence();

        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            var listener = new RecordingListener(new ArrayList<>(), packDirectory, packFiles);
            store.createSalvager().salvagePool(copyPool, ProgressListener.NONE, listener);
        }
        // The feed's progress now has a sequence of the copy, which is ahead of the source's.
        fixture.push(
                fixture.store
                        .list("test/salvaged-", "", 1)
                        .getFirst()
                        .getSettings()
                        .name(),
                TOPIC,
                base);
        String cursor = fixture.store.readEvents("", 100).nextCursor();
        salvageAllPools();
        fixture.push(FORK, "refs/heads/later", base);

        assertThat(fixture.store.open(FORK).getId()).isEqualTo(id);
        assertIdsAreUniqueAndReserved(3);
        assertThat(fixture.store.readEvents(cursor, 100).events())
                .filteredOn(event -> event.repositoryId().equals(id))
                .flatMap(Event::commands)
                .extracting(RefCommand::name)
                .contains("refs/heads/later");
    }

    /** The recovery resets only the reservation, so no record shows it. */
    @Test
    void cachedNameDoesNotOutliveALostReservation() {
        Runnable rollback = createPartialRollback("repository_name/.*");
        fixture.store.create(RepositorySettings.createDefault(FORK));
        fixture.store.open(FORK);
        rollback.run();
        fixture.chunks.raiseDeletionFence();

        String id = fixture.createColdStore()
                .create(RepositorySettings.createDefault(FORK))
                .getId();

        assertThat(fixture.store.open(FORK).getId()).isEqualTo(id);
    }

    /** The front end has not learned of the recovery yet. */
    @Test
    void cachedNameDoesNotOpenARevivedRepository() {
        fixture.store.open(UPSTREAM);
        Runnable rollback = createPartialRollback("");
        RepositoryStore other = fixture.createColdStore();
        other.delete(UPSTREAM);
        String id = other.create(RepositorySettings.createDefault(UPSTREAM)).getId();
        rollback.run();
        getMetadata().createRollback().run();

        assertThat(fixture.store.open(UPSTREAM).getId()).isEqualTo(id);
    }

    @Test
    void savesObjectsOfALostPool() throws IOException {
        ObjectId tip = createLargeCommit(new Random(1), base, 300_000);
        fixture.push(UPSTREAM, MAIN, tip);
        detachAndLoseNewPool();

        saveAbsentPools();

        assertThat(listSavedObjects()).containsExactlyInAnyOrderElementsOf(history.listReachable(List.of(tip)));

        packFiles.clear();
        fixture.chunks.getValues().values().removeIf(value -> value.length == ChunkStore.MAX_CHUNK_BYTES);
        saveAbsentPools();
        assertThat(listSavedObjects())
                .contains(base, tip)
                .hasSize(history.listReachable(List.of(tip)).size() - 1);
    }

    @Test
    void listsNameWhosePoolIsLost() {
        detachAndLoseNewPool();

        assertThat(((TableRepositoryStore) fixture.createColdStore())
                        .createSalvager()
                        .listDanglingNames())
                .containsExactly(FORK);
    }

    @Test
    void sourceOfALostDetachGetsANewId() {
        fixture.store.fork(UPSTREAM, FORK);
        String id = fixture.store.open(FORK).getId();
        Runnable rollback = createPartialRollback("");
        waitForNextMillisecond();
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);
        rollback.run();
        getMetadata().createRollback().run();

        List<SalvagedRepository> reports = salvageAllPools();

        RepositoryName sourceName = fixture.store
                .list("test/salvaged-", "", 1)
                .getFirst()
                .getSettings()
                .name();
        assertThat(reports)
                .filteredOn(report -> report.name().equals(sourceName))
                .flatMap(SalvagedRepository::losses)
                .containsExactlyInAnyOrder(Loss.NAME, Loss.ID, Loss.SETTINGS);
        assertThat(reports)
                .filteredOn(report -> report.name().equals(FORK))
                .flatMap(SalvagedRepository::losses)
                .containsExactly(Loss.SETTINGS);
        assertThat(fixture.store.open(FORK).getId()).isEqualTo(id);
        assertIdsAreUniqueAndReserved(3);
    }

    @Test
    void metadataRollbackReusesNoObjectNumberAndNoCachedSegment() throws IOException {
        Runnable rollback = ((InMemoryMetadataTable) fixture.tables.metadata()).createRollback();
        ObjectId lost = history.createCommit(Map.of("b", "lost"), base);
        pushThroughColdStore(lost);
        fixture.assertCloneIsExact(fixture.store.open(UPSTREAM));
        rollback.run();

        pushThroughColdStore(history.createCommit(Map.of("b", "new"), base));

        assertThat(fixture.createColdStore().open(UPSTREAM).findReachable(List.of(lost)))
                .isEmpty();
        fixture.push(UPSTREAM, TOPIC, lost);
        fixture.assertCloneIsExact(UPSTREAM);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void anyLossLeavesReadableRefsThatAPushRestores(int seed) throws IOException {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        runRandomOperations(random);
        Map<RepositoryName, Map<String, ObjectId>> refsBefore =
                Map.of(UPSTREAM, readRefs(UPSTREAM), FORK, readRefs(FORK));
        for (int i = random.nextInt(3); i >= 0; i--) {
            List<CellKey> keys = List.copyOf(fixture.chunks.getValues().keySet());
            fixture.chunks.getValues().remove(keys.get(random.nextInt(keys.size())));
        }
        fixture.objectIndex.getValues().keySet().removeIf(_ -> random.nextInt(10) == 0);

        List<SalvagedRepository> reports = salvageAllPools();

        assertThat(salvageAllPools()).isEmpty();
        assertThat(listSavedObjects()).hasSizeGreaterThanOrEqualTo(packFiles.size());
        for (RepositoryName name : List.of(UPSTREAM, FORK)) {
            fixture.assertCloneIsExact(name);
            assertChangesAreReported(name, refsBefore.get(name), reports);
            for (var ref : refsBefore.get(name).entrySet()) {
                if (!ref.getValue().equals(readRefs(name).get(ref.getKey()))) {
                    fixture.push(name, ref.getKey(), ref.getValue());
                }
            }
            fixture.assertCloneIsExact(name);
        }
        assertThat(fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT, MaintenanceTask.VERIFY)
                        .affectedRepositories())
                .isEmpty();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("salvage.seedCount", 20));
    }

    /** Makes the next repository later than {@code FORK}. */
    private void waitForNextMillisecond() {
        long forkMillis = fixture.getMemberId(FORK).getEpochMillis();
        while (System.currentTimeMillis() <= forkMillis) {
            Thread.onSpinWait();
        }
    }

    private InMemoryMetadataTable getMetadata() {
        return (InMemoryMetadataTable) fixture.tables.metadata();
    }

    private void saveAbsentPools() throws IOException {
        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            Salvager salvager = store.createSalvager();
            for (List<CellKey> keys : salvager.listAbsentPools().values()) {
                salvager.saveAbsentPool(keys, new RecordingListener(List.of(), packDirectory, packFiles));
            }
        }
    }

    private void detachAndLoseNewPool() {
        fixture.store.fork(UPSTREAM, FORK);
        fixture.runMaintenance(FORK, MaintenanceTask.DETACH);
        getMetadata()
                .write(
                        fixture.getMemberId(FORK).pool().toBytes(),
                        List.of(),
                        List.of(Mutation.deleteRange(KeyRange.ALL)));
    }

    private void hideMainAndLoseThat() {
        Runnable rollback = getMetadata().createRollback();
        fixture.store.updateSettings(
                UPSTREAM, _ -> new RepositorySettings(UPSTREAM, "main", false, true, List.of(MAIN), List.of()));
        rollback.run();
    }

    /** Saves the pool of {@code UPSTREAM}, and the registry partitions whose name matches {@code partitionPattern}. */
    private Runnable createPartialRollback(String partitionPattern) {
        Stream<ByteString> registryPartitions = IntStream.range(0, 16)
                .boxed()
                .flatMap(index -> Stream.of("repository_id/" + index, "repository_name/" + index))
                .filter(name -> name.matches(partitionPattern))
                .map(ByteString::copyFromUtf8);
        Map<ByteString, List<Mutation>> writes = new HashMap<>();
        Stream.concat(Stream.of(fixture.getMemberId(UPSTREAM).pool().toBytes()), registryPartitions)
                .forEach(partition -> {
                    List<Mutation> mutations = new ArrayList<>(List.of(Mutation.deleteRange(KeyRange.ALL)));
                    getMetadata()
                            .read(partition, List.of(RangeQuery.ofRange(KeyRange.ALL)))
                            .cells()
                            .getFirst()
                            .forEach(cell -> mutations.add(new Mutation.Put(cell.key(), cell.value())));
                    writes.put(partition, mutations);
                });
        return () -> writes.forEach((partition, mutations) -> getMetadata().write(partition, List.of(), mutations));
    }

    private void assertIdsAreUniqueAndReserved(int expectedCount) {
        var settings = RepositorySettings.createDefault(new RepositoryName("test/duplicate"));
        assertThat(fixture.store.list("", "", 10))
                .extracting(Repository::getId)
                .hasSize(expectedCount)
                .doesNotHaveDuplicates()
                .allSatisfy(id -> assertThatThrownBy(() -> fixture.store.create(settings, ObjectFormat.SHA_1, id))
                        .hasMessageContaining(id));
    }

    private void assertSalvageRestoresLayers(RepositoryName name, int layerCount) throws IOException {
        List<Ref> expected = new ArrayList<>();
        fixture.store.open(name).listRefs("", "").forEach(expected::add);
        assertThat(readLayers(name)).hasSize(layerCount);
        readLayers(name).forEach(this::removeChunks);

        assertThat(salvageAllPools()).isEmpty();

        try (RepositoryStore store = fixture.createColdStore()) {
            assertThat(store.open(name).listRefs("", "")).containsExactlyElementsOf(expected);
        }
        fixture.assertCloneIsExact(name);
    }

    private List<StoredValue> readLayers(RepositoryName name) {
        return RepositoryState.read(fixture.createServices(), fixture.getMemberId(name))
                .orElseThrow()
                .getRecord()
                .getSharedRefs()
                .getLayersList();
    }

    private void removeChunks(StoredValue value) {
        ChunkAddress.listKeys(ChunkAddress.listParts(value)).forEach(fixture.chunks.getValues()::remove);
    }

    private void assertChangesAreReported(
            RepositoryName name, Map<String, ObjectId> refsBefore, List<SalvagedRepository> reports) {
        Map<String, ObjectId> expected = new HashMap<>(refsBefore);
        Set<Loss> losses = EnumSet.noneOf(Loss.class);
        reports.stream().filter(report -> report.name().equals(name)).forEach(report -> {
            losses.addAll(report.losses());
            report.refUpdates().forEach(update -> expected.put(update.name(), update.newId()));
        });
        expected.values().removeIf(ObjectId.zeroId()::equals);
        boolean hasCompleteRefLog = name.equals(UPSTREAM) && !losses.contains(Loss.REF_LOG);
        if (hasCompleteRefLog || !losses.contains(Loss.REF_SNAPSHOT)) {
            assertThat(readRefs(name)).isEqualTo(expected);
        }
    }

    private void runRandomOperations(Random random) throws IOException {
        List<ObjectId> commits = new ArrayList<>(List.of(base));
        for (int i = 0; i < 16; i++) {
            if (i == 6) {
                fixture.store.fork(
                        UPSTREAM,
                        FORK,
                        _ -> {},
                        _ -> new RepositorySettings(FORK, "main", false, true, List.of(), List.of()));
            }
            RepositoryName name = i < 6 || random.nextBoolean() ? UPSTREAM : FORK;
            ObjectId parent = commits.get(random.nextInt(commits.size()));
            switch (random.nextInt(10)) {
                case 0 -> fixture.runMaintenance(name, MaintenanceTask.GC);
                case 1 -> pushTags(name, "set-" + i + "/", readRefs(name).get(MAIN));
                case 2 -> fixture.push(name, "refs/tags/v" + i, history.createTag(parent, OBJ_COMMIT));
                case 3 -> fixture.push(name, "refs/trees/t" + i, history.getTree(parent));
                default -> {
                    commits.add(
                            random.nextInt(12) == 0
                                    ? createLargeCommit(random, parent, 70_000)
                                    : history.createRandomCommit(random, parent));
                    fixture.push(name, random.nextBoolean() ? MAIN : TOPIC, commits.getLast());
                }
            }
        }
    }

    /** Returns a commit whose segment has chunks outside its header. */
    private ObjectId createLargeCommit(Random random, ObjectId parent, int fileBytes) throws IOException {
        byte[] content = new byte[fileBytes];
        random.nextBytes(content);
        return history.createCommit(Map.of("large", new String(content, ISO_8859_1)), parent);
    }

    /** Pushes enough tags to store a ref layer, and a ref log record in a chunk. */
    private void pushTags(RepositoryName name, String prefix, ObjectId target) throws IOException {
        List<RefCommand> commands = IntStream.range(0, 70)
                .mapToObj(i -> new RefCommand(R_TAGS + prefix + i, ObjectId.zeroId(), target))
                .toList();
        assertThat(StoreFixture.pushCommands(fixture.store.open(name), commands, null))
                .containsOnly(UPDATED);
    }

    private void pushThroughColdStore(ObjectId commit) throws IOException {
        byte[] pack = history.createThinPack(List.of(commit), List.of(base));
        assertThat(StoreFixture.pushPack(fixture.createColdStore().open(UPSTREAM), MAIN, commit, pack))
                .isEqualTo(UPDATED);
    }

    private Map<String, ObjectId> readRefs(RepositoryName name) {
        Map<String, ObjectId> refs = new TreeMap<>();
        fixture.store.open(name).listRefs("", "").forEach(ref -> refs.put(ref.name(), ref.id()));
        return refs;
    }

    private Set<CellKey> listWrittenChunks(Operation operation) throws IOException {
        Set<CellKey> before = Set.copyOf(fixture.chunks.getValues().keySet());
        operation.run();
        return fixture.chunks.getValues().keySet().stream()
                .filter(key -> !before.contains(key))
                .collect(Collectors.toSet());
    }

    private List<SalvagedRepository> salvageAllPools() {
        List<SalvagedRepository> reports = new ArrayList<>();
        try (var store = (TableRepositoryStore) fixture.createColdStore()) {
            Salvager salvager = store.createSalvager();
            var listener = new RecordingListener(reports, packDirectory, packFiles);
            salvager.listPools().forEach(pool -> salvager.salvagePool(pool, ProgressListener.NONE, listener));
        }
        return reports;
    }

    private List<ObjectId> listSavedObjects() throws IOException {
        List<ObjectId> ids = new ArrayList<>();
        for (Path file : packFiles) {
            ids.addAll(history.indexPack(Files.readAllBytes(file), List.of()));
        }
        return ids;
    }

    record RecordingListener(List<SalvagedRepository> reports, Path packDirectory, List<Path> packFiles)
            implements SalvageListener {
        @Override
        public void onChange(SalvagedRepository repository) {
            reports.add(repository);
        }

        @Override
        public Path createPackFile(int objectCount) throws IOException {
            packFiles.add(Files.createTempFile(packDirectory, null, ".pack"));
            return packFiles.getLast();
        }
    }

    private interface Operation {
        void run() throws IOException;
    }
}
