package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.pool.LeaseRecords;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.KeyScan;
import dev.packtable.table.CellKey;
import dev.packtable.table.Condition;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cells that no metadata refers to: those of failed pushes, dropped segments, replaced snapshots and deleted
 * pools. Not thread-safe. One instance makes one pass.
 *
 * <p>An unreferenced write may still be writing. One pass records the pool's version; the next makes that the write
 * floor, after which such a write can never be published, and only then are its cells garbage.
 */
final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
    private static final ByteString SWEEP_KEY = ByteString.copyFromUtf8("sweep");

    private final Tables tables;
    private final StoreServices services;
    private final StoreRuntime runtime;
    private final Set<WriteId> garbageWrites = new HashSet<>();

    /** Decided together with the writes, so that index cells get the grace period too. */
    private final Map<PoolId, Predicate<IndexCell>> garbageIndexCells = new HashMap<>();

    /** The version that each pool with garbage had before that was decided. Only cells of these pools are deleted. */
    private final Map<PoolId, Long> decisionVersions = new HashMap<>();

    Sweeper(Tables tables, StoreServices services, StoreRuntime runtime) {
        this.tables = tables;
        this.runtime = runtime;
        this.services = services;
    }

    /** Returns whether this pass should run: no other front end has started one within the sweep interval. */
    boolean tryClaimPass(Duration interval) {
        MetadataTable metadata = tables.metadata();
        Optional<VersionedCell> cell = metadata.readCell(SWEEP_KEY, SWEEP_KEY);
        LeaseRecord claim = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(runtime.getEpochMillis() + interval.toMillis())
                .build();
        Condition unclaimed = new Condition.VersionEquals(
                SWEEP_KEY, cell.map(VersionedCell::version).orElse(0L));
        return LeaseRecords.findActive(runtime, cell.stream().toList(), interval)
                        .isEmpty()
                && metadata.write(
                                SWEEP_KEY,
                                List.of(unclaimed),
                                List.of(new Mutation.Put(SWEEP_KEY, claim.toByteString())))
                        .isApplied();
    }

    /** Decides what is garbage, and returns every pool that has chunks. */
    Set<PoolId> findGarbage() {
        Map<PoolId, Set<WriteId>> writesByPool = new HashMap<>();
        KeyScan.readPages(tables.chunks(), KeyRange.ALL)
                .flatMap(List::stream)
                .map(key -> WriteId.parse(key.column()))
                .forEach(writeId -> writesByPool
                        .computeIfAbsent(writeId.pool(), _ -> new HashSet<>())
                        .add(writeId));
        writesByPool.forEach((pool, writes) -> {
            try {
                findGarbageWrites(pool, writes);
            } catch (UnavailableException | UnknownOutcomeException e) {
                logSkippedPool(pool, e);
            } catch (DataLossException | IllegalStateException e) {
                runtime.getMetrics().counter("packtable.maintenance.failures").increment();
                LOG.error("cannot sweep pool {}: {}", pool, e.getMessage());
            }
        });
        return writesByPool.keySet();
    }

    /** Deletes the garbage. The caller first waits for the grace period, since readers may still use it. */
    void deleteGarbage() {
        if (!garbageWrites.isEmpty()) {
            // Index cells go first: a pool is found only through its chunks.
            garbageIndexCells.forEach((pool, isGarbage) -> deleteCells(
                    tables.objectIndex(),
                    KeyRange.ofPrefix(pool.toBytes()),
                    _ -> pool,
                    key -> isGarbage.test(IndexCell.parse(pool, key))));
            deleteCells(
                    tables.chunks(),
                    KeyRange.ALL,
                    key -> WriteId.parse(key.column()).pool(),
                    key -> garbageWrites.contains(WriteId.parse(key.column())));
        }
    }

    private void findGarbageWrites(PoolId poolId, Set<WriteId> writes) {
        PoolMetadata metadata = services.metadata();
        writes.removeAll(metadata.readReferencedWrites(poolId));
        if (writes.isEmpty()) {
            return;
        }
        metadata.checkSchema(poolId);
        long version = metadata.read(poolId, PoolCell.CONTROL.createQuery()).getVersion();
        // A detach stores a chunk before it creates its pool, so an absent pool can still gain later writes.
        long absentPoolFloor = version + 1;
        services.readPool(
                        poolId,
                        PoolCell.SWEEP.createQuery(),
                        PoolCell.LEASE.createQuery(),
                        PoolCell.QUARANTINE.createQuery(),
                        PoolCell.QUARANTINE_PROBE.createQuery())
                .ifPresent(this::raiseWriteFloor);
        Optional<ObjectLoader> loader = services.readPool(poolId).map(PoolRead::loader);
        long floor = loader.map(found -> found.getManifest().getControl().getWriteFloor())
                .orElse(absentPoolFloor);
        // Read after the floor: a write below it that is unreferenced now stays so.
        writes.removeAll(metadata.readReferencedWrites(poolId));
        writes.removeIf(writeId -> writeId.startVersion() >= floor);
        if (!writes.isEmpty()) {
            loader.ifPresent(found -> new PoolMembers(services, poolId)
                    .forEach(new ConsistencyCheck(services.runtime(), found)::checkMember));
            RoaringBitmap live = loader.map(ObjectLoader::listLiveNumbers).orElseGet(RoaringBitmap::new);
            garbageIndexCells.put(
                    poolId,
                    cell -> cell.writeId().startVersion() < floor
                            && !live.contains(cell.object().number()));
            garbageWrites.addAll(writes);
            decisionVersions.put(poolId, version);
            runtime.recordPath(loader.isPresent() ? RarePath.SWEEP_OF_LIVE_POOL : RarePath.SWEEP_OF_ABSENT_POOL);
        }
    }

    private void raiseWriteFloor(PoolRead read) {
        ControlRecord control = read.loader().getManifest().getControl();
        PoolWrite write =
                new PoolWrite(services, read.loader().getSnapshot()).put(PoolCell.SWEEP.getKey(), ByteString.EMPTY);
        // Maintenance can take longer than the sweep interval, and would start again after each fence.
        long maxFloor = read.cells().list(PoolCell.LEASE).stream()
                .flatMap(cell -> Lease.findActive(services.runtime(), List.of(cell)).stream())
                .mapToLong(LeaseRecord::getMaxRank)
                .min()
                .orElse(Long.MAX_VALUE);
        for (VersionedCell previousSweep : read.cells().list(PoolCell.SWEEP)) {
            long floor = Math.max(control.getWriteFloor(), Math.min(previousSweep.version(), maxFloor));
            write.putControl(control.toBuilder().setWriteFloor(floor))
                    .add(new Mutation.Delete(PoolCell.SEGMENT_FENCE.getRange(), floor));
            OpenQuarantines.createCleanup(services.runtime(), read, floor).forEach(write::add);
        }
        write.tryCommit();
    }

    private void deleteCells(
            ContentTable table, KeyRange rows, Function<CellKey, PoolId> poolOf, Predicate<CellKey> isGarbage) {
        KeyScan.readPages(table, rows).forEach(keys -> {
            List<CellKey> garbage = new ArrayList<>(keys);
            garbage.removeIf(isGarbage.negate());
            long fence = table.getDeletionFence();
            garbage.stream().map(poolOf).distinct().forEach(this::confirmDecision);
            garbage.removeIf(key -> !decisionVersions.containsKey(poolOf.apply(key)));
            table.delete(garbage, fence);
            runtime.getMetrics().counter("packtable.maintenance.swept.cells").increment(garbage.size());
        });
    }

    /** Leaves {@code pool} to the next pass, unless the writes that made its cells garbage still hold. */
    private void confirmDecision(PoolId pool) {
        Long version = decisionVersions.remove(pool);
        try {
            if (version != null && !services.metadata().wasRecoveredSince(pool, version)) {
                decisionVersions.put(pool, version);
            }
        } catch (UnavailableException e) {
            logSkippedPool(pool, e);
        }
    }

    private void logSkippedPool(PoolId pool, RuntimeException failure) {
        runtime.getMetrics().counter("packtable.maintenance.failures").increment();
        LOG.info("the sweep skips pool {}: {}", pool, failure.getMessage());
    }
}
