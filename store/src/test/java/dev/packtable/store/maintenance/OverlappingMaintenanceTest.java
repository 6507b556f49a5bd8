package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.MAIN;
import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.CellKey;
import dev.packtable.table.Condition;
import dev.packtable.table.ContentTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlappingMaintenanceTest {
    @TempDir
    private Path directory;

    private StoreFixture fixture;
    private StoreServices services;
    private PoolId poolId;
    private Set<CellKey> compactedKeys;
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private Map<Threshold, Integer> thresholds = Map.of();

    /** The pool gets unreferenced chunks for the sweep, and three unreachable objects for GC. */
    @BeforeEach
    void createPoolWithGarbage() throws IOException {
        fixture = new StoreFixture(directory);
        services = fixture.createServices();
        poolId = fixture.getMemberId(UPSTREAM).pool();
        fixture.push(UPSTREAM, MAIN, fixture.history.createCommit(Map.of("a", "a")));
        fixture.push(UPSTREAM, "refs/heads/topic", fixture.history.createCommit(Map.of("b", "b")));
        fixture.push(UPSTREAM, "refs/heads/topic", ObjectId.zeroId());
        compactedKeys = Set.copyOf(fixture.chunks.getValues().keySet());
        fixture.runMaintenance(UPSTREAM, MaintenanceTask.COMPACT);
    }

    @Test
    void automaticGcRunsAfterTheHolderOfItsLease() {
        scheduleGcAtClusterVersion3(fixture.tables);

        try (var _ = acquireMajorLease()) {
            deferredTasks.remove().run();
        }

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(6);
        assertThat(deferredTasks).hasSize(1);
        deferredTasks.remove().run();
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @Test
    void majorCompactionWaitsForNoThreadWithItsLease() throws IOException {
        thresholds = Map.of(
                Threshold.UNTHROTTLED_SEGMENT_COUNT,
                8,
                Threshold.COMPACTION_INPUT_COUNT,
                2,
                Threshold.MINOR_COMPACTION_BYTES,
                0);
        for (int index = 0; index < 8; index++) {
            fixture.push(UPSTREAM, "refs/heads/" + index, fixture.history.createCommit(Map.of("c", "c" + index)));
        }
        Maintenance maintenance = createMaintenance(fixture.tables);
        deferredTasks.clear(); // the recurring tasks
        maintenance.throttlePush(services.readPoolOrThrow(poolId).loader());

        deferredTasks.remove().run();

        assertThat(maintenance.isLeased(poolId)).isFalse();
        assertThat(services.readPoolOrThrow(poolId).loader().getManifest().getSegments())
                .hasSizeLessThan(8);
    }

    @Test
    void automaticGcIsRepeatedAfterAFailure() {
        scheduleGcAtClusterVersion3(createFailingTables("writeToReservedSpace"));
        deferredTasks.remove().run();
        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(6);

        assertThat(deferredTasks).hasSize(1);
        deferredTasks.remove().run();

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"scanKeys", "delete"})
    void sweepIsRepeatedWithinItsIntervalAfterAFailure(String failingMethodName) {
        sweepTwice();
        createMaintenance(createFailingTables(failingMethodName));

        for (int taskCount = 0; taskCount < 20; taskCount++) {
            deferredTasks.remove().run();
        }

        assertThat(fixture.chunks.getValues().keySet()).doesNotContainAnyElementsOf(compactedKeys);
    }

    @Test
    void automaticGcResumesAnInterruptedRewrite() {
        try (RepositoryStore store = fixture.createHookedStore(() -> {
            if (!services.readPoolOrThrow(poolId).loader().getDead().isEmpty()
                    && StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getClassName().equals(Compactor.class.getName())))) {
                throw new UnavailableException("no quorum");
            }
        })) {
            assertThatThrownBy(() -> store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.GC), ProgressListener.NONE))
                    .hasMessage("no quorum");
        }

        TestMaintenance.create(fixture).collectIfDue();

        assertThat(fixture.getObjectCount(UPSTREAM)).isEqualTo(3);
    }

    @Test
    void refusedLeaseWriteIsNotTakenForAnotherHolder() {
        AtomicInteger writeCount = new AtomicInteger();
        PoolMetadata metadata = new PoolMetadata(new InMemoryMetadataTable() {
            @Override
            public synchronized WriteResult write(
                    ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
                assertThat(writeCount.incrementAndGet()).isOne();
                throw new UnavailableException("the disk is full");
            }
        });

        assertThatThrownBy(() -> Lease.acquire(metadata, services.runtime(), poolId, Lease.Kind.MAJOR))
                .isInstanceOf(UnavailableException.class);
    }

    @Test
    void sweepContinuesPastAnUnavailablePool() {
        Tables tables = new Tables(fixture.chunks, fixture.objectIndex, new InMemoryMetadataTable() {
            @Override
            public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
                throw new UnavailableException("no quorum");
            }
        });
        StoreServices unavailablePools = StoreServices.create(
                tables, services.runtime(), services.caches(), services.scratch(), services.hasher());

        assertThat(TestMaintenance.findGarbage(tables, unavailablePools).estimateHeapBytes())
                .isZero();
        assertThat(fixture.metrics.counter("packtable.maintenance.failures").count())
                .isOne();
    }

    @Test
    void sweepsDoNotFenceACompactionThatHoldsItsLease() {
        try (var _ = acquireMajorLease()) {
            ObjectLoader loader = services.readPoolOrThrow(poolId).loader();
            sweepTwice();

            assertThat(TestMaintenance.create(fixture)
                            .compactor()
                            .compact(loader, loader.getManifest().getSegments(), ProgressListener.NONE))
                    .isTrue();
        }
    }

    @Test
    void requestedGcSucceedsBesideSweepsAtAnyTableCall() throws IOException {
        AtomicInteger callCount = new AtomicInteger(1);
        for (int callIndex = 0; callIndex < callCount.getAndSet(0); callIndex++) {
            createPoolWithGarbage();
            int sweepCallIndex = callIndex;
            try (RepositoryStore store = fixture.createHookedStore(() -> {
                if (callCount.getAndIncrement() == sweepCallIndex) {
                    sweepTwice();
                }
            })) {
                assertThat(store.runMaintenance(UPSTREAM, Set.of(MaintenanceTask.GC), ProgressListener.NONE)
                                .removedObjectCount())
                        .isEqualTo(3);
            }
            fixture.assertCloneIsExact(UPSTREAM);
        }
    }

    /** Later cluster versions use the {@link GcQueue}. */
    private void scheduleGcAtClusterVersion3(Tables tables) {
        fixture.disableRetention(UPSTREAM);
        Maintenance maintenance = createMaintenance(new Tables(
                tables.chunks(), tables.objectIndex(), StoreFixture.withClusterVersion(tables.metadata(), 3)));
        deferredTasks.clear(); // the recurring tasks
        maintenance.scheduleGarbageCollection(poolId);
    }

    /** Returns automatic maintenance that adds its tasks to {@link #deferredTasks}. */
    private Maintenance createMaintenance(Tables tables) {
        StoreRuntime runtime = new InlineRuntime() {
            @Override
            public long getEpochMillis() {
                return services.runtime().getEpochMillis();
            }

            @Override
            public int getThreshold(Threshold threshold) {
                return thresholds.getOrDefault(threshold, threshold.getDefaultValue());
            }

            // The only such task is the renewal of a lease.
            @Override
            public void startIoTask(Runnable task) {}

            @Override
            public void schedule(Duration delay, Runnable task) {
                deferredTasks.add(task);
            }
        };
        return new Maintenance(
                tables,
                StoreServices.create(
                        tables, services.runtime(), services.caches(), services.scratch(), services.hasher()),
                runtime,
                StoreFixture.createOptions(directory, true),
                new MemoryBudget(runtime.getMemory()),
                _ -> {},
                List.of(),
                (_, _) -> true);
    }

    /** Returns tables in which the first call of {@code methodName} on the chunk table fails. */
    private Tables createFailingTables(String methodName) {
        AtomicInteger callCount = new AtomicInteger();
        ContentTable chunks = (ContentTable) Proxy.newProxyInstance(
                ContentTable.class.getClassLoader(), new Class<?>[] {ContentTable.class}, (_, method, arguments) -> {
                    if (method.getName().equals(methodName) && callCount.getAndIncrement() == 0) {
                        throw new UnavailableException("no quorum");
                    }
                    return method.invoke(fixture.chunks, arguments);
                });
        return new Tables(chunks, fixture.objectIndex, fixture.tables.metadata());
    }

    private Lease acquireMajorLease() {
        return Lease.acquire(services.metadata(), services.runtime(), poolId, Lease.Kind.MAJOR);
    }

    /** The second pass raises the write floor. Their deletions would follow after the grace period. */
    private void sweepTwice() {
        for (int pass = 0; pass < 2; pass++) {
            TestMaintenance.findGarbage(fixture.tables, services);
        }
    }
}
