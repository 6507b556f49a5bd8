package dev.packtable.store.repository;

import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.NumbersExhaustedException;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Detaches a repository whose pool runs out of object numbers, which numbers its reachable objects again. Thread-safe. A
 * number is never reused within a pool, since the caches of every front end have it as a key.
 */
record PoolRenewer(StoreServices services, Maintenance maintenance, Consumer<RepositoryState> detacher) {
    /**
     * Moves a busy repository or an only member once three quarters of the numbers are used, while its pushes go on. Other members
     * stay for as long as possible, since they share objects.
     */
    void onPush(RepositoryState state) {
        List<SegmentEntry> segments = state.getLoader().getManifest().getSegments();
        if (!segments.isEmpty() && segments.getLast().record().getMaxNumber() > getMaxCount() / 4 * 3) {
            var _ = tryScheduleDetach(
                    "renew pool",
                    state.getId(),
                    current -> (current.isBusy() || isOnlyMember(current))
                            && !current.hasMoreObjectsThan(getMaxCount() / 2));
        }
    }

    /** Returns the error for a push into {@code state} that failed with {@code failure}. It is retryable if a new pool will take that push. */
    RuntimeException onExhaustion(RepositoryState state, NumbersExhaustedException failure) {
        int maxLiveCount = getMaxCount() / 8 * 7 - failure.getRequestedCount();
        return maxLiveCount >= 0
                        && !state.hasMoreObjectsThan(maxLiveCount)
                        && tryScheduleDetach("leave exhausted pool", state.getId(), _ -> true)
                ? new UnavailableException(
                        "the pool has used its object numbers, and the repository is moving to a new one", failure)
                : failure;
    }

    private boolean tryScheduleDetach(String taskKind, MemberId id, Predicate<RepositoryState> isDue) {
        return maintenance.tryScheduleMajor(
                taskKind,
                id,
                () -> RepositoryState.read(services, id).filter(current -> !current.hasMoved() && isDue.test(current)),
                current -> {
                    services.runtime().recordPath(RarePath.POOL_RENEWED);
                    detacher.accept(current);
                    maintenance.scheduleGarbageCollection(id.pool());
                });
    }

    private boolean isOnlyMember(RepositoryState state) {
        return state.readCells(new RangeQuery(PoolCell.REPOSITORY.getRange(), 0, 2))
                        .listAll()
                        .size()
                == 1;
    }

    private int getMaxCount() {
        return services.runtime().getThreshold(Threshold.POOL_NUMBER_COUNT);
    }
}
