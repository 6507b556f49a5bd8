package dev.packtable.store.maintenance;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.maintenance.Compactor.Mode;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.Segment;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs compaction and GC on one pool, under its leases. Thread-safe. */
public record PoolMaintenance(
        StoreServices services,
        StoreRuntime runtime,
        PoolId poolId,
        Compactor compactor,
        HistoryRetention retention,
        MajorLeaseQueue leaseQueue) {
    private static final Logger LOG = LoggerFactory.getLogger(PoolMaintenance.class);
    private static final double AUTOMATIC_GARBAGE_FRACTION = 0.1;

    boolean isCompactionDue(ObjectLoader loader) {
        return !CompactionPolicy.selectDue(
                        runtime, loader.getManifest().getSegments(), _ -> true, compactor.getMaxObjectCount())
                .isEmpty();
    }

    /** See {@link DueCompactions#compactWhileDue}. */
    void compactWhileDue(Runnable beforeMajor) {
        new DueCompactions(services, runtime, poolId, compactor).compactWhileDue(beforeMajor);
    }

    /**
     * Runs GC if refs have lost history or a GC was interrupted. Deletes a pool that has no members, not even retained ones. Returns false if GC is
     * still due, because of other maintenance.
     */
    boolean collectIfDue() {
        RangeQuery anyMember = new RangeQuery(PoolCell.REPOSITORY.getRange(), 0, 1);
        PoolRead read = services.readPool(
                        poolId,
                        anyMember,
                        new RangeQuery(PoolCell.DELETED_REPOSITORY.getRange(), 0, 1),
                        PoolCell.GARBAGE.createQuery(),
                        PoolCell.DETACH_SOURCE.createQuery())
                .orElse(null);
        if (read == null) {
            return true;
        }
        if (read.cells().list(PoolCell.REPOSITORY).isEmpty()
                && read.cells().list(PoolCell.DELETED_REPOSITORY).isEmpty()) {
            // A callback may still read the quarantine of a repository that was detached.
            boolean isUnused = OpenQuarantines.listCells(runtime, services.metadata(), read.loader())
                    .isEmpty();
            if (isUnused) {
                deletePool(read.loader());
            }
            return isUnused;
        }
        if (read.cells().list(PoolCell.GARBAGE).isEmpty()
                && !read.loader().getManifest().getControl().hasGcCandidates()) {
            return true;
        }
        // A detach can outlast its lease, and between its rounds the copy's ref log does not name all retained history.
        if (read.cells().find(PoolCell.DETACH_SOURCE).isPresent()) {
            return false;
        }
        return Lease.tryAcquire(services.metadata(), runtime, poolId, Lease.Kind.MAJOR)
                .map(lease -> {
                    try (lease) {
                        collectGarbage(/* isRequested= */ false);
                        return finishCollection(lease, Mode.DEFAULT, ProgressListener.NONE);
                    }
                })
                .orElse(false);
    }

    /** Returns the number of objects that GC removed, which include those that only a retained source reached. */
    public int runOnRequest(boolean shouldCollect, boolean shouldCompact, ProgressListener progress) {
        return runOnRequest(shouldCollect, shouldCompact, progress, () -> {});
    }

    /** Runs {@code afterCompaction} under the same lease, if {@code shouldCompact}. */
    int runOnRequest(
            boolean shouldCollect, boolean shouldCompact, ProgressListener progress, Runnable afterCompaction) {
        if (!shouldCollect && !shouldCompact) {
            return 0;
        }
        try (Lease lease = acquireMajorLease()) {
            if (shouldCollect) {
                new RetainedSources(services).discardAll(poolId);
            }
            int removedCount = shouldCollect ? collectGarbage(/* isRequested= */ true) : 0;
            if (shouldCompact) {
                PoolTransaction.run(runtime, "the compaction", _ -> compactClaimed(lease, progress));
            }
            if (shouldCollect) {
                PoolTransaction.run(runtime, "GC", _ -> finishCollection(lease, Mode.ERASE, progress));
            }
            compactor.deletions().add(readPool().getSnapshot(), StaticPackCell.listStaleKeys(services, poolId));
            if (shouldCompact) {
                afterCompaction.run();
            }
            return removedCount;
        }
    }

    /** Waits until no other GC, detach or large compaction of the pool is running. */
    public Lease acquireMajorLease() {
        return leaseQueue.acquire(poolId);
    }

    private int collectGarbage(boolean isRequested) {
        return PoolTransaction.call(runtime, "GC", _ -> {
            try {
                return Optional.of(new GarbageCollector(services, readPool(), retention).collect(isRequested));
            } catch (GarbageCollector.PreemptedException _) {
                LOG.debug("other maintenance of pool {} preempted GC", poolId);
                return Optional.empty();
            }
        });
    }

    private boolean compactClaimed(Lease lease, ProgressListener progress) {
        ObjectLoader loader = readPool();
        List<SegmentEntry> inputs = CompactionPolicy.selectLargestMergeable(
                lease.listClaimedSegments(loader), compactor.getMaxObjectCount());
        return inputs.isEmpty() || compactor.compact(loader, inputs, progress);
    }

    /**
     * Rewrites each segment with enough garbage for {@code mode}, the newest first, which frees older delta bases.
     * Returns false if another compaction replaced one of them first. GC stays due until this has succeeded.
     */
    private boolean finishCollection(Lease lease, Mode mode, ProgressListener progress) {
        double minFraction = mode == Mode.ERASE ? 0 : AUTOMATIC_GARBAGE_FRACTION;
        ObjectLoader initial = readPool();
        // A push during the GC can have a delta base that has died since.
        List<SegmentEntry> entries =
                mode == Mode.ERASE ? initial.getManifest().getSegments() : lease.listClaimedSegments(initial);
        initial.loadSegments(entries);
        for (SegmentEntry entry : entries.reversed()) {
            Segment segment = initial.getSegment(entry);
            int deadCount = RoaringBitmap.andCardinality(
                    initial.getDead(), RoaringBitmap.or(segment.getNumbers(), segment.getExternalBases()));
            if (deadCount > minFraction * entry.record().getObjectCount()) {
                ObjectLoader loader = readPool();
                if (!loader.getManifest().getSegments().contains(entry)
                        || !compactor.compact(loader, List.of(entry), mode, progress)) {
                    return false;
                }
            }
        }
        Mutation clearFlag = new Mutation.Delete(PoolCell.GARBAGE.getRange(), lease.getStartVersion());
        services.metadata().write(poolId, List.of(), List.of(clearFlag));
        return true;
    }

    /** Only a tablet recovery can give a pool without members one again. The sweep deletes its index cells. */
    private void deletePool(ObjectLoader loader) {
        services.metadata().checkSchema(poolId);
        List<Condition> hasNoMember = List.of(
                new Condition.NoneNewer(PoolCell.REPOSITORY.getRange(), 0),
                new Condition.NoneNewer(PoolCell.DELETED_REPOSITORY.getRange(), 0));
        services.metadata().write(loader.getPoolId(), hasNoMember, List.of(Mutation.deleteRange(KeyRange.ALL)));
    }

    private ObjectLoader readPool() {
        return services.readPoolOrThrow(poolId).loader();
    }
}
