package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;

import dev.packtable.store.ObjectId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.table.MetadataTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the object-index cells of a pool that a tablet recovery lost. Until then no push may be published, since it
 * could give an object a second number, and a pack would hold that object twice.
 */
public final class IndexRebuild {
    private IndexRebuild() {}

    /** Returns whether an index read that has completed since {@code loader} was read may have missed a cell. */
    public static boolean isDue(ObjectIndex objectIndex, ObjectLoader loader) {
        return getGeneration(objectIndex, loader)
                > loader.getManifest().getControl().getIndexGeneration();
    }

    /** Returns when this or another process has rebuilt the index. Fences the writers that were running before. */
    public static void rebuildIndex(StoreServices services, ObjectLoader staleLoader) {
        try (var _ = Lease.acquire(
                services.metadata(), services.runtime(), staleLoader.getPoolId(), Lease.Kind.INDEX_REBUILD)) {
            ObjectLoader loader = staleLoader.refresh();
            if (isDue(services.index(), loader)) {
                long generation = getGeneration(services.index(), loader);
                // A running push may have lost its cells too, and is in no segment yet.
                updateControl(
                        services,
                        loader,
                        manifest -> manifest.getControl().toBuilder().setWriteFloor(manifest.getVersion() + 1));
                writeMissingCells(services, loader.refresh());
                updateControl(
                        services,
                        loader,
                        manifest -> manifest.getControl().toBuilder().setIndexGeneration(generation));
            }
        }
    }

    public static void writeCells(
            StoreRuntime runtime, ObjectIndex objectIndex, ObjectLoader loader, List<ObjectInfo> objects) {
        objectIndex.writeCells(
                loader.getSnapshot().createWriteId(runtime.getRandom()),
                objects.stream().map(ObjectInfo::id).toList(),
                i -> new NumberedObject(objects.get(i).number(), objects.get(i).type()));
    }

    /** A recovery of the metadata counts too: it can undo a GC whose index cells the sweep has deleted. */
    private static long getGeneration(ObjectIndex objectIndex, ObjectLoader loader) {
        return objectIndex.getGeneration()
                + MetadataTable.getGeneration(loader.getManifest().getVersion());
    }

    private static void updateControl(
            StoreServices services, ObjectLoader staleLoader, Function<Manifest, ControlRecord.Builder> update) {
        PoolTransaction.run(services.runtime(), "the index rebuild", _ -> {
            ObjectLoader loader = staleLoader.refresh();
            return new PoolWrite(services, loader.getSnapshot())
                    .putControl(update.apply(loader.getManifest()))
                    .tryCommit();
        });
    }

    private static void writeMissingCells(StoreServices services, ObjectLoader loader) {
        RoaringBitmap skipped = RoaringBitmap.or(services.index().scanNumbers(loader.getPoolId()), loader.getDead());
        List<ChunkSelection> selections = loader.getManifest().getSegments().stream()
                .flatMap(entry -> tryRead(() -> loader.getSegment(entry)).stream())
                .filter(segment -> !skipped.contains(segment.getNumbers()))
                // Selecting a whole segment reads no locator page, which could be lost.
                .flatMap(segment -> segment.selectEntries(segment.getNumbers()).stream())
                .toList();

        Parallel.forEachIndex(services.runtime(), selections.size(), 1, () -> i -> {
            ChunkSelection selection = selections.get(i);
            List<ObjectInfo> objects = tryRead(() -> loader.readInfos(selection))
                    .orElseGet(() -> hashObjects(services.hasher(), loader, selection));
            writeCells(
                    services.runtime(),
                    services.index(),
                    loader,
                    objects.stream()
                            .filter(object -> !skipped.contains(object.number()))
                            .toList());
        });
    }

    /** Identifies the readable objects of a chunk whose local index is lost. A clone can still send them. */
    private static List<ObjectInfo> hashObjects(ObjectHasher hasher, ObjectLoader loader, ChunkSelection selection) {
        ContentReader reader = loader.createReader();
        return tryRead(() -> new DataChunk(loader.readChunk(selection.chunk().data()))).stream()
                .flatMap(chunk -> selection.entries().stream().mapToObj(chunk::getNumber))
                .flatMap(number -> tryRead(() -> hashObject(hasher, loader, number, reader)).stream())
                .toList();
    }

    private static ObjectInfo hashObject(ObjectHasher hasher, ObjectLoader loader, int number, ContentReader reader) {
        int type = loader.locate(number).type();
        ByteBuffer content = reader.read(number);
        ObjectId id = hasher.computeId(loader.getObjectFormat(), type, content);
        return new ObjectInfo(
                id, number, content.remaining(), DeltaSource.NO_BASE, /* group= */ 0, /* deltaDepth= */ 0, type);
    }
}
