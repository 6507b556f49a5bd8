package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.LeaseRecords;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A renewed claim on one kind of maintenance of a pool. It only avoids wasted work: safety comes from the conditions of
 * each write, so it does not rest on clocks.
 */
public final class Lease implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Lease.class);
    private static final Duration DURATION = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Outlasts the major compaction of a large pool. */
    private static final Duration ACQUISITION_TIMEOUT = Duration.ofHours(1);

    /** Minor work goes on during major work, on the segments published since that began. It can have several leases. */
    enum Kind {
        MINOR(0),
        MAJOR(1),
        INDEX_REBUILD(2),
        /** Suffix 3 belongs to {@code PushPause}. */
        OVERLAY_MERGE(4);

        private final long keySuffix;

        Kind(long keySuffix) {
            this.keySuffix = keySuffix;
        }

        ByteString getKey() {
            return PoolCell.LEASE.getKey(keySuffix);
        }

        RangeQuery createQuery() {
            return PoolCell.LEASE.createQuery(keySuffix);
        }

        List<VersionedCell> selectCells(PoolCells cells) {
            return cells.list(PoolCell.LEASE, keySuffix);
        }
    }

    private final PoolMetadata metadata;
    private final StoreRuntime runtime;
    private final PoolId pool;
    private final Kind kind;
    private final ByteString key;

    /** Has all fields but the expiry. */
    private final LeaseRecord claim;

    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final Mutex mutex;
    private long cellVersion;

    private Lease(
            PoolMetadata metadata, StoreRuntime runtime, PoolId pool, Kind kind, ByteString key, LeaseRecord claim) {
        this.metadata = metadata;
        this.runtime = runtime;
        mutex = new Mutex(runtime);
        this.pool = pool;
        this.kind = kind;
        this.key = key;
        this.claim = claim;
    }

    /** All maintenance takes a lease first, so this also refuses a pool that a later release has written to. */
    static Optional<Lease> tryAcquire(PoolMetadata metadata, StoreRuntime runtime, PoolId pool, Kind kind) {
        metadata.checkSchema(pool);
        PoolCells read = metadata.read(pool, RangeQuery.ofKey(kind.getKey()));
        if (findActive(runtime, kind.selectCells(read)).isPresent()) {
            return Optional.empty();
        }
        LeaseRecord claim =
                LeaseRecord.newBuilder().setMaxRank(read.getVersion()).build();
        return new Lease(metadata, runtime, pool, kind, kind.getKey(), claim).tryStart(read, List.of());
    }

    /**
     * Leases the ranks of {@code inputs}, unless a compaction has started or replaced them since {@code read}, which has the cells of
     * {@link Kind#MINOR}.
     */
    static Optional<Lease> tryAcquireMinor(
            PoolMetadata metadata, StoreRuntime runtime, PoolId pool, PoolCells read, List<SegmentEntry> inputs) {
        metadata.checkSchema(pool);
        Set<ByteString> activeKeys = Kind.MINOR.selectCells(read).stream()
                .filter(cell -> findActive(runtime, List.of(cell)).isPresent())
                .map(VersionedCell::key)
                .collect(Collectors.toSet());
        ByteString key = Kind.MINOR.getKey();
        for (long slot = 1; activeKeys.contains(key); slot++) {
            key = PoolCell.LEASE.getKey(Kind.MINOR.keySuffix, slot);
        }
        LeaseRecord claim = LeaseRecord.newBuilder()
                .setMaxRank(read.getVersion())
                .setFirstInputRank(inputs.getFirst().getMinRank())
                .setLastInputRank(inputs.getLast().getMaxRank())
                .build();
        return new Lease(metadata, runtime, pool, Kind.MINOR, key, claim)
                .tryStart(
                        read,
                        List.of(
                                new Condition.NoneNewer(
                                        new KeyRange(Kind.MINOR.getKey(), Kind.INDEX_REBUILD.getKey()),
                                        read.getVersion()),
                                new Condition.VersionEquals(
                                        inputs.getFirst().key(),
                                        inputs.getFirst().version())));
    }

    /** Returns whether the holder of {@code minorLease} may replace {@code segment}. */
    static boolean covers(LeaseRecord minorLease, SegmentEntry segment) {
        return minorLease.getLastInputRank() == 0
                || (minorLease.getFirstInputRank() <= segment.getMinRank()
                        && segment.getMinRank() <= minorLease.getLastInputRank());
    }

    private Optional<Lease> tryStart(PoolCells read, List<Condition> conditions) {
        cellVersion = kind.selectCells(read).stream()
                .filter(cell -> cell.key().equals(key))
                .findFirst()
                .map(VersionedCell::version)
                .orElse(0L);
        try {
            if (!writeIfUnchanged(createExtension(), conditions)) {
                return Optional.empty();
            }
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("cannot acquire the " + kind + " lease of pool " + pool, e);
        }
        runtime.startIoTask(this::renewUntilClosed);
        return Optional.of(this);
    }

    /** Throws {@link UnavailableException} after {@link #ACQUISITION_TIMEOUT}, or once the request is cancelled. */
    static Lease acquire(PoolMetadata metadata, StoreRuntime runtime, PoolId pool, Kind kind) {
        return acquire(metadata, runtime, pool, kind, () -> true);
    }

    /** Polls the table only while {@code shouldPoll} returns true. */
    static Lease acquire(
            PoolMetadata metadata, StoreRuntime runtime, PoolId pool, Kind kind, BooleanSupplier shouldPoll) {
        long startNanos = runtime.getMonotonicNanos();
        while (runtime.getMonotonicNanos() - startNanos < ACQUISITION_TIMEOUT.toNanos()) {
            Optional<Lease> lease =
                    shouldPoll.getAsBoolean() ? tryAcquire(metadata, runtime, pool, kind) : Optional.empty();
            if (lease.isPresent()) {
                return lease.get();
            }
            Tasks.sleep(runtime, POLL_INTERVAL);
            RequestCancellation.checkCancelled();
        }
        throw new UnavailableException("other maintenance of pool " + pool + " did not end within "
                + ACQUISITION_TIMEOUT.toMinutes() + " minutes");
    }

    static Optional<LeaseRecord> findActive(StoreRuntime runtime, List<VersionedCell> cells) {
        return LeaseRecords.findActive(runtime, cells, DURATION);
    }

    /** Returns the version of the pool just before this lease was acquired. */
    long getStartVersion() {
        return claim.getMaxRank();
    }

    /** Returns the segments of {@code current} that were published before this lease was acquired. */
    List<SegmentEntry> listClaimedSegments(ObjectLoader current) {
        return current.getManifest().getSegments().stream()
                .filter(segment -> segment.getMinRank() <= claim.getMaxRank())
                .toList();
    }

    @Override
    public void close() {
        if (closed.complete(true)) {
            mutex.callLocked(() -> tryWrite(Mutation.deleteKey(key)));
        }
    }

    private void renewUntilClosed() {
        while (!Tasks.awaitCompletion(runtime, closed, DURATION.dividedBy(3))) {
            mutex.callLocked(() -> !closed.isDone() && tryWrite(createExtension()));
        }
    }

    private Mutation createExtension() {
        LeaseRecord record = claim.toBuilder()
                .setExpiryEpochMillis(runtime.getEpochMillis() + DURATION.toMillis())
                .build();
        return new Mutation.Put(key, record.toByteString());
    }

    private boolean tryWrite(Mutation mutation) {
        try {
            return writeIfUnchanged(mutation, List.of())
                    || (tryRefreshCellVersion() && writeIfUnchanged(mutation, List.of()));
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("cannot write the {} lease of pool {}, which will expire", kind, pool, e);
            return false;
        }
    }

    /** Finds a renewal whose outcome was unknown. A later holder's record has a higher rank. */
    private boolean tryRefreshCellVersion() {
        Optional<VersionedCell> ownCell = metadata.read(pool, RangeQuery.ofKey(key)).listAll().stream()
                .filter(cell -> PoolCell.LEASE.decode(cell).getMaxRank() == claim.getMaxRank())
                .findFirst();
        ownCell.ifPresent(cell -> cellVersion = cell.version());
        return ownCell.isPresent();
    }

    private boolean writeIfUnchanged(Mutation mutation, List<Condition> otherConditions) {
        List<Condition> conditions = new ArrayList<>(otherConditions);
        conditions.add(new Condition.VersionEquals(key, cellVersion));
        if (metadata.write(pool, conditions, List.of(mutation)) instanceof WriteResult.Applied applied) {
            cellVersion = applied.version();
            return true;
        }
        return false;
    }
}
