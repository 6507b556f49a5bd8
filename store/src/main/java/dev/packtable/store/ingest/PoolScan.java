package dev.packtable.store.ingest;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.table.DataLossException;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the objects of a large pack in a pool by reading all the pool's local indexes. These are chunks, so all storage
 * nodes share the load, whereas a pool's object-index rows are on three. See journal/index-load.md.
 */
final class PoolScan {
    /** A row of a local index costs a small fraction of a quorum read of an object-index row. */
    private static final int MAX_POOL_OBJECTS_PER_PACK_OBJECT = 32;

    private static final int CHUNK_BATCH_SIZE = 8;

    private PoolScan() {}

    static boolean isCheaperThanLookups(StoreRuntime runtime, ObjectLoader loader, int packObjectCount) {
        long poolObjectCount = loader.getManifest().getSegments().stream()
                .mapToLong(segment -> segment.record().getObjectCount())
                .sum();
        return runtime.exceeds(Threshold.INDEX_LOOKUP_OBJECT_COUNT, packObjectCount)
                && poolObjectCount <= (long) MAX_POOL_OBJECTS_PER_PACK_OBJECT * packObjectCount;
    }

    /**
     * Sets {@code numbers[entry]} for each entry that is live in {@code loader}. Returns false if a local index is lost,
     * since the result may then lack entries.
     */
    static boolean tryFindNumbers(
            StoreRuntime runtime, ChunkStore chunkStore, ObjectLoader loader, PackIndex packIndex, int[] numbers) {
        try {
            loader.loadSegments(loader.getManifest().getSegments());
            RoaringBitmap live = loader.listLiveNumbers();
            List<ChunkAddress> localIndexes = loader.getManifest().getSegments().stream()
                    .flatMap(segment -> loader.getSegment(segment).listLocalIndexes().stream())
                    .toList();
            Parallel.forEachBatch(
                    runtime,
                    localIndexes.size(),
                    CHUNK_BATCH_SIZE,
                    (start, end) -> chunkStore.readOnce(localIndexes.subList(start, end)).stream()
                            .flatMap(localIndex -> ObjectInfo.parseAll(localIndex, loader.getObjectFormat()))
                            .forEach(object -> {
                                int entry = packIndex.findEntry(object.id());
                                if (entry != PackIndex.NOT_FOUND && live.contains(object.number())) {
                                    numbers[entry] = object.number();
                                }
                            }));
            return true;
        } catch (DataLossException e) {
            return false;
        }
    }
}
