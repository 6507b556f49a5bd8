package dev.packtable.store.ingest;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.format.CollisionDetector;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.Threshold;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.roaringbitmap.RoaringBitmap;

/** The new objects of a push with their numbers. They may not be stored yet. */
record NewObjects(PackIndex packIndex, NumberedHistory history, SegmentContent content) {
    private static final int MAX_CACHED_NODE_COUNT = 4;

    boolean isSmall() {
        return !content.pack()
                .getRuntime()
                .exceeds(
                        Threshold.SMALL_SEGMENT_OBJECT_COUNT,
                        content.storedEntries().cardinality());
    }

    /** Returns whether they can share a segment with the objects of other pushes. */
    boolean isBatchable() {
        return isSmall()
                && !content.pack()
                        .getRuntime()
                        .exceeds(
                                Threshold.BATCHED_PUSH_BYTES,
                                content.pack().getSpool().getSize())
                && content.tipTree().isEmpty()
                && content.superseded().isEmpty();
    }

    /** SHA-256 has no known attack. Duplicates need no such check, since they are equal to objects that have passed it. */
    void checkForCollisionAttacks() {
        SpooledPack pack = content.pack();
        if (pack.getObjectFormat() == ObjectFormat.SHA_1) {
            pack.forEachContent(
                    content.storedEntries()::get,
                    (object, entry) -> CollisionDetector.checkObject(pack.getType(entry), object));
        }
    }

    /** Returns the IDs of those of {@code numbers} that are among these objects. */
    Int2ObjectMap<ObjectId> findIds(RoaringBitmap numbers) {
        Int2ObjectMap<ObjectId> ids = new Int2ObjectOpenHashMap<>();
        content.storedEntries().stream()
                .filter(entry -> numbers.contains(content.numbers().get(entry)))
                .forEach(entry ->
                        ids.put(content.numbers().get(entry), content.pack().getId(entry)));
        return ids;
    }

    /** Caches the numbers and the newest graph nodes once they are published, since the next push to the same branch will look them up. */
    void addToCaches(ObjectLoader loader) {
        if (isSmall()) {
            content.nodes().reversed().stream().limit(MAX_CACHED_NODE_COUNT).forEach(new Graph(loader)::cacheNode);
            content.storedEntries().stream()
                    .forEach(entry -> loader.cacheNumber(content.pack().getId(entry), history.getObject(entry)));
        }
    }
}
