package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.store.EventPage;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.TestHistory;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.CellKey;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What front ends do by themselves as time passes, and what that costs. */
class AutomaticMaintenanceTest {
    private static final Duration GRACE_PERIOD = Duration.ofMinutes(15);
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(6);
    private static final String TOPIC = "refs/heads/topic";

    /** Counts its calls, and knows its partitions. */
    private final class ObservedTable extends InMemoryMetadataTable {
        final Set<ByteString> partitions = new HashSet<>();
        int poolReadCount;
        int readCount;
        int writeCount;
        Predicate<List<Mutation>> isRefused = _ -> false;

        @Override
        public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
            readCount++;
            poolReadCount += partition.size() == Long.BYTES ? 1 : 0;
            return super.read(partition, queries);
        }

        @Override
        public synchronized WriteResult write(
                ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
            if (isRefused.test(mutations)) {
                throw new UnavailableException("no quorum");
            }
            writeCount++;
            partitions.add(partition);
            return super.write(partition, conditions, mutations);
        }

        @Override
        public StorageTime readTime() {
            return StorageTime.ofExact(runtime.getEpochMillis());
        }

        void resetCounts() {
            poolReadCount = readCount = writeCount = 0;
        }
    }

    @TempDir
    private Path directory;

    private final ObservedTable table = new ObservedTable();
    private final InMemoryContentTable chunks = new InMemoryContentTable();
    private final Tables tables = new Tables(chunks, new InMemoryContentTable(), table);
    private final TestHistory history = new TestHistory();
    private final List<RepositoryStore> stores = new ArrayList<>();
    private ManualClockRuntime runtime;
    private RepositoryStore store;
    private ObjectId base;
    private Duration retentionPeriod = Duration.ZERO;

    @BeforeEach
    void createUpstream() throws IOException {
        startFrontend(Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), Map.of());
        base = history.createCommit(Map.of("a", "a"));
        createRepository(UPSTREAM);
    }

    @AfterEach
    void closeStores() {
        stores.forEach(RepositoryStore::close);
    }

    @Test
    void anotherFrontendRunsTheGcOfOneThatCrashed() throws IOException {
        dropTopic("b");
        startFrontend(runtime.getEpochMillis() + 1, Map.of());

        runtime.advanceClock(GRACE_PERIOD);
        assertThat(getObjectCount()).isEqualTo(6);
        runtime.advanceClock(Duration.ofMinutes(2));

        assertThat(getObjectCount()).isEqualTo(3);
        assertThat(countQueueCells()).isZero();
    }

    @Test
    void largeOverlayIsMergedOnlyAfterAnotherProcessesLeaseHasExpired() throws IOException {
        startFrontend(
                runtime.getEpochMillis(),
                Map.of(Threshold.OVERLAY_REF_COUNT, 2, Threshold.UNLEASED_MERGE_REF_COUNT, 2));
        ByteString pool = table.partitions.stream()
                .filter(partition -> partition.size() == Long.BYTES)
                .findFirst()
                .orElseThrow();
        LeaseRecord lease = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(runtime.getEpochMillis() + 10_000)
                .build();
        table.write(
                pool, List.of(), List.of(new Mutation.Put(Lease.Kind.OVERLAY_MERGE.getKey(), lease.toByteString())));
        List<RangeQuery> overlay = List.of(PoolCell.REF.createQuery());
        for (int i = 0; i < 3; i++) {
            push(UPSTREAM, TOPIC + i, base);
        }

        runtime.advanceClock(Duration.ofSeconds(9));
        assertThat(table.read(pool, overlay).cells().getFirst()).hasSize(4);
        runtime.advanceClock(Duration.ofSeconds(3));

        assertThat(table.read(pool, overlay).cells().getFirst()).isEmpty();
    }

    @Test
    void deletionsOfOneGracePeriodShareOneEntry() throws IOException {
        for (int minute = 0; minute < 10; minute++) {
            dropTopic("b" + minute);
            runtime.advanceClock(Duration.ofMinutes(1));
            assertThat(countQueueCells()).as("an entry and its marker").isEqualTo(2);
        }
    }

    @Test
    void gcStaysQueuedWhileAnotherTaskHasTheLease() throws IOException {
        dropTopic("b");
        PoolId pool = new PoolId(store.open(UPSTREAM).getVersion().poolId());
        runtime.advanceClock(GRACE_PERIOD.plusSeconds(25));
        try (var _ = Lease.acquire(new PoolMetadata(table), runtime, pool, Lease.Kind.MAJOR)) {
            runtime.advanceClock(Duration.ofSeconds(10));
        }
        assertThat(getObjectCount()).isEqualTo(6);

        runtime.advanceClock(GRACE_PERIOD.plusMinutes(2));

        assertThat(getObjectCount()).isEqualTo(3);
        assertThat(getCount("packtable.maintenance.sweeps")).isZero();
    }

    @Test
    void claimOfAFrontendThatFailsExpires() throws IOException {
        dropTopic("b");
        runtime.advanceClock(GRACE_PERIOD);
        int claimWriteCount = table.writeCount + 1;
        table.isRefused = _ -> table.writeCount >= claimWriteCount;
        runtime.advanceClock(Duration.ofMinutes(2));
        assertThat(countQueueCells()).as("the claimed entry").isOne();
        table.isRefused = _ -> false;

        runtime.advanceClock(GRACE_PERIOD);

        assertThat(getObjectCount()).isEqualTo(3);
        assertThat(getCount("packtable.maintenance.sweeps")).isZero();
    }

    @Test
    void entryFromAWrongClockDoesNotDelayGc() throws IOException {
        long nowMillis = runtime.getEpochMillis();
        startFrontend(nowMillis + Duration.ofDays(365).toMillis(), Map.of());
        dropTopic("b");
        runtime.advanceClock(Duration.ofMinutes(1));
        startFrontend(nowMillis + 1, Map.of());

        runtime.advanceClock(Duration.ofMinutes(1));

        assertThat(getObjectCount()).isEqualTo(3);
    }

    @Test
    void idleFrontendReadsEachTabletTwiceAMinute() {
        table.resetCounts();
        runtime.advanceClock(Duration.ofMinutes(30));
        assertThat(table.readCount)
                .as("59 polls, and the signals of the first changes")
                .isBetween(59, 61);
        assertThat(table.writeCount).isZero();
    }

    @Test
    void sweepReadsAnIdlePoolOnce() throws IOException {
        for (int index = 1; index < 100; index++) {
            createRepository(new RepositoryName("idle/r" + index));
        }
        // No task of those pushes runs, so each pool has one chunk.
        startFrontend(runtime.getEpochMillis() + 1, Map.of());
        table.resetCounts();

        runtime.advanceClock(SWEEP_INTERVAL.dividedBy(2));

        assertThat(getCount("packtable.maintenance.sweeps")).isOne();
        assertThat(table.poolReadCount).isEqualTo(100);
    }

    @Test
    void slicesOfOnePassRaiseTheWriteFloorOnce() throws IOException {
        for (int index = 0; index < 20; index++) {
            push(UPSTREAM, "refs/heads/b" + index, history.createCommit(Map.of("b", "b" + index), base));
        }
        Set<CellKey> compactedKeys = Set.copyOf(chunks.getValues().keySet());
        try (var compactor =
                new TableRepositoryStore(tables, createOptions(false), new ManualClockRuntime(1, Map.of()))) {
            compactor.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        }

        runtime.advanceClock(SWEEP_INTERVAL);
        assertThat(chunks.getValues().keySet()).containsAll(compactedKeys);
        runtime.advanceClock(SWEEP_INTERVAL);

        assertThat(chunks.getValues().keySet()).doesNotContainAnyElementsOf(compactedKeys);
    }

    @ParameterizedTest
    @CsvSource({"false, PT0S", "true, PT0S", "false, PT12H", "true, PT12H"})
    void deletedRepositoriesLeaveNoCells(boolean hasFeedReader, Duration period) throws IOException {
        retentionPeriod = period;
        int retentionSeconds = (int) Duration.ofDays(1).toSeconds();
        startFrontend(
                runtime.getEpochMillis() + 1,
                Map.of(
                        Threshold.NAME_HISTORY_SECONDS,
                        retentionSeconds,
                        Threshold.EVENT_PROGRESS_SECONDS,
                        retentionSeconds,
                        Threshold.MEMBER_PAGE_SIZE,
                        7));
        runCycles(0, 200, hasFeedReader);
        Map<String, Long> expectedCounts = countCells();
        int chunkCount = chunks.getValues().size();

        runCycles(200, 600, hasFeedReader);

        assertThat(countCells()).isEqualTo(expectedCounts);
        assertThat(expectedCounts.values().stream().mapToLong(Long::longValue).sum())
                .isLessThan(100);
        assertThat(chunks.getValues()).hasSizeLessThanOrEqualTo(chunkCount);
        assertThat(getCount("packtable.maintenance.failures")).isZero();
    }

    /** Most cycles fork. Some create a pool, restore an ID or detach. Then everything expires. */
    private void runCycles(int start, int end, boolean hasFeedReader) throws IOException {
        for (int index = start; index < end; index++) {
            RepositoryName name = new RepositoryName("agent/task-" + index);
            if (index % 10 == 0) {
                store.create(
                        createSettings(name),
                        ObjectFormat.SHA_1,
                        index % 20 == 0 ? "%032x".formatted(index + 1) : null);
            } else {
                store.fork(UPSTREAM, name);
            }
            if (index % 30 != 0) {
                push(name, TOPIC, history.createCommit(Map.of("task", "task " + index), base));
            }
            if (index % 7 == 1 && index % 30 != 0) {
                StoreFixture.pushPack(store.open(name), TOPIC, ObjectId.zeroId(), null);
            }
            if (index % 25 == 1) {
                store.runMaintenance(name, Set.of(MaintenanceTask.DETACH), ProgressListener.NONE);
            }
            store.delete(name);
            if (hasFeedReader) {
                store.readEvents(EventPage.END_CURSOR, 1);
            }
        }
        runtime.advanceClock(retentionPeriod);
        runtime.advanceClock(Duration.ofHours(1));
        store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.COMPACT), ProgressListener.NONE);
        runtime.advanceClock(Duration.ofDays(2));
    }

    /** Omits the two kinds of cells whose total size has a fixed limit: retained events, and the filters of expired names. */
    private Map<String, Long> countCells() {
        Map<String, Long> countByKind = new TreeMap<>();
        for (ByteString partition : table.partitions) {
            String kind = partition.size() == Long.BYTES
                    ? "pool"
                    : partition.toStringUtf8().split("/", 2)[0];
            for (VersionedCell cell : table.read(partition, List.of(RangeQuery.ofRange(KeyRange.ALL)))
                    .cells()
                    .getFirst()) {
                String key = cell.key().toStringUtf8();
                if (!(kind.equals("event_feed") && key.startsWith("e")) && !key.startsWith(" expired ")) {
                    countByKind.merge(kind, 1L, Long::sum);
                }
            }
        }
        return countByKind;
    }

    /** The previous front end runs no more tasks, as if it had crashed. */
    private void startFrontend(long nowMillis, Map<Threshold, Integer> thresholds) {
        stores.forEach(RepositoryStore::close);
        runtime = new ManualClockRuntime(nowMillis, thresholds);
        store = new TableRepositoryStore(tables, createOptions(true), runtime);
        stores.add(store);
    }

    private StoreOptions createOptions(boolean isMaintenanceAutomatic) {
        return new StoreOptions(
                directory, 16 << 20, 1L << 30, isMaintenanceAutomatic, GRACE_PERIOD, SWEEP_INTERVAL, retentionPeriod);
    }

    private static RepositorySettings createSettings(RepositoryName name) {
        return new RepositorySettings(name, "main", false, true, List.of(), List.of());
    }

    private void createRepository(RepositoryName name) throws IOException {
        store.create(createSettings(name));
        push(name, MAIN, base);
    }

    private void dropTopic(String content) throws IOException {
        push(UPSTREAM, TOPIC, history.createCommit(Map.of("b", content), base));
        assertThat(StoreFixture.pushPack(store.open(UPSTREAM), TOPIC, ObjectId.zeroId(), null))
                .isEqualTo(StoreFixture.UPDATED);
    }

    private void push(RepositoryName name, String ref, ObjectId tip) throws IOException {
        Repository repository = store.open(name);
        byte[] pack = history.createThinPack(List.of(tip), StoreFixture.listTips(repository));
        assertThat(StoreFixture.pushPack(repository, ref, tip, pack)).isEqualTo(StoreFixture.UPDATED);
    }

    private long getObjectCount() {
        return store.open(UPSTREAM).getPoolStatistics().objectCount();
    }

    private int countQueueCells() {
        return table.read(Outbox.getPartition(0), List.of(RangeQuery.ofRange(KeyRange.ofPrefix(QueueCells.PREFIX))))
                .cells()
                .getFirst()
                .size();
    }

    private double getCount(String counterName) {
        return runtime.getMetrics().counter(counterName).count();
    }
}
