package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.table.MetadataTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the object-index cells of a pool that a tablet recovery lost. Until then no push may be published, since it
 * could give an object a second number, and a pack would hold that object twice.
 */
public final class IndexRebuild {
    private IndexRebuild() {}

    /** Returns whether an index read that has completed since {@code pool} was read may have missed a cell. */
    public static boolean isDue(Pool pool) {
        return getGeneration(pool) > pool.getManifest().getEpoch().getIndexGeneration();
    }

    /** Returns when this or another process has rebuilt the index. Fences the writers that were running before. */
    public static void rebuildIndex(Pool stalePool) {
        try (var _ = Lease.acquire(
                stalePool.getMetadata(), stalePool.getRuntime(), stalePool.getId(), Lease.Kind.INDEX_REBUILD)) {
            Pool pool = stalePool.refresh();
            if (isDue(pool)) {
                long generation = getGeneration(pool);
                // A running push may have lost its cells too, and is in no segment yet.
                updateEpoch(pool, manifest -> manifest.getEpoch().toBuilder().setWriteFloor(manifest.getVersion() + 1));
                writeMissingCells(pool.refresh());
                updateEpoch(pool, manifest -> manifest.getEpoch().toBuilder().setIndexGeneration(generation));
            }
        }
    }

    static void writeCells(Pool pool, List<ObjectInfo> objects) {
        pool.getIndex()
                .writeCells(
                        pool.createWriteId(),
                        objects.stream().map(ObjectInfo::id).toList(),
                        i -> new NumberedObject(
                                objects.get(i).number(), objects.get(i).type()));
    }

    /** A recovery of the metadata counts too: it can undo a GC whose index cells the sweep has deleted. */
    private static long getGeneration(Pool pool) {
        return pool.getIndex().getGeneration()
                + MetadataTable.getGeneration(pool.getManifest().getVersion());
    }

    private static void updateEpoch(Pool stalePool, Function<Manifest, EpochRecord.Builder> update) {
        for (Backoff backoff = new Backoff(stalePool.getRuntime(), "the index rebuild"); ; backoff.awaitRetry()) {
            Pool pool = stalePool.refresh();
            if (new PoolWrite(pool).putEpoch(update.apply(pool.getManifest())).tryCommit()) {
                return;
            }
        }
    }

    private static void writeMissingCells(Pool pool) {
        RoaringBitmap skipped = RoaringBitmap.or(pool.getIndex().scanNumbers(pool.getId()), pool.getDead());
        List<ChunkSelection> selections = pool.getManifest().getSegments().stream()
                .flatMap(entry -> tryRead(() -> pool.getSegment(entry)).stream())
                .filter(segment -> !skipped.contains(segment.getNumbers()))
                // Selecting a whole segment reads no locator page, which could be lost.
                .flatMap(segment -> segment.selectEntries(segment.getNumbers()).stream())
                .toList();
        PoolObjects stored = new PoolObjects(pool);
        Parallel.forEachIndex(pool.getRuntime(), selections.size(), 1, () -> i -> {
            ChunkSelection selection = selections.get(i);
            List<ObjectInfo> objects =
                    tryRead(() -> stored.readInfos(selection)).orElseGet(() -> hashObjects(pool, selection));
            writeCells(
                    pool,
                    objects.stream()
                            .filter(object -> !skipped.contains(object.number()))
                            .toList());
        });
    }

    /** Identifies the readable objects of a chunk whose local index is lost. A clone can still send them. */
    private static List<ObjectInfo> hashObjects(Pool pool, ChunkSelection selection) {
        ContentReader reader = new PoolObjects(pool).createReader();
        return tryRead(() ->
                        new DataChunk(pool.getChunks().read(selection.chunk().data())))
                .stream()
                .flatMap(chunk -> selection.entries().stream().mapToObj(chunk::getNumber))
                .flatMap(number -> tryRead(() -> hashObject(pool, number, reader)).stream())
                .toList();
    }

    private static ObjectInfo hashObject(Pool pool, int number, ContentReader reader) {
        int type = pool.locate(number).type();
        ByteBuffer content = reader.read(number);
        ObjectId id = pool.getHasher().computeId(type, content);
        return new ObjectInfo(
                id, number, content.remaining(), DeltaSource.NO_BASE, /* group= */ 0, /* deltaDepth= */ 0, type);
    }
}
