package dev.packtable.store.maintenance;

import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.LargeLayerMerge;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.StagedRefs;
import dev.packtable.store.runtime.Threshold;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Merges the ref overlays of repositories into their snapshots, in the background. Thread-safe. */
final class OverlayMerger {
    /** Each merge makes the running pushes retry. With reference counts, dropped history needs one only before GC. */
    private static final Duration DROPPED_HISTORY_DELAY = Duration.ofSeconds(1);

    private final StoreServices services;
    private final BackgroundTasks tasks;
    private final Set<MemberId> mergingMembers = ConcurrentHashMap.newKeySet();

    OverlayMerger(StoreServices services, BackgroundTasks tasks) {
        this.services = services;
        this.tasks = tasks;
    }

    /** {@code state} is the one that the push was applied to. */
    void onPush(RepositoryState state, boolean hasDroppedHistory) {
        MemberId id = state.getId();
        long recordVersion = state.getRecordVersion();
        if (services.runtime().exceeds(Threshold.OVERLAY_REF_COUNT, state.getOverlaySize() + 1L)
                && !mergingMembers.contains(id)) {
            tasks.schedule(
                    "merge ref overlay",
                    id,
                    Duration.ZERO,
                    () -> tryMerge(id, current -> current.getRecordVersion() == recordVersion));
        }
        if (hasDroppedHistory && state.hasSnapshots()) {
            scheduleMergeOfDroppedHistory(id, state.hasReferenceCounts() ? DROPPED_HISTORY_DELAY : Duration.ZERO);
        }
    }

    private void scheduleMergeOfDroppedHistory(MemberId id, Duration delay) {
        tasks.schedule("merge dropped refs", id, delay, () -> {
            if (!tryMerge(id, current -> current.getOverlaySize() > 0)) {
                scheduleMergeOfDroppedHistory(id, DROPPED_HISTORY_DELAY);
            }
        });
    }

    /** Returns false if this process is already merging the overlay of {@code id}. */
    private boolean tryMerge(MemberId id, Predicate<RepositoryState> isDue) {
        if (!mergingMembers.add(id)) {
            return false;
        }
        Optional<StagedRefs> published;
        try {
            published = RepositoryState.read(services, id)
                    .filter(current -> !current.hasMoved() && isDue.test(current))
                    .map(current -> StagedRefs.writeOverlay(services, current))
                    .filter(staged -> staged.addTo(staged.base().startWrite()).tryCommit());
        } finally {
            mergingMembers.remove(id);
        }
        published.ifPresent(staged -> LargeLayerMerge.mergeIfDue(services, staged));
        return true;
    }
}
