package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import java.util.Map;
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
        StoreServices services,
        WriteId writeId,

        SegmentBuilder.Result stored,
        Map<WriteId, RoaringBitmap> competitors) {

    /** Returns whether the segment can still be published, after a conflict. */
    boolean isPublishable(ObjectLoader loader) {

        return writeId.startVersion() >= loader.getManifest().getControl().getWriteFloor()
                && services.metadata()
                        .read(loader.getPoolId(), PoolCell.SEGMENT_FENCE.createQuery(writeId.nonce()))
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
        addPublication(write, writeId, stored.record());
        competitors.forEach((competitor, numbers) -> {
            if (!RoaringBitmap.andNot(numbers, loader.getDead()).isEmpty()) {
                services.runtime().recordPath(RarePath.PUSH_FENCES_COMPETITOR);
                // A batch that was published before this snapshot has excluded the push with these numbers.
                write.requireNoneNewer(KeyRange.ofKey(PoolCell.PUSHED_SEGMENT.getKey(competitor.nonce())))
                        .requireNoneNewer(PoolCell.COMPACTED_SEGMENT.getRange())
                        .put(PoolCell.SEGMENT_FENCE.getKey(competitor.nonce()), ByteString.EMPTY);
            }
        });
    }

    /** Makes {@code write} publish {@code record}, unless a competitor has fenced it. */
    static void addPublication(PoolWrite write, WriteId writeId, SegmentRecord record) {
        write.require(Condition.requireAbsent(PoolCell.SEGMENT_FENCE.getKey(writeId.nonce())))
                .add(PoolCell.PUSHED_SEGMENT.createPut(record, writeId.nonce()));
    }

    static void countPublishedBytes(StoreRuntime runtime, SegmentRecord record) {
        runtime.getMetrics().counter("packtable.pushed.segment.bytes").increment((double) record.getStoredBytes());
    }
}
