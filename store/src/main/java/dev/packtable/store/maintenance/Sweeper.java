package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolReferences;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.support.KeyScan;
import dev.packtable.table.CellKey;
import dev.packtable.table.Condition;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cells that no metadata refers to: those of failed pushes, dropped segments, replaced snapshots and deleted
 * pools. Not thread-safe. One instance makes one pass.
 *
 * <p>An unreferenced owner may still be writing. One pass records the pool's version; the next makes that the owner
 * floor, after which such an owner can never be published, and only then are its cells garbage.
 */
final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
    private static final ByteString SWEEP_KEY = ByteString.copyFromUtf8("sweep");

    private final StoreContext context;
    private final Set<OwnerId> garbageOwners = new HashSet<>();

    /** Decided together with the owners, so that index cells get the grace period too. */
    private final Map<PoolId, Predicate<IndexCell>> garbageIndexCells = new HashMap<>();

    Sweeper(StoreContext context) {
        this.context = context;
    }

    /** Returns whether this pass should run: no other front end has started one within the sweep interval. */
    boolean tryClaimPass() {
        MetadataTable metadata = context.tables().metadata();
        Optional<VersionedCell> cell = metadata.readCell(SWEEP_KEY, SWEEP_KEY);
        LeaseRecord claim = LeaseRecord.newBuilder()
                .setExpiryEpochMillis(System.currentTimeMillis()
                        + context.options().sweepInterval().toMillis())
                .build();
        Condition unclaimed = new Condition.VersionEquals(
                SWEEP_KEY, cell.map(VersionedCell::version).orElse(0L));
        return Lease.findActive(cell.stream().toList(), context.options().sweepInterval())
                        .isEmpty()
                && metadata.write(
                                SWEEP_KEY,
                                List.of(unclaimed),
                                List.of(new Mutation.Put(SWEEP_KEY, claim.toByteString())))
                        .isApplied();
    }

    /** Decides what is garbage, and returns every pool that has chunks. */
    Set<PoolId> findGarbage() {
        Map<PoolId, Set<OwnerId>> ownersByPool = new HashMap<>();
        KeyScan.readPages(context.tables().chunks(), KeyRange.ALL)
                .flatMap(List::stream)
                .map(key -> OwnerId.parse(key.column()))
                .forEach(owner -> ownersByPool
                        .computeIfAbsent(owner.pool(), _ -> new HashSet<>())
                        .add(owner));
        ownersByPool.forEach((pool, owners) -> {
            try {
                findGarbageOwners(pool, owners);
            } catch (DataLossException | IllegalStateException e) {
                context.metrics().counter("packtable.maintenance.failures").increment();
                LOG.error("cannot sweep pool {}: {}", pool, e.getMessage());
            }
        });
        return ownersByPool.keySet();
    }

    /** Deletes the garbage. The caller first waits for the grace period, since readers may still use it. */
    void deleteGarbage() {
        if (!garbageOwners.isEmpty()) {
            // Index cells go first: a pool is found only through its chunks.
            garbageIndexCells.forEach((pool, isGarbage) -> deleteCells(
                    context.tables().objectIndex(),
                    KeyRange.ofPrefix(pool.toBytes()),
                    key -> isGarbage.test(IndexCell.parse(pool, key))));
            deleteCells(
                    context.tables().chunks(),
                    KeyRange.ALL,
                    key -> garbageOwners.contains(OwnerId.parse(key.column())));
        }
    }

    private void findGarbageOwners(PoolId poolId, Set<OwnerId> owners) {
        PoolReferences references = new PoolReferences(context.tables().metadata());
        owners.removeAll(references.readOwners(poolId));
        if (owners.isEmpty()) {
            return;
        }
        references.checkSchema(poolId);
        // A detach stores a chunk before it creates its pool, so an absent pool can still gain later owners.
        long absentPoolFloor =
                context.readMetadata(poolId, PoolCell.EPOCH.createQuery()).version() + 1;
        PoolRead.execute(context, poolId, PoolCell.SWEEP.createQuery()).ifPresent(Sweeper::raiseOwnerFloor);
        Optional<Pool> pool = PoolRead.execute(context, poolId).map(PoolRead::pool);
        long floor = pool.map(found -> found.getManifest().getEpoch().getOwnerFloor())
                .orElse(absentPoolFloor);
        // Read after the floor: an owner below it that is unreferenced now stays so.
        owners.removeAll(references.readOwners(poolId));
        owners.removeIf(owner -> owner.startVersion() >= floor);
        if (!owners.isEmpty()) {
            pool.ifPresent(found -> new PoolMembers(context, poolId).forEach(new ConsistencyCheck(found)::checkMember));
            RoaringBitmap live = pool.map(Pool::listLiveNumbers).orElseGet(RoaringBitmap::new);
            garbageIndexCells.put(
                    poolId,
                    cell -> cell.owner().startVersion() < floor
                            && !live.contains(cell.object().number()));
            garbageOwners.addAll(owners);
        }
    }

    private static void raiseOwnerFloor(PoolRead read) {
        EpochRecord epoch = read.pool().getManifest().getEpoch();
        PoolWrite write = new PoolWrite(read.pool()).put(PoolCell.SWEEP.getKey(), ByteString.EMPTY);
        for (VersionedCell previousSweep : read.cells().getFirst()) {
            long floor = Math.max(epoch.getOwnerFloor(), previousSweep.version());
            write.putEpoch(epoch.toBuilder().setOwnerFloor(floor))
                    .add(new Mutation.Delete(PoolCell.SEGMENT_FENCE.getRange(), floor));
        }
        write.tryCommit();
    }

    private void deleteCells(ContentTable table, KeyRange rows, Predicate<CellKey> isGarbage) {
        KeyScan.readPages(table, rows).forEach(keys -> {
            List<CellKey> garbage = keys.stream().filter(isGarbage).toList();
            table.delete(garbage);
            context.metrics().counter("packtable.maintenance.swept.cells").increment(garbage.size());
        });
    }
}
