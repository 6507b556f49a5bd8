package dev.packtable.store.maintenance;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.maintenance.Compactor.Mode;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.Segment;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs compaction and GC on one pool, under its leases. Thread-safe. */
record PoolMaintenance(Pools pools, StoreRuntime runtime, PoolId poolId, Compactor compactor) {
    private static final Logger LOG = LoggerFactory.getLogger(PoolMaintenance.class);
    private static final double AUTOMATIC_GARBAGE_FRACTION = 0.1;

    boolean isCompactionDue(Pool pool) {
        return !CompactionPolicy.selectDue(
                        runtime, pool.getManifest().getSegments(), /* claimedRank= */ 0, compactor.getMaxObjectCount())
                .isEmpty();
    }

    /**
     * Runs the compactions that are due, and ends with the first major one. If the major lease is taken, that one runs
     * without a delta search, during which new segments would accumulate and throttle pushes.
     *
     * @param beforeMajor should let another thread run the minor compactions that become due during the major one
     */
    void compactWhileDue(Runnable beforeMajor) {
        if (selectUnclaimedInputs(readWithMajorLease()).isEmpty()) {
            return;
        }
        Lease.tryAcquire(pools.getMetadata(), runtime, poolId, Lease.Kind.MINOR).ifPresent(lease -> {
            try (lease) {
                Pool pool;
                List<SegmentEntry> inputs;
                boolean isMajor;
                do {
                    PoolRead read = readWithMajorLease();
                    pool = read.pool();
                    inputs = selectUnclaimedInputs(read);
                    isMajor = CompactionPolicy.isMajor(
                            runtime, inputs, pool.getManifest().getSegments());
                } while (!(isMajor && tryRunMajor(lease, beforeMajor))
                        && compactReadable(pool, inputs, isMajor ? Mode.NO_DELTA_SEARCH : Mode.DEFAULT));
            }
        });
    }

    /**
     * Runs GC if refs have lost history or a GC was interrupted. Deletes a pool that has no members. Returns false if GC is
     * still due, because of other maintenance.
     */
    boolean collectIfDue() {
        RangeQuery anyMember = new RangeQuery(PoolCell.REPOSITORY.getRange(), 0, 1);
        PoolRead read =
                pools.read(poolId, anyMember, PoolCell.GARBAGE.createQuery()).orElse(null);
        if (read == null) {
            return true;
        }
        if (read.cells().list(PoolCell.REPOSITORY).isEmpty()) {
            // A callback may still read the quarantine of a repository that was detached.
            boolean isUnused = OpenQuarantines.listCells(read.pool()).isEmpty();
            if (isUnused) {
                deletePool(read.pool());
            }
            return isUnused;
        }
        if (read.cells().list(PoolCell.GARBAGE).isEmpty()
                && !read.pool().getManifest().getEpoch().hasCondemned()) {
            return true;
        }
        return Lease.tryAcquire(pools.getMetadata(), runtime, poolId, Lease.Kind.MAJOR)
                .map(lease -> {
                    try (lease) {
                        collectGarbage(/* isRequested= */ false);
                        return finishCollection(lease, Mode.DEFAULT, ProgressListener.NONE);
                    }
                })
                .orElse(false);
    }

    /** Returns the number of objects that GC removed, which include those that only a retained source reached. */
    int runOnRequest(boolean shouldCollect, boolean shouldCompact, ProgressListener progress) {
        if (!shouldCollect && !shouldCompact) {
            return 0;
        }
        try (Lease lease = Lease.acquire(pools.getMetadata(), runtime, poolId, Lease.Kind.MAJOR)) {
            if (shouldCollect) {
                new RetainedSources(pools).discardAll(poolId);
            }
            int removedCount = shouldCollect ? collectGarbage(/* isRequested= */ true) : 0;
            if (shouldCompact) {
                Backoff backoff = new Backoff(runtime, "the compaction");
                while (!compactClaimed(lease, progress)) {
                    backoff.awaitRetry();
                }
            }
            if (shouldCollect) {
                Backoff backoff = new Backoff(runtime, "GC");
                while (!finishCollection(lease, Mode.ERASE, progress)) {
                    backoff.awaitRetry();
                }
            }
            return removedCount;
        }
    }

    private int collectGarbage(boolean isRequested) {
        for (Backoff backoff = new Backoff(runtime, "GC"); ; backoff.awaitRetry()) {
            try {
                return new GarbageCollector(readPool()).collect(isRequested);
            } catch (GarbageCollector.PreemptedException _) {
                LOG.debug("other maintenance of pool {} preempted GC", poolId);
            }
        }
    }

    private List<SegmentEntry> selectUnclaimedInputs(PoolRead read) {
        long claimedRank = Lease.findActive(runtime, Lease.Kind.MAJOR.selectCells(read.cells()))
                .map(LeaseRecord::getMaxRank)
                .orElse(0L);
        return CompactionPolicy.selectDue(
                runtime, read.pool().getManifest().getSegments(), claimedRank, compactor.getMaxObjectCount());
    }

    /**
     * Exchanges {@code minorLease} for the major one, so that no running minor compaction replaces an input and wastes the
     * work. It uses this thread, since a task that waited for another one with the lease would block GC on request.
     */
    private boolean tryRunMajor(Lease minorLease, Runnable beforeMajor) {
        Optional<Lease> majorLease = Lease.tryAcquire(pools.getMetadata(), runtime, poolId, Lease.Kind.MAJOR);
        majorLease.ifPresent(lease -> {
            try (lease) {
                minorLease.close();
                beforeMajor.run();
                Pool pool = readPool();
                compactReadable(
                        pool,
                        CompactionPolicy.selectDue(
                                runtime,
                                lease.listClaimedSegments(pool),
                                /* claimedRank= */ 0,
                                compactor.getMaxObjectCount()),
                        Mode.DEFAULT);
            }
        });
        return majorLease.isPresent();
    }

    /** Returns whether all {@code inputs} were compacted. If one has lost or invalid data, the newer ones are merged. */
    private boolean compactReadable(Pool pool, List<SegmentEntry> inputs, Mode mode) {
        try {
            return inputs.size() > 1 && compactor.compact(pool, inputs, mode, ProgressListener.NONE);
        } catch (DataLossException | IllegalStateException | InvalidRequestException e) {
            LOG.error("cannot compact {} segments of pool {}; run verify: {}", inputs.size(), poolId, e.getMessage());
            compactReadable(pool, inputs.subList(inputs.size() / 2, inputs.size()), mode);
            return false;
        }
    }

    private boolean compactClaimed(Lease lease, ProgressListener progress) {
        Pool pool = readPool();
        List<SegmentEntry> inputs =
                CompactionPolicy.selectLargestMergeable(lease.listClaimedSegments(pool), compactor.getMaxObjectCount());
        return inputs.isEmpty() || compactor.compact(pool, inputs, progress);
    }

    /**
     * Rewrites each segment with enough garbage for {@code mode}, the newest first, which frees older delta bases.
     * Returns false if another compaction replaced one of them first. GC stays due until this has succeeded.
     */
    private boolean finishCollection(Lease lease, Mode mode, ProgressListener progress) {
        double minFraction = mode == Mode.ERASE ? 0 : AUTOMATIC_GARBAGE_FRACTION;
        // A push during the GC can have a delta base that has died since.
        List<SegmentEntry> entries =
                mode == Mode.ERASE ? readPool().getManifest().getSegments() : lease.listClaimedSegments(readPool());
        for (SegmentEntry entry : entries.reversed()) {
            Pool pool = readPool();
            Segment segment = pool.getSegment(entry);
            int deadCount = RoaringBitmap.andCardinality(
                    pool.getDead(), RoaringBitmap.or(segment.getNumbers(), segment.getExternalBases()));
            if (deadCount > minFraction * entry.record().getObjectCount()
                    && !(pool.getManifest().getSegments().contains(entry)
                            && compactor.compact(pool, List.of(entry), mode, progress))) {
                return false;
            }
        }
        Mutation clearFlag = new Mutation.Delete(PoolCell.GARBAGE.getRange(), lease.getStartVersion());
        pools.getMetadata().write(poolId, List.of(), List.of(clearFlag));
        return true;
    }

    /** Only a tablet recovery can give a pool without members one again. The sweep deletes its index cells. */
    private void deletePool(Pool pool) {
        pools.getMetadata().checkSchema(poolId);
        Condition hasNoMember = new Condition.NoneNewer(PoolCell.REPOSITORY.getRange(), 0);
        pools.getMetadata().write(pool.getId(), List.of(hasNoMember), List.of(Mutation.deleteRange(KeyRange.ALL)));
    }

    private Pool readPool() {
        return readWithMajorLease().pool();
    }

    private PoolRead readWithMajorLease() {
        return pools.readOrThrow(poolId, RangeQuery.ofKey(Lease.Kind.MAJOR.getKey()));
    }
}
