package dev.packtable.store.maintenance;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.maintenance.Compactor.Mode;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.DataLossException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compactions that are due in one pool. Thread-safe. Each holds a lease on the ranks of its inputs, so from cluster
 * version 4 several processes compact a busy pool at once.
 */
record DueCompactions(StoreServices services, StoreRuntime runtime, PoolId poolId, Compactor compactor) {
    private static final Logger LOG = LoggerFactory.getLogger(DueCompactions.class);

    private static final int MAX_MINOR_LEASE_COUNT = 32;

    /**
     * Ends with the first major compaction. If the major lease is taken, a long one runs without a delta search, during which new
     * segments would accumulate and throttle pushes.
     *
     * @param beforeMajor should let another thread run the minor compactions that become due during the major one
     */
    void compactWhileDue(Runnable beforeMajor) {
        while (true) {
            PoolRead read = readWithLeases();
            List<LeaseRecord> minorLeases = listActiveLeases(read, Lease.Kind.MINOR);
            long claimedRank = listActiveLeases(read, Lease.Kind.MAJOR).stream()
                    .mapToLong(LeaseRecord::getMaxRank)
                    .max()
                    .orElse(0);
            List<SegmentEntry> inputs =
                    selectInputs(read.loader(), minorLeases, segment -> segment.getMinRank() > claimedRank);
            if (inputs.isEmpty() || minorLeases.size() >= getMaxMinorLeaseCount()) {
                return;
            }
            boolean isMajor = CompactionPolicy.isMajor(
                    runtime, inputs, read.loader().getManifest().getSegments());
            boolean isSaturated = CompactionPolicy.isSaturated(
                    runtime, read.loader().getManifest().getSegments());
            if (isMajor && claimedRank == 0 && tryRunMajor(beforeMajor, isSaturated ? Mode.COPY : Mode.DEFAULT)) {
                return;
            }
            if (!minorLeases.isEmpty()) {
                runtime.recordPath(RarePath.MINOR_COMPACTIONS_OVERLAP);
            }
            Mode unsaturatedMode = isMajor ? Mode.NO_DELTA_SEARCH : Mode.DEFAULT;
            if (!tryRunMinor(read, inputs, isSaturated ? Mode.COPY : unsaturatedMode)) {
                return;
            }
        }
    }

    private boolean tryRunMinor(PoolRead read, List<SegmentEntry> inputs, Mode mode) {
        return Lease.tryAcquireMinor(services.metadata(), runtime, poolId, read.cells(), inputs)
                .map(lease -> {
                    try (lease) {
                        return compactReadable(read.loader(), inputs, mode);
                    }
                })
                .orElse(false);
    }

    /** It uses this thread, since a task that waited for another one with the lease would block GC on request. */
    private boolean tryRunMajor(Runnable beforeMajor, Mode mode) {
        Optional<Lease> majorLease = Lease.tryAcquire(services.metadata(), runtime, poolId, Lease.Kind.MAJOR);
        majorLease.ifPresent(lease -> {
            try (lease) {
                beforeMajor.run();
                PoolRead read = readWithLeases();
                compactReadable(
                        read.loader(),
                        selectInputs(
                                read.loader(),
                                listActiveLeases(read, Lease.Kind.MINOR),
                                segment -> segment.getMinRank() <= lease.getStartVersion()),
                        mode);
            }
        });
        return majorLease.isPresent();
    }

    private List<SegmentEntry> selectInputs(
            ObjectLoader loader, List<LeaseRecord> minorLeases, Predicate<SegmentEntry> isAllowed) {
        return CompactionPolicy.selectDue(
                runtime,
                loader.getManifest().getSegments(),
                isAllowed.and(segment -> minorLeases.stream().noneMatch(lease -> Lease.covers(lease, segment))),
                compactor.getMaxObjectCount());
    }

    /** Returns whether all {@code inputs} were compacted. If one has lost or invalid data, the newer ones are merged. */
    private boolean compactReadable(ObjectLoader loader, List<SegmentEntry> inputs, Mode mode) {
        try {
            return inputs.size() > 1 && compactor.compact(loader, inputs, mode, ProgressListener.NONE);
        } catch (DataLossException | IllegalStateException | InvalidRequestException e) {
            LOG.error("cannot compact {} segments of pool {}; run verify: {}", inputs.size(), poolId, e.getMessage());
            compactReadable(loader, inputs.subList(inputs.size() / 2, inputs.size()), mode);
            return false;
        }
    }

    private int getMaxMinorLeaseCount() {
        return services.metadata().isEnabled(ClusterVersion.V4) ? MAX_MINOR_LEASE_COUNT : 1;
    }

    private List<LeaseRecord> listActiveLeases(PoolRead read, Lease.Kind kind) {
        return kind.selectCells(read.cells()).stream()
                .flatMap(cell -> Lease.findActive(runtime, List.of(cell)).stream())
                .toList();
    }

    private PoolRead readWithLeases() {
        return services.readPoolOrThrow(poolId, Lease.Kind.MINOR.createQuery(), Lease.Kind.MAJOR.createQuery());
    }
}
