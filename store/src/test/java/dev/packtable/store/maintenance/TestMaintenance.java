package dev.packtable.store.maintenance;

import static dev.packtable.store.StoreFixture.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.KeyRange;
import java.time.Duration;
import java.util.List;

/** Runs the automatic compactions of a fixture's pool on the calling thread. */
public final class TestMaintenance {
    private TestMaintenance() {}

    static PoolMaintenance create(StoreFixture fixture) {
        return create(fixture, fixture.getMemberId(UPSTREAM).pool());
    }

    private static PoolMaintenance create(StoreFixture fixture, PoolId pool) {
        StoreServices services = fixture.createServices();
        StoreRuntime runtime = services.runtime();
        var deletions = new DeletionQueue(
                services.metadata(),
                fixture.chunks,
                Duration.ofHours(1),
                new BackgroundTasks(runtime),
                /* heapBytes= */ 0);
        return new PoolMaintenance(
                services,
                runtime,
                pool,
                new Compactor(services, new MemoryBudget(runtime.getMemory()), deletions),
                createRetention(services),
                new MajorLeaseQueue(services.metadata(), runtime));
    }

    public static void compactWhileDue(StoreFixture fixture) {
        create(fixture).compactWhileDue(() -> {});
    }

    public static void collectIfDue(StoreFixture fixture, PoolId pool) {
        create(fixture, pool).collectIfDue();
    }

    /** Runs GC, but leaves the dead objects stored. Returns their count. */
    public static int declareGarbageDead(StoreFixture fixture) {
        PoolId pool = fixture.getMemberId(UPSTREAM).pool();
        return new GarbageCollector(
                        fixture.createServices(),
                        fixture.createServices().readPoolOrThrow(pool).loader(),
                        createRetention(fixture.createServices()))
                .collect(/* isRequested= */ false);
    }

    /** The second pass deletes what was garbage before the first. */
    public static void sweepTwice(StoreFixture fixture) {
        for (int pass = 0; pass < 2; pass++) {
            findGarbage(fixture.tables, fixture.createServices()).deleteGarbage();
        }
    }

    /** Makes one pass over all chunks, which raises each write floor however recent the previous pass was. */
    static Sweeper findGarbage(Tables tables, StoreServices services) {
        Sweeper sweeper = new Sweeper(tables, services, Duration.ZERO);
        ChunkScan scan = new ChunkScan(tables.chunks(), services, KeyRange.ALL, _ -> false, _ -> {});
        sweeper.findGarbage(scan.readCandidates());
        assertThat(scan.isFinished()).isTrue();
        return sweeper;
    }

    /** Runs {@code removal}, which takes the last member out of the pool, and then deletes the pool. */
    public static void deletePoolAfter(StoreFixture fixture, Runnable removal) {
        PoolMaintenance maintenance = create(fixture);
        removal.run();
        maintenance.collectIfDue();
        assertThat(maintenance.services().readPool(maintenance.poolId())).isEmpty();
    }

    /** Merges the segment at {@code firstSegmentIndex} and all newer ones. */
    public static void compactFrom(StoreFixture fixture, int firstSegmentIndex) {
        PoolMaintenance maintenance = create(fixture);
        ObjectLoader loader =
                maintenance.services().readPoolOrThrow(maintenance.poolId()).loader();
        List<SegmentEntry> segments = loader.getManifest().getSegments();
        assertThat(maintenance
                        .compactor()
                        .compact(loader, segments.subList(firstSegmentIndex, segments.size()), ProgressListener.NONE))
                .isTrue();
    }

    /** Retains nothing, as with {@code retention_period: 0s}. */
    static HistoryRetention createRetention(StoreServices services) {
        return new HistoryRetention(services, Duration.ZERO);
    }
}
