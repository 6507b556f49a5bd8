package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.LeaseRecords;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;

/**
 * Delays the new pushes of one repository, so that a write which conflicts with every push can commit. It is advisory:
 * that write's conditions keep it correct.
 */
public final class PushPause {
    /** Follows the kinds of maintenance leases. */
    private static final long LEASE_KIND = 3;

    private static final Duration DURATION = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private PushPause() {}

    /** Starts or extends the pause, unless the record of {@code state} has changed. */
    public static void startPause(RepositoryState state) {
        Pool pool = state.getPool();
        LeaseRecord lease = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(pool.getRuntime().getEpochMillis() + DURATION.toMillis())
                .setMaxRank(pool.getManifest().getVersion())
                .build();
        try {
            state.startWrite().put(getKey(state), lease.toByteString()).tryCommit();
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException(
                    "cannot pause the pushes of " + state.getRecord().getName(), e);
        }
    }

    /** Returns the mutation that ends the pause. */
    public static Mutation createDeletion(RepositoryState state) {
        return Mutation.deleteKey(getKey(state));
    }

    /** Waits for up to {@link #DURATION} if {@code state} was read during a pause. */
    public static void awaitEnd(RepositoryState state) {
        Pool pool = state.getPool();
        long member = state.getId().member();
        boolean isPaused = state.isPushPaused();
        for (long pollCount = DURATION.dividedBy(POLL_INTERVAL); isPaused && pollCount > 0; pollCount--) {
            Tasks.sleep(pool.getRuntime(), POLL_INTERVAL);
            isPaused = isActive(pool.getRuntime(), pool.getMetadata().read(pool.getId(), createQuery(member)), member);
        }
    }

    static RangeQuery createQuery(long member) {
        return PoolCell.LEASE.createQuery(LEASE_KIND, member);
    }

    /** {@code cells} must have the result of {@link #createQuery}. */
    static boolean isActive(StoreRuntime runtime, PoolCells cells, long member) {
        return LeaseRecords.findActive(runtime, cells.list(PoolCell.LEASE, LEASE_KIND, member), DURATION)
                .isPresent();
    }

    private static ByteString getKey(RepositoryState state) {
        return PoolCell.LEASE.getKey(LEASE_KIND, state.getId().member());
    }
}
