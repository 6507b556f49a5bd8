package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;

/**
 * Lets a fork take effect when it reads its parent's refs, instead of when it commits, so that it does not conflict with pushes.
 * Thread-safe. Since cluster version 4.
 *
 * <p>That is linearizable as long as nobody finds the fork absent in between. So the fork first writes a marker, and its commit
 * requires that marker. A reader that finds it waits for the commit, and after a timeout deletes the marker.
 */
record PendingForks(StoreServices services) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_POLL_COUNT = 50;

    boolean isEnabled() {
        return services.metadata().isEnabled(ClusterVersion.V4);
    }

    /** Must precede the read of the parent. Returns the condition for the commit. */
    Condition putMarker(MemberId id, PoolSnapshot pool) {
        ByteString key = getKey(id);
        // A pool that was deleted meanwhile must stay empty.
        Condition hasPool = new Condition.VersionEquals(
                PoolCell.CONTROL.getKey(), pool.manifest().getControlVersion());
        WriteResult result = write(id, List.of(hasPool), new Mutation.Put(key, ByteString.EMPTY));
        return new Condition.VersionEquals(key, result instanceof WriteResult.Applied(long version) ? version : -1);
    }

    static void addMarkerDeletion(PoolWrite write, MemberId id) {
        write.add(Mutation.deleteKey(getKey(id)));
    }

    /** For a reader that has not found {@code id}. Returns false if that was absent, and not pending, at some instant of this call. */
    boolean awaitCreation(MemberId id) {
        for (int pollCount = 0; ; pollCount++) {
            PoolCells cells = services.metadata()
                    .read(
                            id.pool(),
                            PoolCell.PENDING_FORK.createQuery(id.member()),
                            PoolCell.REPOSITORY.createQuery(id.member()));
            boolean exists = cells.find(PoolCell.REPOSITORY, id.member()).isPresent();
            if (exists || cells.find(PoolCell.PENDING_FORK, id.member()).isEmpty()) {
                return exists;
            }
            if (pollCount < MAX_POLL_COUNT) {
                Tasks.sleep(services.runtime(), POLL_INTERVAL);
            } else {
                services.runtime().recordPath(RarePath.READER_CANCELS_PENDING_FORK);
                var _ = write(id, List.of(), Mutation.deleteKey(getKey(id)));
            }
        }
    }

    private WriteResult write(MemberId id, List<Condition> conditions, Mutation mutation) {
        try {
            return services.metadata().write(id.pool(), conditions, List.of(mutation));
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("cannot write the marker of a pending fork in pool " + id.pool(), e);
        }
    }

    private static ByteString getKey(MemberId id) {
        return PoolCell.PENDING_FORK.getKey(id.member());
    }
}
