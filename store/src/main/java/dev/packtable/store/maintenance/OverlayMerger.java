package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.LargeLayerMerge;
import dev.packtable.store.refs.RefNames;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the ref overlays of repositories into their snapshots. Thread-safe. */
final class OverlayMerger {
    private static final Logger LOG = LoggerFactory.getLogger(OverlayMerger.class);

    /** Each merge makes the running pushes retry. With reference counts, dropped history needs one only before GC. */
    private static final Duration DROPPED_HISTORY_DELAY = Duration.ofSeconds(1);

    private final StoreServices services;
    private final BackgroundTasks tasks;
    private final boolean isAutomatic;
    private final Set<MemberId> mergingMembers = ConcurrentHashMap.newKeySet();

    OverlayMerger(StoreServices services, BackgroundTasks tasks, boolean isAutomatic) {
        this.isAutomatic = isAutomatic;
        this.services = services;
        this.tasks = tasks;
    }

    /** {@code state} is the one that the push was applied to. */
    void onPush(RepositoryState state, boolean hasDroppedHistory) {
        if (!isAutomatic) {
            return;
        }
        MemberId id = state.getId();
        long recordVersion = state.getRecordVersion();
        if (services.runtime().exceeds(Threshold.OVERLAY_REF_COUNT, state.getOverlaySize() + 1L)
                && !mergingMembers.contains(id)) {
            tasks.schedule(
                    "merge ref overlay",
                    id,
                    Duration.ZERO,
                    () -> tryMergeIf(id, current -> current.getRecordVersion() == recordVersion));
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
        long inheritedCount = parent.listOverlay(0).stream()
                .filter(ref -> RefNames.isBranchOrTag(ref.name()))
                .count();
        if (!services.runtime().exceeds(Threshold.COPIED_REF_COUNT, inheritedCount)) {
            return false;
        }
        try {
            tryMerge(parent.getId(), () -> Optional.of(parent));
        } catch (UnavailableException | UnknownOutcomeException | DataLossException | DanglingReferenceException e) {
            LOG.info("a fork copies the ref overlay of {}, whose merge failed: {}", parent.getId(), e.getMessage());
        }
        return true;
    }

    private void scheduleMergeOfDroppedHistory(MemberId id, Duration delay) {
        tasks.schedule("merge dropped refs", id, delay, () -> {
            if (!tryMergeIf(id, current -> current.getOverlaySize() > 0)) {
                scheduleMergeOfDroppedHistory(id, DROPPED_HISTORY_DELAY);
            }
        });
    }

    private boolean tryMergeIf(MemberId id, Predicate<RepositoryState> isDue) {
        return tryMerge(
                id,
                () -> RepositoryState.read(services, id).filter(current -> !current.hasMoved() && isDue.test(current)));
    }

    /** Returns false if this process is already merging the overlay of {@code id}. */
    private boolean tryMerge(MemberId id, Supplier<Optional<RepositoryState>> stateReader) {
        if (!mergingMembers.add(id)) {
            return false;
        }
        Optional<StagedRefs> published;
        try {
            published = stateReader
                    .get()
                    .map(current -> StagedRefs.writeOverlay(services, current))
                    .filter(staged -> staged.addTo(staged.base().startWrite()).tryCommit());
        } finally {
            mergingMembers.remove(id);
        }
        published
                .filter(staged -> isAutomatic)
                .ifPresent(staged -> tasks.schedule(
                        "merge large ref layers",
                        staged.base().getVersion(),
                        Duration.ZERO,
                        () -> LargeLayerMerge.mergeIfDue(services, staged)));
        return true;
    }
}
