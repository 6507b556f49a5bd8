package dev.packtable.store.maintenance;

import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.SweepSlice;
import dev.packtable.table.CellKey;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Decides when maintenance runs, and runs it. Thread-safe. Pushes and deletes trigger it, and the sweep catches up. */
public final class Maintenance {

    private static final int MEAN_PUSHES_PER_LOG_PAGE = 16;

    private static final int MAX_SEGMENT_COUNT = 8192;
    private static final String COMPACTION_TASK_KIND = "compact";
    private static final Duration LOG_ARCHIVE_DELAY = Duration.ofSeconds(5);

    /** Limits how often a front end asks for a lease that another one holds. */
    private static final Duration COMPACTION_DELAY = Duration.ofMillis(250);

    private final StoreServices services;
    private final StoreRuntime runtime;
    private final StoreOptions options;
    private final Consumer<PoolId> interruptedWorkResolver;

    private final BackgroundTasks tasks;
    private final OverlayMerger overlayMerger;
    private final Compactor compactor;
    private final HistoryRetention retention;
    private final MajorLeaseQueue leaseQueue;
    private final Set<PoolId> collectingPools = ConcurrentHashMap.newKeySet();
    private final Set<PoolId> compactingPools = ConcurrentHashMap.newKeySet();

    /** For the work of other packages, the sweep passes pools to {@code interruptedWorkResolver} and slices to {@code expirers}. */
    public Maintenance(
            Tables tables,
            StoreServices services,
            StoreRuntime runtime,
            StoreOptions options,
            MemoryBudget memory,
            Consumer<PoolId> interruptedWorkResolver,
            List<Consumer<SweepSlice>> expirers,
            TimerQueue.Handler timerHandler) {
        this.runtime = runtime;
        this.options = options;
        this.services = services;
        this.interruptedWorkResolver = interruptedWorkResolver;
        tasks = new BackgroundTasks(runtime);
        retention = new HistoryRetention(services, options.retentionPeriod());
        leaseQueue = new MajorLeaseQueue(services.metadata(), runtime);
        overlayMerger = new OverlayMerger(services, tasks, options.isMaintenanceAutomatic());
        runtime.getMetrics().counter(ConsistencyCheck.FAILURE_METRIC);
        compactor = new Compactor(
                services,
                memory,
                new DeletionQueue(
                        services.metadata(), tables.chunks(), options.gracePeriod(), tasks, runtime.getHeapBytes()));
        if (options.isMaintenanceAutomatic()) {
            SweepScheduler sweeps = new SweepScheduler(
                    tables, services, options, tasks, rows -> createScan(tables.chunks(), rows), expirers);
            tasks.scheduleRecurring("sweep", sweeps.getCheckInterval(), sweeps::sweepDueSlices);
            GcQueue queue = new GcQueue(
                    tables.metadata(),
                    runtime,
                    tasks,
                    options.gracePeriod(),
                    this::tryCollectIfDue,
                    new TimerQueue(tables.metadata(), runtime, tasks, timerHandler));
            tasks.scheduleRecurring("poll the GC queue", queue.getPollInterval(), queue::pollTablets);
        }
    }

    /** Delays or refuses a push into a pool whose compaction is far behind. */
    public void throttlePush(ObjectLoader loader) {
        int segmentCount = loader.getManifest().getSegments().size();
        if (runtime.exceeds(Threshold.UNTHROTTLED_SEGMENT_COUNT, segmentCount)) {
            scheduleCompaction(loader);
            if (segmentCount > MAX_SEGMENT_COUNT) {
                throw new UnavailableException(
                        "the pool has over " + MAX_SEGMENT_COUNT + " segments that wait for compaction");
            }
            Tasks.sleep(
                    runtime,
                    Duration.ofMillis((segmentCount - runtime.getThreshold(Threshold.UNTHROTTLED_SEGMENT_COUNT)) / 4));
        }
    }

    /** {@code state} is the one that the push was applied to. */
    public void onPush(RepositoryState state, boolean hasDroppedHistory) {
        scheduleCompaction(state.getLoader());
        MemberId id = state.getId();
        overlayMerger.onPush(state, hasDroppedHistory);
        if (options.isMaintenanceAutomatic()
                && runtime.getRandom().nextInt(MEAN_PUSHES_PER_LOG_PAGE) == 0
                && !overlayMerger.isInSeries(state)) {
            overlayMerger.scheduleArchive(id, LOG_ARCHIVE_DELAY);
        }
        if (hasDroppedHistory) {
            scheduleGarbageCollection(id.pool());
        }
    }

    /** Lets forks share the refs of {@code parent} instead of copying them. Returns whether {@code parent} may be out of date now. */
    public boolean prepareFork(RepositoryState parent) {
        return overlayMerger.mergeBeforeFork(parent);
    }

    /** Schedules one GC for all the deletions of a grace period. From cluster version 4, their writes fill the {@link GcQueue}. */
    public void scheduleGarbageCollection(PoolId pool) {
        if (!services.metadata().isEnabled(ClusterVersion.V4)) {
            scheduleAutomatic("gc", pool, options.gracePeriod(), () -> collectIfDue(pool));
        }
    }

    /** Runs the GC and compaction among {@code requested}, after any running maintenance of the pool, and {@code afterCompaction} under their lease. */
    public MaintenanceReport runTasks(
            PoolId pool, Set<MaintenanceTask> requested, ProgressListener progress, Runnable afterCompaction) {
        PoolMaintenance maintenance = createPoolMaintenance(pool);
        boolean shouldCollect = requested.contains(MaintenanceTask.GC);
        boolean shouldCompact = requested.contains(MaintenanceTask.COMPACT);

        long removedCount = maintenance.runOnRequest(shouldCollect, shouldCompact, progress, afterCompaction);
        return new MaintenanceReport(removedCount, 0, 0, 0, List.of(), List.of(), List.of(), List.of());
    }

    /** Deletes {@code keys} after the grace period. {@code snapshot} was read before the write that dropped them. */
    public void scheduleDeletion(PoolSnapshot snapshot, List<CellKey> keys) {
        compactor.deletions().add(snapshot, keys);
    }

    /** Runs {@code task} under the lease for major work on {@code pool}. */
    public void runWithLease(PoolId pool, Runnable task) {
        try (var _ = leaseQueue.acquire(pool)) {
            task.run();
        }
    }

    /**
     * Soon passes the result of {@code dueStateReader}, if there is one, to {@code task} under the major lease of the pool. Does nothing
     * if that lease is taken. Returns false if maintenance is not automatic.
     */
    public boolean tryScheduleMajor(
            String kind,
            MemberId id,
            Supplier<Optional<RepositoryState>> dueStateReader,
            Consumer<RepositoryState> task) {
        scheduleAutomatic(
                kind,
                id,
                COMPACTION_DELAY,
                () -> dueStateReader
                        .get()
                        .flatMap(_ -> Lease.tryAcquire(services.metadata(), runtime, id.pool(), Lease.Kind.MAJOR))
                        .ifPresent(lease -> {
                            try (lease) {
                                dueStateReader.get().ifPresent(task);
                            }
                        }));
        return options.isMaintenanceAutomatic();
    }

    /** Returns whether a live process is doing major work on {@code pool}. */
    public boolean isLeased(PoolId pool) {
        PoolCells read = services.metadata().read(pool, RangeQuery.ofKey(Lease.Kind.MAJOR.getKey()));
        return Lease.findActive(runtime, read.listAll()).isPresent();
    }

    public PoolMaintenance createPoolMaintenance(PoolId pool) {
        return new PoolMaintenance(services, runtime, pool, compactor, retention, leaseQueue);
    }

    public HistoryRetention getRetention() {
        return retention;
    }

    private void scheduleCompaction(ObjectLoader loader) {
        PoolId id = loader.getPoolId();
        // The policy takes time linear in the segment count, so it is evaluated last.
        if (!compactingPools.contains(id)
                && !tasks.isPending(COMPACTION_TASK_KIND, id)
                && createPoolMaintenance(id).isCompactionDue(loader)) {
            scheduleAutomatic(COMPACTION_TASK_KIND, id, COMPACTION_DELAY, () -> compactIfDue(id));
        }
    }

    /** With skewed clocks the lease excludes nobody, and further GCs of one process would preempt each other without end. */
    private boolean tryCollectIfDue(PoolId pool) {
        if (!collectingPools.add(pool)) {
            return false;
        }
        try {
            return createPoolMaintenance(pool).collectIfDue();
        } finally {
            collectingPools.remove(pool);
        }
    }

    private void collectIfDue(PoolId pool) {
        try {
            if (!tryCollectIfDue(pool)) {
                scheduleGarbageCollection(pool);
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            scheduleGarbageCollection(pool);
            throw e;
        }
    }

    private void compactIfDue(PoolId pool) {
        if (compactingPools.add(pool)) {
            try {
                createPoolMaintenance(pool).compactWhileDue(() -> compactingPools.remove(pool));
            } finally {
                compactingPools.remove(pool);
            }
        }
    }

    private void scheduleAutomatic(String kind, Object subject, Duration delay, Runnable task) {
        if (options.isMaintenanceAutomatic()) {
            tasks.schedule(kind, subject, delay, task);
        }
    }

    private ChunkScan createScan(ContentTable chunks, KeyRange rows) {
        return new ChunkScan(
                chunks,
                services,
                rows,
                loader -> createPoolMaintenance(loader.getPoolId()).isCompactionDue(loader),
                pool -> tasks.runNow("catch up", pool, () -> catchUp(pool)));
    }

    /** Does the work that a crashed front end had scheduled, or that has failed. */
    private void catchUp(PoolId pool) {
        interruptedWorkResolver.accept(pool);
        collectIfDue(pool);
        if (services.readPool(pool).isPresent()) {
            compactIfDue(pool);
        }
    }
}
