package dev.packtable.store.staticpack;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.maintenance.LostData;
import dev.packtable.store.maintenance.Maintenance;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StaticPackRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.staticpack.ContentSelector.Scope;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * Builds the static packs that one repository lacks. Each costs about one clone. A repository with lost data gets none.
 *
 * @param isRequested whether an admin asked for the build, which may then evict a recent pack
 */
record StaticPackBuilder(StoreServices services, Maintenance maintenance, RepositoryState state, boolean isRequested) {
    /** Limits how often the clones of many different forks can replace each other's packs. */
    private static final Duration MIN_EVICTION_AGE = Duration.ofHours(1);

    boolean isDue() {
        return Arrays.stream(Scope.values())
                .anyMatch(scope -> selectContent(scope).isPresent());
    }

    /** Throws {@link StaleSnapshotException} if maintenance has invalidated a pack before it was published. */
    void buildPacks() {
        for (Scope scope : Scope.values()) {
            selectContent(scope)
                    .ifPresent(content -> LostData.tryRead(
                                    () -> new StaticPackRecorder(services, state.getLoader(), content).recordPack())
                            .flatMap(record -> record)
                            .ifPresent(record -> publishPack(content, record)));
        }
    }

    private Optional<PackContent> selectContent(Scope scope) {
        ObjectLoader loader = state.getLoader();
        List<StaticPackCell> cells = StaticPackCell.readAll(services.metadata(), loader.getPoolId());
        if (!isRequested
                && findEviction(cells, loader)
                        .filter(cell -> isInUse(cell, loader))
                        .isPresent()) {
            return Optional.empty();
        }
        List<RoaringBitmap> existingPacks = cells.stream()
                .filter(cell -> cell.isCurrent(loader.getManifest()))
                .flatMap(cell -> new StoredPack(services, cell).findObjects(loader).stream())
                .toList();
        return LostData.tryRead(
                        () -> new ContentSelector(state, services.runtime().getThreshold(Threshold.STATIC_PACK_BYTES))
                                .selectContent(scope, existingPacks))
                .flatMap(content -> content);
    }

    private boolean isInUse(StaticPackCell cell, ObjectLoader loader) {
        long ageMillis = services.runtime().getEpochMillis() - cell.record().getEpochMillis();
        return cell.isCurrent(loader.getManifest()) && Math.abs(ageMillis) < MIN_EVICTION_AGE.toMillis();
    }

    /** Returns the cell that must go before another is added: the oldest stale one, or else the oldest. */
    private Optional<StaticPackCell> findEviction(List<StaticPackCell> cells, ObjectLoader loader) {
        return cells.size() < services.runtime().getThreshold(Threshold.STATIC_PACK_COUNT)
                ? Optional.empty()
                : cells.stream()
                        .min(Comparator.comparing((StaticPackCell cell) -> cell.isCurrent(loader.getManifest()))
                                .thenComparingLong(StaticPackCell::version));
    }

    private void publishPack(PackContent content, StaticPackRecord record) {
        long hashPrefix = StaticPackCell.getHashPrefix(record.getHash());
        long startVersion = WriteId.parse(record.getIndex().getWriteId()).startVersion();
        PoolTransaction.run(services.runtime(), "the static pack", _ -> {
            ObjectLoader loader = state.getLoader().refresh();
            if (!loader.getManifest().getSegments().containsAll(content.segments())
                    || startVersion < loader.getManifest().getControl().getWriteFloor()
                    || services.metadata().wasRecoveredSince(loader.getPoolId(), startVersion)) {
                throw new StaleSnapshotException("maintenance has invalidated a new static pack");
            }
            List<StaticPackCell> cells = StaticPackCell.readAll(services.metadata(), loader.getPoolId());
            Optional<StaticPackCell> replaced = cells.stream()
                    .filter(cell -> cell.key().equals(PoolCell.STATIC_PACK.getKey(hashPrefix)))
                    .findAny()
                    .or(() -> findEviction(cells, loader));
            PoolWrite write =
                    new PoolWrite(services, loader.getSnapshot()).requireNoneNewer(PoolCell.STATIC_PACK.getRange());
            content.segments()
                    .forEach(segment -> write.require(new Condition.VersionEquals(segment.key(), segment.version())));
            replaced.ifPresent(cell -> write.add(Mutation.deleteKey(cell.key())));
            if (!write.add(PoolCell.STATIC_PACK.createPut(record, hashPrefix)).tryCommit()) {
                return false;
            }
            services.runtime()
                    .getMetrics()
                    .counter("packtable.static.pack.builds")
                    .increment();
            replaced.ifPresent(cell -> {
                services.runtime().recordPath(RarePath.STATIC_PACK_REPLACED);
                maintenance.scheduleDeletion(loader.getSnapshot(), cell.listKeys(services.chunks()));
            });
            return true;
        });
    }
}
