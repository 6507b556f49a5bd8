package dev.packtable.store.maintenance;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.RefLogArchive;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the cells that no metadata refers to: those of failed pushes, dropped segments, replaced snapshots and deleted
 * pools. Not thread-safe. One instance makes one pass.
 *
 * <p>An unreferenced owner may still be writing. One pass records the pool's version; the next makes that the owner
 * floor, after which such an owner can never be published, and only then are its cells garbage.
 */
final class Sweeper {
    private static final int SCAN_PAGE_SIZE = 4096;

    private final StoreContext context;
    private final Set<OwnerId> garbageOwners = new HashSet<>();

    Sweeper(StoreContext context) {
        this.context = context;
    }

    /** Decides what is garbage, and returns every pool that has chunks. */
    Set<PoolId> findGarbage() {
        Map<PoolId, Set<OwnerId>> ownersByPool = new HashMap<>();
        scanKeys(
                context.tables().chunks(),
                KeyRange.ALL,
                keys -> keys.stream()
                        .map(key -> OwnerId.parse(key.column()))
                        .forEach(owner -> ownersByPool
                                .computeIfAbsent(owner.pool(), _ -> new HashSet<>())
                                .add(owner)));
        ownersByPool.forEach(this::findGarbageOwners);
        return ownersByPool.keySet();
    }

    /** Deletes the garbage. The caller first waits for the grace period, since readers may still use it. */
    void deleteGarbage() {
        if (!garbageOwners.isEmpty()) {
            // Index cells go first: a pool is found only through its chunks.
            garbageOwners.stream().map(OwnerId::pool).distinct().forEach(this::deleteIndexCells);
            deleteCells(
                    context.tables().chunks(),
                    KeyRange.ALL,
                    key -> garbageOwners.contains(OwnerId.parse(key.column())));
        }
    }

    private void findGarbageOwners(PoolId poolId, Set<OwnerId> owners) {
        Optional<PoolRead> read = readReferences(poolId, owners);
        if (read.isPresent() && !owners.isEmpty()) {
            raiseOwnerFloor(read.get());
            read = readReferences(poolId, owners);
        }
        long floor = read.map(result -> result.pool().getManifest().getEpoch().getOwnerFloor())
                .orElse(Long.MAX_VALUE);
        owners.stream().filter(owner -> owner.startVersion() < floor).forEach(garbageOwners::add);
    }

    /** Removes from {@code owners} those that the pool refers to, and returns the read, which starts with the sweep cell. */
    private Optional<PoolRead> readReferences(PoolId poolId, Set<OwnerId> owners) {
        Optional<PoolRead> read = PoolRead.execute(
                context,
                poolId,
                PoolCell.SWEEP.createQuery(),
                PoolCell.REPOSITORY.createQuery(),
                PoolCell.LARGE_REF_LOG.createQuery(),
                PoolCell.REF_LOG_ARCHIVE.createQuery());
        read.stream()
                .flatMap(result -> listStoredValues(result).stream())
                .filter(value -> !value.getOwner().isEmpty())
                .forEach(value -> owners.remove(OwnerId.parse(value.getOwner())));
        return read;
    }

    private static List<StoredValue> listStoredValues(PoolRead read) {
        Manifest manifest = read.pool().getManifest();
        List<StoredValue> values = new ArrayList<>(
                List.of(manifest.getEpoch().getDead(), manifest.getEpoch().getCondemned()));
        manifest.getSegments().forEach(segment -> values.add(segment.record().getHeader()));
        for (VersionedCell cell : read.cells().get(1)) {
            RepositoryState.listStoredValues(Codecs.parseRecord(RepositoryRecord.parser(), cell.value()))
                    .forEach(values::add);
        }
        read.cells().get(2).forEach(cell -> values.add(Codecs.parseRecord(StoredValue.parser(), cell.value())));
        for (VersionedCell cell : read.cells().get(3)) {
            Codecs.parseRecord(RefLogArchive.parser(), cell.value())
                    .getPagesList()
                    .forEach(page -> values.add(page.getRecords()));
        }
        return values;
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

    private void deleteIndexCells(PoolId poolId) {
        Pool pool = PoolRead.execute(context, poolId).map(PoolRead::pool).orElse(null);
        deleteCells(context.tables().objectIndex(), KeyRange.ofPrefix(poolId.toBytes()), key -> {
            IndexCell cell = IndexCell.parse(poolId, key);
            return pool == null
                    || (cell.owner().startVersion()
                                    < pool.getManifest().getEpoch().getOwnerFloor()
                            && !pool.isLive(cell.object().number()));
        });
    }

    private void deleteCells(ContentTable table, KeyRange rows, Predicate<CellKey> isGarbage) {
        scanKeys(table, rows, keys -> {
            List<CellKey> garbage = keys.stream().filter(isGarbage).toList();
            table.delete(garbage);
            context.metrics().counter("packtable.maintenance.swept.cells").increment(garbage.size());
        });
    }

    private static void scanKeys(ContentTable table, KeyRange rows, Consumer<List<CellKey>> pageVisitor) {
        for (List<CellKey> keys = table.scanKeys(rows, null, SCAN_PAGE_SIZE);
                !keys.isEmpty();
                keys = table.scanKeys(rows, keys.getLast(), SCAN_PAGE_SIZE)) {
            pageVisitor.accept(keys);
        }
    }
}
