package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolReferences;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Tasks;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A renewed claim on one kind of maintenance of a pool. It only avoids wasted work: safety comes from the conditions of
 * each write, so it does not rest on clocks.
 */
final class Lease implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Lease.class);
    private static final Duration DURATION = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Minor work goes on during major work, on the segments published since that began. */
    enum Kind {
        MINOR(0),
        MAJOR(1),
        INDEX_REBUILD(2);

        private final long keySuffix;

        Kind(long keySuffix) {
            this.keySuffix = keySuffix;
        }

        ByteString getKey() {
            return PoolCell.LEASE.getKey(keySuffix);
        }
    }

    private final StoreContext context;
    private final PoolId pool;
    private final Kind kind;
    private final long maxRank;
    private final CountDownLatch closed = new CountDownLatch(1);
    private long cellVersion;

    private Lease(StoreContext context, PoolId pool, Kind kind, ReadResult read) {
        this.context = context;
        this.pool = pool;
        this.kind = kind;
        maxRank = read.version();
        cellVersion = read.findFirst(0).map(VersionedCell::version).orElse(0L);
    }

    /** All maintenance takes a lease first, so this also refuses a pool that a later release has written to. */
    static Optional<Lease> tryAcquire(StoreContext context, PoolId pool, Kind kind) {
        new PoolReferences(context.tables().metadata()).checkSchema(pool);
        ReadResult read = context.readMetadata(pool, RangeQuery.ofKey(kind.getKey()));
        Lease lease = new Lease(context, pool, kind, read);
        if (findActive(read.cells().getFirst()).isPresent() || !lease.tryExtend()) {
            return Optional.empty();
        }
        Thread.startVirtualThread(lease::renewUntilClosed);
        return Optional.of(lease);
    }

    static Lease acquire(StoreContext context, PoolId pool, Kind kind) {
        while (true) {
            Optional<Lease> lease = tryAcquire(context, pool, kind);
            if (lease.isPresent()) {
                return lease.get();
            }
            Tasks.sleep(POLL_INTERVAL);
        }
    }

    static Optional<LeaseRecord> findActive(List<VersionedCell> cells) {
        return findActive(cells, DURATION);
    }

    /** An expiry that is over twice {@code duration} away came from a wrong clock, and counts as past. */
    static Optional<LeaseRecord> findActive(List<VersionedCell> cells, Duration duration) {
        long nowMillis = System.currentTimeMillis();
        return cells.stream()
                .map(cell -> Codecs.parseRecord(LeaseRecord.parser(), cell.value()))
                .filter(record -> record.getExpiryEpochMillis() > nowMillis
                        && record.getExpiryEpochMillis() <= nowMillis + 2 * duration.toMillis())
                .findFirst();
    }

    /** Returns the segments of {@code current} that were published before this lease was acquired. */
    List<SegmentEntry> listClaimedSegments(Pool current) {
        return current.getManifest().getSegments().stream()
                .filter(segment -> segment.getMinRank() <= maxRank)
                .toList();
    }

    @Override
    public synchronized void close() {
        closed.countDown();
        tryWrite(Mutation.deleteKey(kind.getKey()));
    }

    private void renewUntilClosed() {
        try {
            while (!closed.await(DURATION.toMillis() / 3, TimeUnit.MILLISECONDS)) {
                tryExtend();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized boolean tryExtend() {
        LeaseRecord record = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(System.currentTimeMillis() + DURATION.toMillis())
                .setMaxRank(maxRank)
                .build();
        return closed.getCount() > 0 && tryWrite(new Mutation.Put(kind.getKey(), record.toByteString()));
    }

    private boolean tryWrite(Mutation mutation) {
        try {
            List<Condition> conditions = List.of(new Condition.VersionEquals(kind.getKey(), cellVersion));
            if (context.writeMetadata(pool, conditions, List.of(mutation)) instanceof WriteResult.Applied applied) {
                cellVersion = applied.version();
                return true;
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("cannot write the {} lease of pool {}, which will expire", kind, pool, e);
        }
        return false;
    }
}
