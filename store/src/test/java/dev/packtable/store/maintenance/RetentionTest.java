package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.FORK;
import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Lifetime;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.Ref;
import dev.packtable.store.RefCommand;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.DeletionPointer;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.StorageTime;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be restored, and what is freed, as the time of the storage nodes passes. */
class RetentionTest {
    private static final Duration RETENTION_PERIOD = Duration.ofDays(1);
    private static final Duration GRACE_PERIOD = Duration.ofMinutes(15);
    private static final Duration YEAR = Duration.ofDays(365);
    private static final String TOPIC = "refs/heads/topic";
    private static final long OBJECTS_PER_COMMIT = 3;

    private final class ClockedTable extends InMemoryMetadataTable {
        int clusterVersion = 4;
        final AtomicInteger readCount = new AtomicInteger();
        final AtomicInteger maxQueryCellCount = new AtomicInteger();
        final AtomicInteger queryCount = new AtomicInteger();
        Consumer<KeyRange> scanListener = _ -> {};
        Consumer<ByteString> writeListener = _ -> {};

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // the listener writes on other threads
        public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            writeListener.accept(partition);
            return super.write(partition, conditions, mutations);
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // the listener reads on other threads
        public ReadResult read(ByteString partition, List<RangeQuery> queries) {
            readCount.incrementAndGet();
            if (queries.size() == 1) {
                scanListener.accept(queries.getFirst().range());
            }
            ReadResult result = super.read(partition, queries);
            queryCount.addAndGet(queries.size());
            result.cells().forEach(cells -> maxQueryCellCount.accumulateAndGet(cells.size(), Math::max));
            return result;
        }

        @Override
        public StorageTime readTime() {
            return StorageTime.ofExact(runtime.getEpochMillis() - frontendLeadMillis);
        }

        @Override
        public int getClusterVersion() {
            return clusterVersion;
        }
    }

    @TempDir
    private Path directory;

    private final ClockedTable table = new ClockedTable();
    private final Tables tables = new Tables(new InMemoryContentTable(), new InMemoryContentTable(), table);
    private final TestHistory history = new TestHistory();
    private ManualClockRuntime runtime =
            new ManualClockRuntime(Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), Map.of());
    private long frontendLeadMillis;
    private RepositoryStore store;
    private ObjectId base;

    @BeforeEach
    void createPool() throws IOException {
        restartFrontend(Duration.ZERO, Map.of());
        base = history.createCommit(Map.of("a", "a"));
        store.create(new RepositorySettings(UPSTREAM, "main", false, true, List.of(), List.of()));
        push(UPSTREAM, MAIN, base);
        store.fork(UPSTREAM, FORK);
    }

    @AfterEach
    void closeStore() {
        assertThat(runtime.getMetrics()
                        .counter("packtable.maintenance.failures")
                        .count())
                .isZero();
        store.close();
    }

    @Test
    void refIsRestoredAfterGcCompactionDetachAndRestart() throws IOException {
        ObjectId lost = dropCommit(FORK, "lost");
        runtime.advanceClock(Duration.ofHours(1));
        store.runMaintenance(FORK, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        runtime.advanceClock(Duration.ofHours(20));
        restartFrontend(Duration.ZERO, Map.of());

        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
        assertThat(store.open(FORK).findReachable(List.of(lost))).isEmpty();
        assertThat(StoreFixture.pushPack(store.open(FORK), TOPIC, lost, null)).isNotEqualTo(StoreFixture.UPDATED);
        assertThat(tryRestoreRef(FORK, lost)).isTrue();
        assertCloneIsExact(FORK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyOldIdsOfItsOwnLogAreRestorable(boolean hasGcRun) throws IOException {
        ObjectId unlogged = history.createCommit(Map.of("b", "1"), base);
        ObjectId advanced = history.createCommit(Map.of("b", "2"), unlogged);
        ObjectId tip = history.createCommit(Map.of("b", "3"), advanced);
        push(FORK, TOPIC, advanced);
        push(FORK, TOPIC, tip);
        push(FORK, TOPIC, ObjectId.zeroId());
        runtime.advanceClock(hasGcRun ? Duration.ofHours(1) : Duration.ZERO);

        assertThat(tryRestoreRef(UPSTREAM, tip)).isFalse();
        assertThat(tryRestoreRef(FORK, unlogged)).isFalse();
        assertThat(tryRestoreRef(FORK, advanced)).isTrue();
        assertThat(tryRestoreRef(FORK, tip)).isTrue();
    }

    @Test
    void eachLossIsFreedWhenItsOwnPeriodEnds() throws IOException {
        ObjectId first = dropCommit(UPSTREAM, "first");
        runtime.advanceClock(Duration.ofHours(12));
        ObjectId second = dropCommit(UPSTREAM, "second");

        runtime.advanceClock(Duration.ofHours(11));
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(3 * OBJECTS_PER_COMMIT);
        runtime.advanceClock(Duration.ofMinutes(61));
        assertThat(tryRestoreRef(UPSTREAM, first)).isFalse();
        runtime.advanceClock(Duration.ofMinutes(20));
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(2 * OBJECTS_PER_COMMIT);
        runtime.advanceClock(Duration.ofHours(12));

        assertThat(tryRestoreRef(UPSTREAM, second)).isFalse();
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
        assertThat(countQueueCells()).isZero();
    }

    @Test
    void ancestorStaysWhileALaterLossReachesIt() throws IOException {
        ObjectId parent = dropCommit(UPSTREAM, "parent");
        runtime.advanceClock(Duration.ofHours(12));
        ObjectId child = history.createCommit(Map.of("b", "child"), parent);
        push(UPSTREAM, TOPIC, child);
        push(UPSTREAM, TOPIC, ObjectId.zeroId());

        runtime.advanceClock(Duration.ofHours(20));

        assertThat(tryRestoreRef(UPSTREAM, child)).isTrue();
        assertCloneIsExact(UPSTREAM);
    }

    @Test
    void detachCopiesExactlyTheLossesOfTheLastPeriod() throws IOException {
        restartFrontend(
                Duration.ZERO,
                Map.of(
                        Threshold.REF_LOG_PAGE_BYTES,
                        500,
                        Threshold.REF_LOG_INDEX_PAGE_COUNT,
                        2,
                        Threshold.RETENTION_BATCH_SIZE,
                        3));
        List<ObjectId> lost = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            lost.add(dropCommit(UPSTREAM, "loss " + index));
            runtime.advanceClock(Duration.ofMinutes(10));
        }
        store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);

        int retainedCount = (int) RETENTION_PERIOD.dividedBy(Duration.ofMinutes(10)) - 1;
        assertThat(getObjectCount(UPSTREAM)).isEqualTo((1 + retainedCount) * OBJECTS_PER_COMMIT);
        for (int index = 0; index < lost.size(); index++) {
            assertThat(tryRestoreRef(UPSTREAM, lost.get(index))).isEqualTo(index >= lost.size() - retainedCount);
        }
    }

    @Test
    void deletedForkIsRestoredWithItsIdRefsSettingsAndLostHistory() throws IOException {
        ObjectId lost = dropCommit(FORK, "lost");
        push(FORK, "refs/pull/1/head", history.createCommit(Map.of("b", "kept"), base));
        setLifetime(FORK, new Lifetime(Duration.ofDays(3), null));
        Repository before = store.open(FORK);
        store.delete(FORK);
        store.delete(UPSTREAM);
        runtime.advanceClock(Duration.ofDays(2));
        restartFrontend(Duration.ZERO, Map.of());

        assertThat(listDeletedNames()).containsExactly(FORK);
        Repository restored = restoreRepository(before.getId());

        assertThat(restored.getId()).isEqualTo(before.getId());
        assertThat(restored.getSettings()).isEqualTo(before.getSettings());
        assertThat(restored.getPoolStatistics().id())
                .isEqualTo(before.getPoolStatistics().id());
        assertThat(restored.listRefs("", "")).containsExactlyElementsOf(before.listRefs("", ""));
        assertThat(listDeletedNames()).isEmpty();
        assertThat(tryRestoreRef(FORK, lost)).isTrue();
        assertCloneIsExact(FORK);
    }

    @Test
    void restoreSurvivesAGcWhoseScansAllMissIt() throws IOException {
        push(FORK, TOPIC, history.createCommit(Map.of("b", "kept"), base));
        String id = store.open(FORK).getId();
        dropCommit(UPSTREAM, "lost");
        AtomicInteger restoreCount = new AtomicInteger();
        table.scanListener = range -> {
            if (range.equals(PoolCell.REPOSITORY.getRange())
                    && listDeletedNames().isEmpty()
                    && restoreCount.get() < 2) {
                store.delete(FORK);
            } else if (range.equals(PoolCell.DELETED_REPOSITORY.getRange())
                    && !listDeletedNames().isEmpty()) {
                restoreRepository(id);
                restoreCount.incrementAndGet();
            }
        };

        store.runMaintenance(
                UPSTREAM, _ -> {}, Set.of(MaintenanceTask.GC), /* endsPoolRetention= */ false, ProgressListener.NONE);

        assertThat(restoreCount).hasValue(2);
        assertThat(getObjectCount(FORK)).isEqualTo(2 * OBJECTS_PER_COMMIT);
        assertCloneIsExact(FORK);
    }

    @Test
    void historyThatExpiresBetweenTheMarksOfAGcIsRemoved() throws IOException {
        setLifetime(UPSTREAM, new Lifetime(Duration.ZERO, null));
        dropCommit(FORK, "retained");
        runtime.advanceClock(Duration.ofHours(1));
        dropCommit(UPSTREAM, "garbage");
        AtomicInteger markCount = new AtomicInteger();
        table.scanListener = range -> {
            if (range.equals(PoolCell.UNFOLDED_LOSS.getRange()) && markCount.incrementAndGet() == 2) {
                frontendLeadMillis = -2 * RETENTION_PERIOD.toMillis();
            }
        };

        runtime.advanceClock(RETENTION_PERIOD.multipliedBy(2));

        assertThat(markCount).hasValueGreaterThanOrEqualTo(2);
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
    }

    @Test
    void restoreCostsTheSameReadsForAnyNumberOfRefs() throws IOException {
        List<Integer> readCounts = new ArrayList<>();
        for (int refCount : List.of(100, 5000)) {
            List<RefCommand> commands = new ArrayList<>();
            for (int index = 0; index < refCount; index++) {
                commands.add(new RefCommand("refs/tags/" + refCount + "/" + index, ObjectId.zeroId(), base));
            }
            StoreFixture.pushCommands(store.open(FORK), commands, null);
            String id = store.open(FORK).getId();
            store.delete(FORK);
            table.readCount.set(0);
            restoreRepository(id);
            readCounts.add(table.readCount.get());
        }

        assertThat(readCounts.getLast()).isEqualTo(readCounts.getFirst()).isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedHasEachDeletionAndRestoreOnce(boolean isDeletionPublished) throws IOException {
        String id = store.open(FORK).getId();
        for (int round = 0; round < 2; round++) {
            store.delete(FORK);
            if (isDeletionPublished) {
                store.readEvents("", 100);
            }
            restoreRepository(id);
        }
        push(FORK, TOPIC, base);

        assertThat(store.readEvents("", 100).events())
                .filteredOn(event -> event.repositoryId().equals(id))
                .extracting(Event::type)
                .containsExactly(
                        Event.Type.CREATE,
                        Event.Type.DELETE,
                        Event.Type.RESTORE,
                        Event.Type.DELETE,
                        Event.Type.RESTORE,
                        Event.Type.REF_UPDATE);
    }

    @Test
    void restoreAfterTheFeedHasForgottenTheRepositoryRepeatsNoEvent() throws IOException {
        restartFrontend(Duration.ZERO, Map.of(Threshold.EVENT_PROGRESS_SECONDS, 60));
        push(FORK, TOPIC, base);
        String id = store.open(FORK).getId();
        store.delete(FORK);
        runtime.advanceClock(Duration.ofHours(20));
        String cursor = store.readEvents("", 100).nextCursor();

        restoreRepository(id);

        assertThat(store.readEvents(cursor, 100).events())
                .extracting(Event::type)
                .containsExactly(Event.Type.RESTORE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void frontendClockDecidesNothing(int leadYears) throws IOException {
        restartFrontend(YEAR.multipliedBy(leadYears), Map.of());
        ObjectId lost = dropCommit(UPSTREAM, "lost");
        String id = store.open(FORK).getId();
        store.delete(FORK);
        setLifetime(UPSTREAM, new Lifetime(null, getStorageTime().plus(Duration.ofDays(2))));

        restartFrontend(YEAR, Map.of());
        runtime.advanceClock(Duration.ofHours(23));

        assertThat(tryRestoreRef(UPSTREAM, lost)).isTrue();
        assertThat(listDeletedNames()).containsExactly(FORK);
        runtime.advanceClock(Duration.ofHours(2));
        assertThat(store.getDeleted().restore(id, null, _ -> {})).isEmpty();
    }

    @Test
    void repositoryIsDeletedWithinAMinuteOfItsLatestExpiryTime() {
        String id = store.open(FORK).getId();
        setLifetime(FORK, new Lifetime(null, getStorageTime().plus(Duration.ofMinutes(5))));
        setLifetime(FORK, new Lifetime(null, getStorageTime().plus(Duration.ofMinutes(10))));
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);

        runtime.advanceClock(Duration.ofSeconds(599));
        assertThat(listDeletedNames()).isEmpty();
        runtime.advanceClock(Duration.ofSeconds(61));
        assertThat(listDeletedNames()).containsExactly(FORK);

        assertThat(restoreRepository(id).getSettings().lifetime()).isEqualTo(Lifetime.DEFAULT);
        runtime.advanceClock(Duration.ofHours(1));
        assertThat(listDeletedNames()).isEmpty();
    }

    @Test
    void cancelledTimersLeaveNoCell() {
        setLifetime(FORK, new Lifetime(null, getStorageTime().plus(YEAR)));
        setLifetime(FORK, new Lifetime(null, getStorageTime().plus(YEAR.multipliedBy(2))));
        String id = store.open(FORK).getId();
        store.delete(FORK);
        assertThat(store.getDeleted().purge(id, _ -> {})).isTrue();

        runtime.advanceClock(Duration.ofHours(1));

        assertThat(countQueueCells()).isZero();
        assertThat(store.getDeleted().purge(id, _ -> {})).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestedGcEndsTheRetentionInItsScope(boolean endsPoolRetention) throws IOException {
        RepositoryName sibling = new RepositoryName("test/sibling");
        store.fork(UPSTREAM, sibling);
        push(sibling, TOPIC, history.createCommit(Map.of("b", "sibling"), base));
        store.delete(sibling);
        ObjectId lostByUpstream = dropCommit(UPSTREAM, "upstream");
        runtime.advanceClock(Duration.ofHours(1));
        ObjectId lostByFork = dropCommit(FORK, "fork");

        store.runMaintenance(FORK, _ -> {}, Set.of(MaintenanceTask.GC), endsPoolRetention, ProgressListener.NONE);

        assertThat(getObjectCount(FORK)).isEqualTo((endsPoolRetention ? 1 : 3) * OBJECTS_PER_COMMIT);
        assertThat(tryRestoreRef(FORK, lostByFork)).isFalse();
        assertThat(tryRestoreRef(UPSTREAM, lostByUpstream)).isEqualTo(!endsPoolRetention);
        assertThat(listDeletedNames()).hasSize(endsPoolRetention ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearedLogOrZeroPeriodEndsTheRetention(boolean clearsLog) throws IOException {
        ObjectId lost = dropCommit(UPSTREAM, "lost");
        runtime.advanceClock(Duration.ofHours(1));

        if (clearsLog) {
            store.open(UPSTREAM).clearRefLog();
        } else {
            setLifetime(UPSTREAM, new Lifetime(Duration.ZERO, null));
        }

        assertThat(tryRestoreRef(UPSTREAM, lost)).isFalse();
        runtime.advanceClock(GRACE_PERIOD.plusMinutes(2));
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
    }

    @Test
    void creationWithARetainedIdEndsItsRetentionUnlessItIsRefused() {
        String id = store.open(FORK).getId();
        store.delete(FORK);

        assertThatThrownBy(() -> store.create(RepositorySettings.createDefault(UPSTREAM), ObjectFormat.SHA_1, id))
                .isInstanceOf(NameTakenException.class);
        assertThat(listDeletedNames()).containsExactly(FORK);
        store.create(RepositorySettings.createDefault(new RepositoryName("test/new")), ObjectFormat.SHA_1, id);

        assertThat(listDeletedNames()).isEmpty();
        assertThat(store.getDeleted().restore(id, null, _ -> {})).isEmpty();
    }

    @Test
    void deletionThatLosesARaceKeepsTheRetention() {
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);

        assertThatThrownBy(() -> store.delete(FORK, _ -> store.delete(FORK)))
                .isInstanceOf(RepositoryNotFoundException.class);

        assertThat(listDeletedNames()).containsExactly(FORK);
    }

    @Test
    void gcReadsManyRetainedForksInBoundedPages() throws IOException {
        restartFrontend(Duration.ZERO, Map.of(Threshold.MEMBER_PAGE_SIZE, 32, Threshold.MEMBER_SPAN_CELL_COUNT, 80));
        int forkCount = 200;
        for (int index = 0; index <= forkCount; index++) {
            RepositoryName name = new RepositoryName("agent/task-" + index);
            runtime.advanceClock(Duration.ofMillis(1));
            store.fork(UPSTREAM, name);
            push(name, TOPIC, history.createCommit(Map.of("b", "task " + index), base));
            // The refs of all deleted forks are between those of two live members.
            if (index < forkCount) {
                store.delete(name);
            }
        }
        dropCommit(UPSTREAM, "lost");
        store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        table.maxQueryCellCount.set(0);
        table.queryCount.set(0);

        MaintenanceReport report = store.runMaintenance(
                UPSTREAM, _ -> {}, Set.of(MaintenanceTask.GC), /* endsPoolRetention= */ false, ProgressListener.NONE);

        assertThat(report.removedObjectCount()).isEqualTo(OBJECTS_PER_COMMIT);
        assertThat(table.maxQueryCellCount.get()).isLessThanOrEqualTo(81);
        assertThat(table.queryCount.get()).as("a deleted fork has five ranges").isLessThan(3 * forkCount);
    }

    @Test
    void lossIsFreedAfterAGcFromBeforeItsPushHasExpiredIt() throws IOException {
        StoreServices others = new StoreFixture(directory).createServices();
        StoreServices services =
                StoreServices.create(tables, runtime, others.caches(), others.scratch(), others.hasher());
        PoolId pool = new PoolId(store.open(UPSTREAM).getVersion().poolId());
        GarbageCollector pausedGc = new GarbageCollector(
                services, services.readPoolOrThrow(pool).loader(), new HistoryRetention(services, RETENTION_PERIOD));
        dropCommit(UPSTREAM, "lost");
        runtime.advanceClock(Duration.ofHours(1));
        frontendLeadMillis = -RETENTION_PERIOD.toMillis();

        assertThat(pausedGc.collect(/* isRequested= */ false)).isZero();
        runtime.advanceClock(Duration.ofHours(1));

        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
    }

    @Test
    void deletionThatLosesARaceDoesNotShortenTheListing() {
        table.writeListener = partition -> {
            if (partition.toStringUtf8().startsWith("deleted_repository/")) {
                table.writeListener = _ -> {};
                runtime.advanceClock(Duration.ofHours(2));
                store.delete(FORK);
            }
        };
        assertThatThrownBy(() -> store.delete(FORK)).isInstanceOf(RepositoryNotFoundException.class);

        runtime.advanceClock(RETENTION_PERIOD.minusHours(1));

        assertThat(listDeletedNames()).containsExactly(FORK);
    }

    /** A delayed deletion overwrites the pointer like this if the record had the same version in the earlier pool. */
    @Test
    void pointerToTheMemberOfAnEarlierPoolDoesNotHideTheDeletedRepository() throws IOException {
        ByteString earlierMemberId = ByteString.fromHex(store.open(FORK).getId());
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
        List<ByteString> partitions = new ArrayList<>();
        table.writeListener = partition -> {
            if (partition.toStringUtf8().startsWith("deleted_repository/")) {
                partitions.add(partition);
            }
        };
        store.delete(FORK);
        ByteString partition = partitions.getFirst();
        VersionedCell cell = table.read(partition, List.of(new RangeQuery(KeyRange.ALL, 0, 1)))
                .cells()
                .getFirst()
                .getFirst();
        DeletionPointer.Builder pointer =
                DeletionPointer.parseFrom(cell.value()).toBuilder().setMemberId(earlierMemberId);
        pointer.getDeletionBuilder().setPurgeEpochMillis(runtime.getEpochMillis());
        table.write(
                partition,
                List.of(),
                List.of(new Mutation.Put(cell.key(), pointer.build().toByteString())));
        assertThat(listDeletedNames()).containsExactly(FORK);

        // The sweep runs after the purge time of the pointer.
        runtime.advanceClock(RETENTION_PERIOD.minusHours(1));

        assertThat(listDeletedNames()).containsExactly(FORK);
    }

    @Test
    void restoreFollowsADetach() throws IOException {
        ObjectId lost = dropCommit(FORK, "lost");
        Repository opened = store.open(FORK);
        store.runMaintenance(FORK, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);

        assertThat(tryRestoreRef(opened, lost)).isTrue();
        assertCloneIsExact(FORK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedPushDoesNotShortenTheRetentionOfAnEarlierLoss(boolean isLossFolded) throws IOException {
        ObjectId lost = dropCommit(UPSTREAM, "lost");
        runtime.advanceClock(isLossFolded ? Duration.ofHours(1) : Duration.ZERO);
        // The record of this push gets a time that has expired when it commits.
        frontendLeadMillis = RETENTION_PERIOD.multipliedBy(2).toMillis();
        push(UPSTREAM, MAIN, history.createCommit(Map.of("a", "delayed"), base));
        frontendLeadMillis = 0;
        dropCommit(UPSTREAM, "later");
        runtime.advanceClock(Duration.ofHours(1));

        assertThat(tryRestoreRef(UPSTREAM, lost)).isTrue();
    }

    @Test
    void clusterThatIsNotFinalizedPromisesNothing() throws IOException {
        table.clusterVersion = 3;
        ObjectId lost = dropCommit(UPSTREAM, "lost");
        store.delete(FORK);

        assertThat(tryRestoreRef(UPSTREAM, lost)).isFalse();
        assertThat(listDeletedNames()).isEmpty();
        assertThatThrownBy(() -> setLifetime(UPSTREAM, new Lifetime(YEAR, null)))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("cluster version 4");
        runtime.advanceClock(GRACE_PERIOD.plusMinutes(2));
        assertThat(getObjectCount(UPSTREAM)).isEqualTo(OBJECTS_PER_COMMIT);
    }

    /** The new front end has empty caches, and its clock is {@code lead} ahead of the storage nodes. */
    private void restartFrontend(Duration lead, Map<Threshold, Integer> thresholds) {
        if (store != null) {
            closeStore();
        }
        runtime = new ManualClockRuntime(getStorageTime().plus(lead).toEpochMilli() + 1, thresholds);
        frontendLeadMillis = lead.toMillis();
        store = new TableRepositoryStore(
                tables,
                new StoreOptions(
                        directory, 16 << 20, 1L << 30, true, GRACE_PERIOD, Duration.ofHours(6), RETENTION_PERIOD),
                runtime);
    }

    private Instant getStorageTime() {
        return Instant.ofEpochMilli(table.readTime().earliestMillis());
    }

    private void setLifetime(RepositoryName name, Lifetime lifetime) {
        store.updateSettings(name, settings -> settings.withLifetime(lifetime));
    }

    /** Pushes a new commit to a branch, and deletes that. */
    private ObjectId dropCommit(RepositoryName name, String content) throws IOException {
        ObjectId commit = history.createCommit(Map.of("b", content), base);
        push(name, TOPIC, commit);
        push(name, TOPIC, ObjectId.zeroId());
        return commit;
    }

    private void push(RepositoryName name, String ref, ObjectId tip) throws IOException {
        Repository repository = store.open(name);
        byte[] pack = tip.isZero() ? null : history.createThinPack(List.of(tip), StoreFixture.listTips(repository));
        assertThat(StoreFixture.pushPack(repository, ref, tip, pack)).isEqualTo(StoreFixture.UPDATED);
    }

    private boolean tryRestoreRef(RepositoryName name, ObjectId id) throws IOException {
        return tryRestoreRef(store.open(name), id);
    }

    private static boolean tryRestoreRef(Repository repository, ObjectId id) throws IOException {
        RefCommand command =
                new RefCommand(TOPIC, repository.findRef(TOPIC).map(Ref::id).orElse(ObjectId.zeroId()), id);
        PushRequest request = new PushRequest(
                List.of(command), true, true, PushPolicy.ALLOW_ALL, "test", Set.of(TOPIC), /* isImport= */ false);
        return repository.restoreRefs(repository, request, Set.of(id)).equals(List.of(StoreFixture.UPDATED));
    }

    private Repository restoreRepository(String id) {
        return store.getDeleted().restore(id, null, _ -> {}).orElseThrow();
    }

    private List<RepositoryName> listDeletedNames() {
        return store.getDeleted().list("", "", 100).stream()
                .map(entry -> entry.repository().getSettings().name())
                .toList();
    }

    private void assertCloneIsExact(RepositoryName name) throws IOException {
        Repository repository = store.open(name);
        List<ObjectId> tips = StoreFixture.listTips(repository);
        assertThat(history.indexPack(StoreFixture.fetchPack(repository, tips, List.of()), List.of()))
                .containsExactlyInAnyOrderElementsOf(history.listReachable(tips));
    }

    private long getObjectCount(RepositoryName name) {
        return store.open(name).getPoolStatistics().objectCount();
    }

    private int countQueueCells() {
        return table.read(Outbox.getPartition(0), List.of(RangeQuery.ofRange(KeyRange.ofPrefix(QueueCells.PREFIX))))
                .cells()
                .getFirst()
                .size();
    }
}
