package dev.packtable.store.repository;

import dev.packtable.store.NameTakenException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.events.EventFeed;
import dev.packtable.store.maintenance.HistoryRetention;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.maintenance.TimerQueue;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.QueueCells;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.Deletion;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.Restoration;
import dev.packtable.store.refs.EventMarks;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.StorageTime;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, restores, purges and expires repositories. Thread-safe.
 *
 * <p>A deletion with retention moves the record to a {@link PoolCell#DELETED_REPOSITORY} cell, which only GC and this class read, and
 * keeps the member's other cells. A restore moves it back. Each is one write, whatever the repository's size.
 */
record Deleter(
        StoreServices services,
        MetadataTable metadata,
        NameRegistry names,
        IdRegistry ids,
        DeletionIndex index,
        EventFeed events,
        HistoryRetention retention) {

    /** Adds the timer for the expiry time of {@code record}, if it has one, to the write that stores it. */
    static void addExpiryTimer(Consumer<Mutation> write, MemberId id, RepositoryRecord record) {
        if (record.hasExpiryEpochMillis()) {
            write.accept(QueueCells.createTimer(record.getExpiryEpochMillis(), id));
        }
    }

    /** See {@link TimerQueue#startCancellation}. */
    Runnable startExpiryCancellation(RepositoryState state) {
        return state.getRecord().hasExpiryEpochMillis()
                ? TimerQueue.startCancellation(metadata, state.getRecord().getExpiryEpochMillis(), state.getId())
                : () -> {};
    }

    /** Returns the last state of the repository. */
    RepositoryState delete(RepositoryName name, Consumer<RepositoryState> check) {

        NameRegistry.ResolvedName deleted =
                PoolTransaction.call(services.runtime(), "deleting " + name, transaction -> {
                    NameRegistry.ResolvedName resolved = names.resolveName(name);
                    check.accept(resolved.state());
                    return tryDelete(resolved.state(), transaction) ? Optional.of(resolved) : Optional.empty();
                });
        names.release(deleted.reservation());
        events.signalChange();
        return deleted.state();
    }

    private boolean tryDelete(RepositoryState state, PoolTransaction transaction) {
        events.publishChanges(state);
        Deletion deletion = planRetention(state);
        PoolWrite write;
        if (deletion == null) {
            write = state.startRemoval();
        } else {
            if (state.hasForeignId()) {
                var _ = ids.registerId(state);
            }
            index.addPointer(state, deletion);
            write = state.startRetainedDeletion(deletion)
                    .add(QueueCells.createTimer(deletion.getPurgeEpochMillis(), state.getId()));
        }
        EventMarks.markDeletion(RefLog.requireUnchanged(write, state), state);
        Runnable releaseFinisher = names.getHistory().startRelease(state);
        Runnable timerCanceller = startExpiryCancellation(state);
        if (!transaction.tryCommitPausingPushes(write, state.getId())) {
            return false;
        }
        releaseFinisher.run();
        timerCanceller.run();
        if (deletion == null) {
            ids.releaseId(state.getPublicId(), state.getId());
        }
        return true;
    }

    /** Returns null if nothing of {@code state} is retained. Release 0.3.0 could neither keep nor restore it. */
    private @Nullable Deletion planRetention(RepositoryState state) {
        long periodMillis = retention.getPeriodMillis(state.getRecord());
        if (periodMillis == 0 || state.getSettings().name().isStaging() || !metadata.isEnabled(ClusterVersion.V4)) {
            return null;
        }
        long epochMillis = metadata.estimateTime().latestMillis();
        return Deletion.newBuilder()
                .setEpochMillis(epochMillis)
                .setPurgeEpochMillis(epochMillis + periodMillis)
                .setRecordVersion(state.getRecordVersion())
                .build();
    }

    Stream<RepositoryState> streamRetained(String prefix, String after, int pageSize) {
        return index.streamDeleted(prefix, after, pageSize, this::isRetained);
    }

    private Optional<RepositoryState> findRetained(String id) {
        return ids.findDeleted(id).filter(deleted -> isRetained(getDeletion(deleted)));
    }

    private boolean isRetained(Deletion deletion) {
        return !metadata.estimateTime().hasReached(deletion.getPurgeEpochMillis());
    }

    /** Returns the deleted state that was restored. See {@link dev.packtable.store.DeletedRepositories#restore}. */
    Optional<RepositoryState> restore(String id, @Nullable RepositoryName name, Consumer<RepositoryState> check) {
        return PoolTransaction.call(services.runtime(), "restoring the repository " + id, _ -> {
            Optional<RepositoryState> deleted = findRetained(id);
            deleted.ifPresent(check);
            try {
                return deleted.stream().allMatch(state -> tryRestore(state, name))
                        ? Optional.of(deleted)
                        : Optional.empty();
            } catch (StaleSnapshotException _) {
                return Optional.empty();
            }
        });
    }

    private boolean tryRestore(RepositoryState deleted, @Nullable RepositoryName newName) {
        RepositoryName name = newName == null ? deleted.getSettings().name() : newName;
        deleted.getLoader().checkLive(deleted.getReachable());
        NameRegistry.Reservation reservation;
        try {
            reservation = names.reserve(name, deleted.getId());
        } catch (NameTakenException e) {
            // A concurrent restore of the same repository has the name.
            if (ids.findDeleted(deleted.getPublicId()).isEmpty()) {
                return false;
            }
            throw e;
        }
        RepositoryRecord record = names.getHistory()
                .addNameTimes(
                        deleted.getRecord().toBuilder()
                                .setName(name.value())
                                .clearDeletion()
                                .clearExpiryEpochMillis()
                                .setRestoration(Restoration.newBuilder()
                                        .setSequence(RefLog.getEndSequence(deleted))
                                        .setEpochMillis(services.runtime().getEpochMillis())
                                        .setDeletedEpochMillis(
                                                getDeletion(deleted).getEpochMillis()))
                                .build(),
                        deleted.getPublicId(),
                        deleted.getLoader().getObjectFormat());
        PoolWrite write = deleted.startRestore(record).require(reservation.requireUnfenced());
        write.add(EventMarks.markCreation(services, deleted.getId(), record));
        // A GC that has missed the member must not mark its retained history alone.
        return tryEndDeletion(deleted, HistoryRetention.requestFold(write, deleted.getId()));
    }

    /** See {@link dev.packtable.store.DeletedRepositories#purge}. */
    boolean purge(String id, Consumer<RepositoryState> check) {
        return PoolTransaction.call(services.runtime(), "purging the repository " + id, _ -> {
            Optional<RepositoryState> deleted = findRetained(id);
            deleted.ifPresent(check);
            return deleted.stream().allMatch(this::tryPurge) ? Optional.of(deleted.isPresent()) : Optional.empty();
        });
    }

    /** Ends all retention in {@code pool}. */
    void endRetention(PoolId pool) {
        new PoolMembers(services, pool)
                .readCells(PoolCell.DELETED_REPOSITORY)
                .map(cell -> new MemberId(pool, PoolCell.parseMember(cell.key())))
                .gather(Gatherers.windowFixed(services.runtime().getThreshold(Threshold.TIMER_CLAIM_SIZE)))
                .forEach(members -> Parallel.map(services.runtime(), members, this::purgeMember));
        retention.endAll(pool);
    }

    private MemberId purgeMember(MemberId id) {
        PoolTransaction.run(
                services.runtime(),
                "purging a repository",
                _ -> RepositoryState.readWithDeleted(services, id).filter(RepositoryState::isDeleted).stream()
                        .allMatch(this::tryPurge));
        return id;
    }

    private boolean tryPurge(RepositoryState deleted) {
        if (!tryEndDeletion(deleted, deleted.startRemoval())) {
            return false;
        }
        ids.releaseId(deleted.getPublicId(), deleted.getId());
        return true;
    }

    /** Commits {@code write}, which removes the cell of {@code deleted}, and then removes what leads to that cell. */
    private boolean tryEndDeletion(RepositoryState deleted, PoolWrite write) {
        Deletion deletion = getDeletion(deleted);
        Runnable timerCanceller =
                TimerQueue.startCancellation(metadata, deletion.getPurgeEpochMillis(), deleted.getId());
        if (!write.tryCommit()) {
            return false;
        }
        index.removePointer(deleted, deletion);
        timerCanceller.run();
        return true;
    }

    /** See {@link TimerQueue.Handler}. */
    boolean tryRunTimer(MemberId id, StorageTime time) {
        RepositoryState state = RepositoryState.readWithDeleted(services, id).orElse(null);
        if (state == null) {
            return true;
        }
        if (state.isDeleted() && time.hasReached(getDeletion(state).getPurgeEpochMillis())) {
            services.runtime().recordPath(RarePath.DELETED_REPOSITORY_PURGED);
            return tryPurge(state);
        }
        retention.checkExpiry(state, time);
        return !hasExpired(state, time) || tryExpire(state, time);
    }

    /** A recovery may have undone the removal of an expiry time. The change that confirms the settings sets a new timer. */
    private static boolean hasExpired(RepositoryState state, StorageTime time) {
        RepositoryRecord record = state.getRecord();
        return record.hasExpiryEpochMillis()
                && time.hasReached(record.getExpiryEpochMillis())
                && !record.getHasUnconfirmedSettings()
                && !state.isDeleted()
                && !state.hasMoved();
    }

    /** Returns false if the name does not lead to {@code expired}, as during a rename or in the copy of a running detach. */
    private boolean tryExpire(RepositoryState expired, StorageTime time) {
        RepositoryName name = expired.getSettings().name();
        try {
            delete(name, current -> {
                if (!current.getId().equals(expired.getId()) || !hasExpired(current, time)) {
                    throw new RepositoryNotFoundException(name);
                }
            });
        } catch (RepositoryNotFoundException _) {
            return false;
        }
        services.runtime().recordPath(RarePath.REPOSITORY_EXPIRED);
        return true;
    }

    private static Deletion getDeletion(RepositoryState deleted) {
        return deleted.getRecord().getDeletion();
    }
}
