package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.LargeLayerMerge;
import dev.packtable.store.refs.MergeMark;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the ref overlays of repositories into their snapshots. Thread-safe.
 *
 * <p>When merges follow each other closely, they {@linkplain MergeMark overlap}. The process that published the last one runs the
 * next, and ends the series with a merge that empties the overlay. The other processes leave that repository alone.
 */
final class OverlayMerger {
    private static final Logger LOG = LoggerFactory.getLogger(OverlayMerger.class);
    private static final String MERGE_TASK_KIND = "merge ref overlay";

    /** With reference counts, dropped history needs a merge only before GC. */
    private static final Duration DROPPED_HISTORY_DELAY = Duration.ofSeconds(1);

    /** A series ends if the overlay has not filled within this time. */
    private static final Duration SERIES_IDLE_TIMEOUT = Duration.ofSeconds(3);

    /** After this time without a merge, the process that ran the series has probably failed. */
    private static final Duration SERIES_TAKEOVER_TIMEOUT = Duration.ofSeconds(15);

    /**
     * Thousands of writers make each push slow, but a merge does not shrink an overlay that has mostly their refs. So merges of an overlay
     * within these sizes are further apart.
     */
    private static final int MIN_HOT_OVERLAY_SIZE = 1024;

    private static final int MAX_HOT_OVERLAY_SIZE = 16_384;
    private static final Duration HOT_MERGE_INTERVAL = Duration.ofSeconds(5);

    private final StoreServices services;
    private final StoreRuntime runtime;
    private final BackgroundTasks tasks;
    private final boolean isAutomatic;
    private final Set<MemberId> mergingMembers = ConcurrentHashMap.newKeySet();
    private final Set<MemberId> archivingMembers = ConcurrentHashMap.newKeySet();
    private final Set<MemberId> layerMergingMembers = ConcurrentHashMap.newKeySet();

    OverlayMerger(StoreServices services, BackgroundTasks tasks, boolean isAutomatic) {
        this.isAutomatic = isAutomatic;
        this.services = services;
        this.tasks = tasks;
        runtime = services.runtime();
    }

    /** {@code state} is the one that the push was applied to. */
    void onPush(RepositoryState state, boolean hasDroppedHistory) {
        if (!isAutomatic || isInSeries(state)) {
            return;
        }
        MemberId id = state.getId();
        long recordVersion = state.getRecordVersion();
        if (runtime.exceeds(Threshold.OVERLAY_REF_COUNT, state.getOverlaySize() + 1L) && !mergingMembers.contains(id)) {
            Duration delay = state.findMergeMark()
                    .map(mark -> getMergeInterval().minus(mark.getAge(runtime)))
                    .filter(Duration::isPositive)
                    .orElse(Duration.ZERO);
            tasks.schedule(MERGE_TASK_KIND, id, delay, () -> mergeUnlessReplaced(id, recordVersion));
        }
        if (hasDroppedHistory && state.hasSnapshots()) {
            scheduleMergeOfDroppedHistory(id, state.hasReferenceCounts() ? DROPPED_HISTORY_DELAY : Duration.ZERO);
        }
    }

    /**
     * Merges the overlay of {@code parent} on this thread, if a fork would copy many of its cells. Returns whether
     * {@code parent} may be out of date now.
     */
    boolean mergeBeforeFork(RepositoryState parent) {
        long inheritedCount = parent.listUnmergedOverlay().stream()
                .filter(ref -> RefNames.isBranchOrTag(ref.name()))
                .count();
        if (isInSeries(parent) || !runtime.exceeds(Threshold.COPIED_REF_COUNT, inheritedCount)) {
            return false;
        }
        try {
            tryMerge(parent.getId(), () -> Optional.of(parent));
        } catch (UnavailableException | UnknownOutcomeException | DataLossException | DanglingReferenceException e) {
            LOG.info("a fork copies the ref overlay of {}, whose merge failed: {}", parent.getId(), e.getMessage());
        }
        return true;
    }

    /** While another merge runs, the pending repetition keeps each push from asking for the lease again. */
    private void mergeUnlessReplaced(MemberId id, long recordVersion) {
        if (!tryMergeIf(id, current -> current.getRecordVersion() == recordVersion)) {
            tasks.schedule(MERGE_TASK_KIND, id, getMergeInterval(), () -> mergeUnlessReplaced(id, recordVersion));
        }
    }

    private Duration getMergeInterval() {
        return Duration.ofMillis(runtime.getThreshold(Threshold.OVERLAY_MERGE_INTERVAL_MILLIS));
    }

    /** Returns whether some process is merging the overlay of {@code state} again and again, and archiving its ref log. */
    boolean isInSeries(RepositoryState state) {
        return state.findMergeMark().filter(MergeMark::isOverlapping).isPresent()
                && hasMarkWithin(state, SERIES_TAKEOVER_TIMEOUT);
    }

    private boolean hasMarkWithin(RepositoryState state, Duration maxAge) {
        return state.findMergeMark()
                .filter(mark -> mark.getAge(runtime).compareTo(maxAge) < 0)
                .isPresent();
    }

    private boolean isOverlayFull(RepositoryState state) {
        return runtime.exceeds(
                Threshold.OVERLAY_REF_COUNT, state.listUnmergedOverlay().size());
    }

    private void scheduleMergeOfDroppedHistory(MemberId id, Duration delay) {
        tasks.schedule("merge dropped refs", id, delay, () -> {
            if (!tryMergeIf(id, current -> current.getOverlaySize() > 0 && !isInSeries(current))) {
                scheduleMergeOfDroppedHistory(id, DROPPED_HISTORY_DELAY);
            }
        });
    }

    /** Repeats until another merge has followed this process's merge of the cells up to {@code mergedVersion}. */
    private void scheduleNextOfSeries(MemberId id, long mergedVersion) {
        tasks.schedule(
                "continue merges of ref overlay",
                List.of(id, mergedVersion),
                getMergeInterval(),
                () -> RepositoryState.read(services, id)
                        .filter(current -> !current.hasMoved() && current.getOverlaySize() > 0)
                        .filter(current -> current.findMergeMark().stream()
                                .allMatch(mark -> mark.record().getMergedVersion() == mergedVersion))
                        .ifPresent(current -> {
                            scheduleArchive(id, Duration.ZERO);
                            if (!isNextMergeDue(current)
                                    || tryMerge(id, () -> Optional.of(current)) != Outcome.PUBLISHED) {
                                scheduleNextOfSeries(id, mergedVersion);
                            }
                        }));
    }

    private boolean isNextMergeDue(RepositoryState state) {
        if (!isOverlayFull(state)) {
            return !hasMarkWithin(state, SERIES_IDLE_TIMEOUT);
        }
        return state.getOverlaySize() < MIN_HOT_OVERLAY_SIZE
                || state.getOverlaySize() > MAX_HOT_OVERLAY_SIZE
                || !hasMarkWithin(state, HOT_MERGE_INTERVAL);
    }

    /** Moves the cells of the ref log into pages after {@code delay}, unless this process is doing so then. */
    void scheduleArchive(MemberId id, Duration delay) {
        tasks.schedule("archive ref log", id, delay, () -> {
            if (archivingMembers.add(id)) {
                try {
                    RepositoryState.read(services, id)
                            .ifPresent(current -> RefLog.read(current).archiveCells(services));
                } finally {
                    archivingMembers.remove(id);
                }
            }
        });
    }

    /** Returns false if another merge of the overlay of {@code id} is running. */
    private boolean tryMergeIf(MemberId id, Predicate<RepositoryState> isDue) {
        if (mergingMembers.contains(id)) {
            return false;
        }
        Supplier<Optional<RepositoryState>> stateReader =
                () -> RepositoryState.read(services, id).filter(current -> !current.hasMoved() && isDue.test(current));
        Optional<RepositoryState> state = stateReader.get();
        if (state.filter(this::needsLease).isEmpty()) {
            return tryMerge(id, () -> state) != Outcome.ALREADY_RUNNING;
        }
        return Lease.tryAcquire(services.metadata(), runtime, id.pool(), Lease.Kind.OVERLAY_MERGE)
                .map(lease -> {
                    try (lease) {
                        runtime.recordPath(RarePath.OVERLAY_MERGE_LEASED);
                        return tryMerge(id, stateReader) != Outcome.ALREADY_RUNNING;
                    }
                })
                .orElse(false);
    }

    /** Once a series lapses, every process that takes pushes would merge the large overlay, and all but one in vain. */
    private boolean needsLease(RepositoryState state) {
        return services.metadata().isEnabled(ClusterVersion.V4)
                && runtime.exceeds(
                        Threshold.UNLEASED_MERGE_REF_COUNT,
                        state.listUnmergedOverlay().size());
    }

    private Outcome tryMerge(MemberId id, Supplier<Optional<RepositoryState>> stateReader) {
        if (!mergingMembers.add(id)) {
            return Outcome.ALREADY_RUNNING;
        }
        Optional<StagedRefs> published;
        try {
            published = stateReader
                    .get()
                    .map(current -> StagedRefs.writeOverlay(services, current))
                    .filter(this::tryPublish);
        } finally {
            mergingMembers.remove(id);
        }
        published.filter(_ -> isAutomatic).ifPresent(this::scheduleLayerMerge);
        return published.isPresent() ? Outcome.PUBLISHED : Outcome.NOT_PUBLISHED;
    }

    private boolean tryPublish(StagedRefs staged) {
        RepositoryState base = staged.base();
        PoolWrite write = base.startWrite();
        if (!isAutomatic || !services.metadata().isEnabled(ClusterVersion.V4) || !isOverlayFull(base)) {
            return staged.addTo(write).tryCommit();
        }
        // Under overload a merge can be late, and must not make every push retry then.
        if (!base.isBusy() && !hasMarkWithin(base, SERIES_TAKEOVER_TIMEOUT)) {
            return staged.addWithFirstMark(write).tryCommit();
        }
        if (!staged.addWithNextMark(write).tryCommit()) {
            return false;
        }
        runtime.recordPath(RarePath.OVERLAY_MERGES_OVERLAP);
        scheduleNextOfSeries(base.getId(), staged.getBaseVersion());
        return true;
    }

    private void scheduleLayerMerge(StagedRefs published) {
        MemberId id = published.base().getId();
        tasks.schedule("merge large ref layers", published.base().getVersion(), Duration.ZERO, () -> {
            // A merge of a million rows outlasts the next merges of the overlay, which would each start it again.
            if (layerMergingMembers.add(id)) {
                try {
                    LargeLayerMerge.mergeIfDue(services, published);
                } finally {
                    layerMergingMembers.remove(id);
                }
            }
        });
    }

    private enum Outcome {
        PUBLISHED,
        NOT_PUBLISHED,
        ALREADY_RUNNING
    }
}
