package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Condition;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored but unpublished segment of a push.
 *
 * <p>It keeps the invariant that an object has one live number in a pool. Each push reads the index rows that it writes,
 * so of two pushes with a common new object at least one sees the other. That one publishes only if the other has not,
 * and fences the other in the same write. The loser starts over, and then finds the object as a duplicate.
 *
 * @param competitors the numbers that other writers gave to this segment's objects
 */
record StagedSegment(
        PoolMetadata metadata,
        WriteId writeId,
        SegmentContent content,
        SegmentBuilder.Result stored,
        Map<WriteId, RoaringBitmap> competitors) {

    static boolean isSmall(SegmentContent content) {
        return !content.pack()
                .getRuntime()
                .exceeds(
                        Threshold.SMALL_SEGMENT_OBJECT_COUNT,
                        content.storedEntries().cardinality());
    }

    /** Returns the IDs of those of {@code numbers} that this segment holds. */
    Int2ObjectMap<ObjectId> findIds(RoaringBitmap numbers) {
        Int2ObjectMap<ObjectId> ids = new Int2ObjectOpenHashMap<>();
        content.storedEntries().stream()
                .filter(entry -> numbers.contains(content.numbers().get(entry)))
                .forEach(entry ->
                        ids.put(content.numbers().get(entry), content.pack().getId(entry)));
        return ids;
    }

    /** Returns whether the segment can still be published, after a conflict. */
    boolean isPublishable(ObjectLoader loader) {

        return writeId.startVersion() >= loader.getManifest().getControl().getWriteFloor()
                && metadata.read(loader.getPoolId(), PoolCell.SEGMENT_FENCE.createQuery(writeId.nonce()))
                        .listAll()
                        .isEmpty()
                && !RoaringBitmap.intersects(loader.getDead(), stored.externalBases())
                && !hasDuplicates(loader);
    }

    /** Returns whether {@code loader} holds one of this segment's objects under another number. */
    boolean hasDuplicates(ObjectLoader loader) {
        return competitors.values().stream().flatMapToInt(RoaringBitmap::stream).anyMatch(loader::isLive);
    }

    void addTo(PoolWrite write, ObjectLoader loader) {
        write.require(Condition.requireAbsent(PoolCell.SEGMENT_FENCE.getKey(writeId.nonce())))
                .add(PoolCell.PUSHED_SEGMENT.createPut(stored.record(), writeId.nonce()));
        competitors.forEach((competitor, numbers) -> {
            if (!RoaringBitmap.andNot(numbers, loader.getDead()).isEmpty()) {
                content.pack().getRuntime().recordPath(RarePath.PUSH_FENCES_COMPETITOR);
                write.require(Condition.requireAbsent(PoolCell.PUSHED_SEGMENT.getKey(competitor.nonce())))
                        .requireNoneNewer(PoolCell.COMPACTED_SEGMENT.getRange())
                        .put(PoolCell.SEGMENT_FENCE.getKey(competitor.nonce()), ByteString.EMPTY);
            }
        });
    }

    /** Caches the numbers of a published segment, which the next push to the same branch will look up. */
    void onPublished(ObjectLoader loader) {
        content.pack()
                .getRuntime()
                .getMetrics()
                .counter("packtable.pushed.segment.bytes")
                .increment((double) stored.record().getStoredBytes());
        if (isSmall(content)) {
            content.storedEntries().stream()
                    .forEach(entry -> loader.cacheNumber(
                            content.pack().getId(entry),
                            new NumberedObject(
                                    content.numbers().get(entry), content.pack().getType(entry))));
        }
    }
}
