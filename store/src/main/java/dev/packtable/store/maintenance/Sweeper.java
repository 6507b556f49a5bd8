package dev.packtable.store.maintenance;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.Tables;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.pool.ChunkReferences;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.KeyScan;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which chunks of one batch no metadata refers to, and deletes them with their index cells: those of failed pushes,
 * dropped segments, replaced snapshots and deleted pools. Not thread-safe.
 *
 * <p>An unreferenced write may still be writing. One pass records the pool's version; the next makes that the write
 * floor, after which such a write can never be published, and only then are its cells garbage.
 */
final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
    private static final int POOL_BATCH_SIZE = 256;
    private static final int DELETION_BATCH_SIZE = 4096;
    private static final int HEAP_BYTES_PER_KEY = 300;

    /**
     * The garbage of one pool.
     *
     * @param version the pool's version before this was decided
     * @param liveNumbers decided together with {@code keys}, so that index cells get the grace period too; null if the index
     *     is not swept
     */
    private record Garbage(
            PoolId pool,
            long version,
            long floor,
            List<CellKey> keys,
            @Nullable RoaringBitmap liveNumbers) {}

    /** The garbage of a pool whose consistency has yet to be checked. */
    private record Decision(Garbage garbage, Optional<ObjectLoader> loader) {}

    private final Tables tables;
    private final StoreServices services;
    private final StoreRuntime runtime;
    private final Duration floorInterval;
    private final Map<PoolId, Garbage> garbageByPool = new LinkedHashMap<>();

    /** A pool's write floor rises at most once per {@code floorInterval}, however many batches have its chunks. */
    Sweeper(Tables tables, StoreServices services, Duration floorInterval) {
        this.tables = tables;
        this.services = services;
        this.floorInterval = floorInterval;
        runtime = services.runtime();
    }

    /** Applies {@code function} to the pools concurrently. A pool for which it fails is reported, and left to the next pass. */
    static <T> List<T> mapPools(StoreRuntime runtime, List<PoolId> pools, Function<PoolId, Optional<T>> function) {
        return Parallel.map(runtime, pools, pool -> callForPool(runtime, pool, function)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static <T> Optional<T> callForPool(
            StoreRuntime runtime, PoolId pool, Function<PoolId, Optional<T>> function) {
        try {
            return function.apply(pool);
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.info("the sweep skips pool {}: {}", pool, e.getMessage());
        } catch (DataLossException | IllegalStateException e) {
            LOG.error("cannot sweep pool {}: {}", pool, e.getMessage());
        }
        runtime.getMetrics().counter("packtable.maintenance.failures").increment();
        return Optional.empty();
    }

    /** Decides which of the chunks in {@code candidatesByPool} are garbage. */
    void findGarbage(Map<PoolId, List<CellKey>> candidatesByPool) {
        candidatesByPool.keySet().stream()
                .gather(Gatherers.windowFixed(POOL_BATCH_SIZE))
                .flatMap(pools ->
                        mapPools(
                                runtime, pools, pool -> decideGarbage(pool, requireNonNull(candidatesByPool.get(pool))))
                                .stream())
                .flatMap(decision ->
                        callForPool(runtime, decision.garbage().pool(), _ -> Optional.of(checkMembers(decision)))
                                .stream())
                .forEach(garbage -> garbageByPool.put(garbage.pool(), garbage));
    }

    /** Returns the heap that this holds until {@link #deleteGarbage}, which is 0 without garbage. */
    long estimateHeapBytes() {
        return garbageByPool.values().stream()
                .mapToLong(garbage -> HEAP_BYTES_PER_KEY * (1L + garbage.keys().size())
                        + (garbage.liveNumbers() == null
                                ? 0
                                : garbage.liveNumbers().getLongSizeInBytes()))
                .sum();
    }

    /** Deletes the garbage. The caller first waits for the grace period, since readers may still use it. */
    void deleteGarbage() {
        // Index cells go first: a pool is found only through its chunks.
        List<Garbage> all = List.copyOf(garbageByPool.values());
        List<Boolean> results = Parallel.map(runtime, all, this::tryDeleteIndexCells);
        IntStream.range(0, all.size())
                .filter(results::get)
                .mapToObj(all::get)
                .flatMap(garbage -> garbage.keys().stream())
                .gather(Gatherers.windowFixed(DELETION_BATCH_SIZE))
                .forEach(this::deleteChunks);
    }

    private Optional<Decision> decideGarbage(PoolId poolId, List<CellKey> candidates) {
        List<CellKey> keys = removeReferencedKeys(poolId, candidates);
        if (keys.isEmpty()) {
            return Optional.empty();
        }
        PoolMetadata metadata = services.metadata();
        metadata.checkSchema(poolId);
        long version = metadata.read(poolId, PoolCell.CONTROL.createQuery()).getVersion();
        // A detach stores a chunk before it creates its pool, so an absent pool can still gain later writes.
        long absentPoolFloor = version + 1;
        boolean isFirstOfPass = services.readPool(
                        poolId,
                        PoolCell.SWEEP.createQuery(),
                        PoolCell.LEASE.createQuery(),
                        PoolCell.QUARANTINE.createQuery(),
                        PoolCell.QUARANTINE_PROBE.createQuery())
                .filter(this::tryRaiseWriteFloor)
                .isPresent();
        Optional<ObjectLoader> loader = services.readPool(poolId).map(PoolRead::loader);
        long floor = loader.map(found -> found.getManifest().getControl().getWriteFloor())
                .orElse(absentPoolFloor);
        // Read after the floor: a write below it that is unreferenced now stays so.
        keys = removeReferencedKeys(
                poolId,
                keys.stream()
                        .filter(key -> WriteId.parse(key.column()).startVersion() < floor)
                        .toList());
        if (keys.isEmpty()) {
            return Optional.empty();
        }
        RoaringBitmap live = loader.map(ObjectLoader::listLiveNumbers).orElseGet(RoaringBitmap::new);
        boolean isIndexSwept =
                !runtime.exceeds(Threshold.SWEPT_INDEX_OBJECT_COUNT, live.getLongCardinality()) || isFirstOfPass;
        return Optional.of(new Decision(new Garbage(poolId, version, floor, keys, isIndexSwept ? live : null), loader));
    }

    /** Returns those of {@code keys} that the metadata of {@code poolId} did not refer to at one instant during the call. */
    private List<CellKey> removeReferencedKeys(PoolId poolId, List<CellKey> keys) {
        return keys.isEmpty()
                ? keys
                : new ChunkReferences(services.metadata(), services.chunks())
                        .removeReferenced(poolId, keys, runtime.getThreshold(Threshold.REFERENCE_PAGE_SIZE));
    }

    /** This computes, so it does not run on a virtual thread. */
    private Garbage checkMembers(Decision decision) {
        decision.loader()
                .ifPresent(loader -> new PoolMembers(services, loader.getPoolId())
                        .forEach(new ConsistencyCheck(runtime, loader)::checkMember));
        runtime.recordPath(decision.loader().isPresent() ? RarePath.SWEEP_OF_LIVE_POOL : RarePath.SWEEP_OF_ABSENT_POOL);
        return decision.garbage();
    }

    private boolean tryRaiseWriteFloor(PoolRead read) {
        long nowMillis = runtime.getEpochMillis();
        Optional<VersionedCell> previousSweep = read.cells().find(PoolCell.SWEEP);
        if (previousSweep
                .filter(cell -> !cell.value().isEmpty()
                        && Math.abs(nowMillis
                                        - cell.value().asReadOnlyByteBuffer().getLong())
                                < floorInterval.toMillis())
                .isPresent()) {
            return false;
        }
        ControlRecord control = read.loader().getManifest().getControl();
        PoolWrite write = new PoolWrite(services, read.loader().getSnapshot())
                .add(PoolCell.SWEEP.createPut(Codecs.encodeLongs(nowMillis)));
        // Maintenance can take longer than the sweep interval, and would start again after each fence.
        long maxFloor = read.cells().list(PoolCell.LEASE).stream()
                .flatMap(cell -> Lease.findActive(runtime, List.of(cell)).stream())
                .mapToLong(LeaseRecord::getMaxRank)
                .min()
                .orElse(Long.MAX_VALUE);
        previousSweep.ifPresent(cell -> {
            long floor = Math.max(control.getWriteFloor(), Math.min(cell.version(), maxFloor));
            write.putControl(control.toBuilder().setWriteFloor(floor))
                    .add(new Mutation.Delete(PoolCell.SEGMENT_FENCE.getRange(), floor));
            OpenQuarantines.createCleanup(runtime, read, floor).forEach(write::add);
        });
        return write.tryCommit();
    }

    /** Returns false if the pool is left to the next pass. */
    private boolean tryDeleteIndexCells(Garbage garbage) {
        RoaringBitmap live = garbage.liveNumbers();
        ContentTable index = tables.objectIndex();
        return live == null
                || KeyScan.readPages(index, KeyRange.ofPrefix(garbage.pool().toBytes()))
                        .allMatch(page -> {
                            List<CellKey> keys = page.stream()
                                    .filter(key -> {
                                        IndexCell cell = IndexCell.parse(garbage.pool(), key);
                                        return cell.writeId().startVersion() < garbage.floor()
                                                && !live.contains(cell.object().number());
                                    })
                                    .toList();
                            if (keys.isEmpty()) {
                                return true;
                            }
                            long fence = index.getDeletionFence();
                            boolean isConfirmed = !selectConfirmedPools(List.of(garbage.pool()))
                                    .isEmpty();
                            if (isConfirmed) {
                                deleteCells(index, keys, fence);
                            }
                            return isConfirmed;
                        });
    }

    private void deleteChunks(List<CellKey> keys) {
        long fence = tables.chunks().getDeletionFence();
        Set<PoolId> confirmed = selectConfirmedPools(
                keys.stream().map(Sweeper::getPool).distinct().toList());
        deleteCells(
                tables.chunks(),
                keys.stream().filter(key -> confirmed.contains(getPool(key))).toList(),
                fence);
    }

    /** Returns the pools in which the writes that made cells garbage still hold. */
    private Set<PoolId> selectConfirmedPools(List<PoolId> pools) {
        return Set.copyOf(mapPools(
                runtime,
                pools,
                pool -> Optional.of(pool)
                        .filter(_ -> !services.metadata()
                                .wasRecoveredSince(
                                        pool,
                                        requireNonNull(garbageByPool.get(pool)).version()))));
    }

    private void deleteCells(ContentTable table, List<CellKey> keys, long fence) {
        table.delete(keys, fence);
        runtime.getMetrics().counter("packtable.maintenance.swept.cells").increment(keys.size());
    }

    static PoolId getPool(CellKey chunkKey) {
        return WriteId.parse(chunkKey.column()).pool();
    }
}
