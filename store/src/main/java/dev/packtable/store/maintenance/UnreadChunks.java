package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.SegmentWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.roaringbitmap.RoaringBitmap;

/**
 * The large chunks of whole blobs to which a compaction points without reading them. Only their local indexes are copied, which are
 * read twice so that none stays on the heap. See journal/chunk-reuse.md.
 *
 * @param numbers the objects of {@code chunks}
 */
record UnreadChunks(StoreServices services, ObjectLoader loader, List<ChunkSelection> chunks, RoaringBitmap numbers) {
    private static final int INDEX_BATCH_SIZE = 64;

    /** Selects the chunks that have only {@code objects} of one layout group, and none from {@code movedObjectsReader}. */
    static UnreadChunks selectChunks(
            StoreServices services,
            ObjectLoader loader,
            RoaringBitmap objects,
            Supplier<RoaringBitmap> movedObjectsReader) {
        List<ChunkSelection> candidates = loader.selectEntries(objects).stream()
                .filter(selection -> selection.isComplete()
                        && selection.chunk().continuations().isEmpty()
                        && selection.chunk().data() instanceof ChunkAddress.Stored stored
                        && ChunkWriter.canReuse(stored)
                        && services.runtime().exceeds(Threshold.REWRITTEN_CHUNK_BYTES, stored.size()))
                .toList();
        RoaringBitmap movedObjects = candidates.isEmpty() ? new RoaringBitmap() : movedObjectsReader.get();
        UnreadChunks selected = new UnreadChunks(services, loader, new ArrayList<>(), new RoaringBitmap());
        selected.forEachLocalIndex(candidates, (chunk, localIndex) -> {
            List<ObjectInfo> infos =
                    ObjectInfo.parseAll(localIndex, loader.getObjectFormat()).toList();
            if (infos.stream()
                    .allMatch(info -> info.type() == OBJ_BLOB
                            && info.deltaDepth() == 0
                            && !movedObjects.contains(info.number())
                            && info.group() == infos.getFirst().group())) {
                selected.chunks.add(chunk);
                infos.forEach(info -> selected.numbers.add(info.number()));
            }
        });
        return selected;
    }

    /** Must precede the other entries, which can be deltas against these. */
    void appendTo(SegmentWriter writer) {
        forEachLocalIndex(chunks, (chunk, localIndex) -> {
            services.runtime().recordPath(RarePath.CHUNK_REUSED_UNREAD);
            writer.addStoredChunk((ChunkAddress.Stored) chunk.chunk().data(), localIndex);
        });
    }

    private void forEachLocalIndex(List<ChunkSelection> selections, BiConsumer<ChunkSelection, byte[]> visitor) {
        selections.stream().gather(Gatherers.windowFixed(INDEX_BATCH_SIZE)).forEach(batch -> {
            Iterator<byte[]> localIndexes = services.chunks()
                    .readOnce(batch.stream()
                            .map(selection -> selection.chunk().index())
                            .toList())
                    .iterator();
            batch.forEach(selection -> visitor.accept(selection, localIndexes.next()));
        });
    }
}
