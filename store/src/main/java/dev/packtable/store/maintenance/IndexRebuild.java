package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.Parallel;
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
        return pool.getContext().tables().objectIndex().getGeneration()
                > pool.getManifest().getEpoch().getIndexGeneration();
    }

    /** Returns when this or another process has rebuilt the index. Fences the writers that were running before. */
    public static void rebuildIndex(Pool stalePool) {
        StoreContext context = stalePool.getContext();
        try (var _ = Lease.acquire(context, stalePool.getId(), Lease.Kind.INDEX_REBUILD)) {
            if (isDue(stalePool.refresh())) {
                long generation = context.tables().objectIndex().getGeneration();
                // A running push may have lost its cells too, and is in no segment yet.
                updateEpoch(
                        stalePool,
                        manifest -> manifest.getEpoch().toBuilder().setOwnerFloor(manifest.getVersion() + 1));
                writeMissingCells(stalePool.refresh());
                updateEpoch(
                        stalePool, manifest -> manifest.getEpoch().toBuilder().setIndexGeneration(generation));
            }
        }
    }

    static void writeCells(Pool pool, List<ObjectInfo> objects) {
        pool.getContext()
                .index()
                .writeCells(
                        pool.createOwner(),
                        objects.stream().map(ObjectInfo::id).toList(),
                        i -> new NumberedObject(
                                objects.get(i).number(), objects.get(i).type()));
    }

    private static void updateEpoch(Pool stalePool, Function<Manifest, EpochRecord.Builder> update) {
        for (Backoff backoff = new Backoff("the index rebuild"); ; backoff.awaitRetry()) {
            Pool pool = stalePool.refresh();
            if (new PoolWrite(pool).putEpoch(update.apply(pool.getManifest())).tryCommit()) {
                return;
            }
        }
    }

    private static void writeMissingCells(Pool pool) {
        RoaringBitmap skipped = RoaringBitmap.or(pool.getContext().index().scanNumbers(pool.getId()), pool.getDead());
        List<ChunkSelection> selections = pool.getManifest().getSegments().stream()
                .flatMap(entry -> tryRead(() -> pool.getSegment(entry)).stream())
                .flatMap(segment ->
                        LostData.selectLocatable(segment, RoaringBitmap.andNot(segment.getNumbers(), skipped)).stream())
                .toList();
        PoolObjects stored = new PoolObjects(pool);
        Parallel.forEachIndex(selections.size(), 1, () -> i -> {
            ChunkSelection selection = selections.get(i);
            writeCells(pool, tryRead(() -> stored.readInfos(selection)).orElseGet(() -> hashObjects(pool, selection)));
        });
    }

    /** Identifies the readable objects of a chunk whose local index is lost. A clone can still send them. */
    private static List<ObjectInfo> hashObjects(Pool pool, ChunkSelection selection) {
        ContentReader reader = new PoolObjects(pool).createReader();
        return tryRead(() -> new DataChunk(
                        pool.getContext().chunks().read(selection.chunk().data())))
                .stream()
                .flatMap(chunk -> selection.entries().stream().mapToObj(chunk::getNumber))
                .flatMap(number -> tryRead(() -> hashObject(pool, number, reader)).stream())
                .toList();
    }

    private static ObjectInfo hashObject(Pool pool, int number, ContentReader reader) {
        int type = pool.locate(number).type();
        ByteBuffer content = reader.read(number);
        ObjectId id = pool.getContext().hasher().computeId(type, content);
        return new ObjectInfo(
                id, number, content.remaining(), DeltaSource.NO_BASE, /* group= */ 0, /* deltaDepth= */ 0, type);
    }
}
