package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the new pushes of a repository or pool, so that a write which conflicts with each can commit. It is advisory:
 * that write's conditions keep it correct. One instance serves one {@link PoolTransaction}. Not thread-safe.
 */
public final class PushPause implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PushPause.class);
    private static final int CONFLICTS_BEFORE_PAUSE = 2;

    /** Follows the kinds of maintenance leases. */
    private static final long LEASE_KIND = 3;

    private static final Duration DURATION = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The age at which the cell of a writer that has died is deleted by the next pause of its repository. */
    private static final Duration MAX_CELL_AGE = Duration.ofMinutes(10);

    private int conflictCount;
    private @Nullable PauseCell cell;

    /** {@code cleanup} deletes the cells that other writers have abandoned. */
    private record PauseCell(StoreServices services, PoolSnapshot snapshot, ByteString key, List<Mutation> cleanup) {}

    PushPause() {}

    boolean tryCommitInMember(PoolWrite write, long member) {
        return tryCommitOrPause(write, () -> createCell(write, member));
    }

    boolean tryCommitInPool(PoolWrite write) {
        return tryCommitOrPause(
                write,
                () -> new PauseCell(write.services, write.snapshot, PoolCell.LEASE.getKey(LEASE_KIND), List.of()));
    }

    /** Ends the pause of a write that has not committed. */
    @Override
    public void close() {
        PauseCell started = cell;
        cell = null;
        if (started != null) {
            try {
                started.services()
                        .metadata()
                        .write(started.snapshot().id(), List.of(), List.of(Mutation.deleteKey(started.key())));
            } catch (UnavailableException | UnknownOutcomeException e) {
                LOG.debug(
                        "cannot end a push pause in pool {}, which will expire",
                        started.snapshot().id(),
                        e);
            }
        }
    }

    private boolean tryCommitOrPause(PoolWrite write, Supplier<PauseCell> cellFactory) {
        if (cell != null) {
            write.add(Mutation.deleteKey(cell.key()));
        }
        if (write.tryCommit()) {
            cell = null;
            return true;
        }
        if (++conflictCount >= CONFLICTS_BEFORE_PAUSE) {
            startPause(cellFactory.get());
        }
        return false;
    }

    /** Each writer has its own key, so that its commit ends no other writer's pause. */
    private static PauseCell createCell(PoolWrite write, long member) {
        StoreRuntime runtime = write.services.runtime();
        long nowMillis = runtime.getEpochMillis();
        KeyRange abandoned = new KeyRange(
                PoolCell.LEASE.getKey(LEASE_KIND, member),
                PoolCell.LEASE.getKey(LEASE_KIND, member, Math.max(0, nowMillis - MAX_CELL_AGE.toMillis())));
        return new PauseCell(
                write.services,
                write.snapshot,
                PoolCell.LEASE.getKey(
                        LEASE_KIND, member, nowMillis, runtime.getRandom().nextLong()),
                List.of(Mutation.deleteRange(abandoned)));
    }

    /** Starts or extends the pause. It cannot require an unchanged repository record, which large pushes replace. */
    private void startPause(PauseCell next) {
        PoolSnapshot snapshot = next.snapshot();
        // An extension keeps its key, so a write that fails leaves no second cell.
        ByteString key = cell == null || !cell.snapshot().id().equals(snapshot.id()) ? next.key() : cell.key();
        cell = new PauseCell(next.services(), snapshot, key, List.of());
        PoolWrite write = new PoolWrite(next.services(), snapshot);
        next.cleanup().forEach(write::add);
        LeaseRecord lease = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(next.services().runtime().getEpochMillis() + DURATION.toMillis())
                .setMaxRank(snapshot.manifest().getVersion())
                .build();
        try {
            write.put(key, lease.toByteString()).tryCommit();
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("cannot pause the pushes in pool " + snapshot.id(), e);
        }
    }

    /** Returns the mutation that ends any pause of {@code id}. */
    public static Mutation createDeletion(MemberId id) {
        return Mutation.deleteRange(PoolCell.LEASE.getRange(LEASE_KIND, id.member()));
    }

    /**
     * Waits for up to {@link #DURATION} while {@code isPaused} holds, and returns the last state. Thousands of pushes can wait, so {@code
     * refresher} must share their reads.
     */
    public static <S> S awaitEnd(StoreRuntime runtime, S state, UnaryOperator<S> refresher, Predicate<S> isPaused) {
        S current = state;
        for (long pollCount = DURATION.dividedBy(POLL_INTERVAL); isPaused.test(current) && pollCount > 0; pollCount--) {
            Tasks.sleep(runtime, POLL_INTERVAL);
            current = refresher.apply(current);
        }
        return current;
    }

    public static RangeQuery createQuery(long member) {
        return PoolCell.LEASE.createQuery(LEASE_KIND, member);
    }

    public static RangeQuery createPoolQuery() {
        return RangeQuery.ofKey(PoolCell.LEASE.getKey(LEASE_KIND));
    }

    /** {@code cells} must have the results of {@link #createQuery} and {@link #createPoolQuery}. */
    public static boolean isActive(StoreRuntime runtime, PoolCells cells, long member) {
        return Stream.of(cells.list(PoolCell.LEASE, LEASE_KIND, member), cells.list(PoolCell.LEASE, LEASE_KIND))
                .anyMatch(leases ->
                        LeaseRecords.findActive(runtime, leases, DURATION).isPresent());
    }
}
