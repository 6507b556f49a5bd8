package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.format.CollisionDetector;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.support.Parallel;
import dev.packtable.store.support.Tasks;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.roaringbitmap.RoaringBitmap;

/**
 * The stored but unpublished segment of a push. Not thread-safe.
 *
 * <p>It keeps the invariant that an object has one live number in a pool. Each push reads the index rows that it writes,
 * so of two pushes with a common new object at least one sees the other. That one publishes only if the other has not,
 * and fences the other in the same write. The loser starts over, and then finds the object as a duplicate.
 */
final class PendingSegment {

    private static final int MAX_SMALL_OBJECT_COUNT = 1024;

    private final OwnerId owner;
    private final PackIndex packIndex;
    private final NumberedHistory history;
    private final SegmentBuilder.Result stored;

    /** The numbers that other owners gave to this segment's objects. */
    private final Map<OwnerId, RoaringBitmap> competitors = new HashMap<>();

    /** Stores the chunks and index cells of {@code content}. */
    PendingSegment(
            Pool pool,
            PackIndex packIndex,
            NumberedHistory history,
            SegmentContent content,
            boolean needsCollisionCheck,
            ProgressListener progress) {
        this.packIndex = packIndex;
        this.history = history;
        owner = pool.createOwner();
        var segmentWrite = new FutureTask<>(() -> SegmentBuilder.writeSegment(pool, owner, content, progress));
        Runnable collisionCheck = needsCollisionCheck ? () -> checkForCollisionAttacks(content) : () -> {};
        if (content.storedEntries().cardinality() <= MAX_SMALL_OBJECT_COUNT) {
            Parallel.runAll(segmentWrite, () -> {
                collisionCheck.run();
                writeIndexCells(pool);
            });
        } else {
            Tasks.runBoth(() -> writeIndexCells(pool), () -> Tasks.runBoth(segmentWrite, collisionCheck));
        }
        stored = Tasks.getResult(segmentWrite);
    }

    RoaringBitmap getExternalBases() {
        return stored.externalBases();
    }

    /** Returns whether the segment can still be published, after a conflict. */
    boolean isPublishable(Pool pool) {
        MetadataTable metadata = pool.getContext().tables().metadata();
        return owner.startVersion() >= pool.getManifest().getEpoch().getOwnerFloor()
                && metadata.readCell(pool.getId().toBytes(), PoolCell.SEGMENT_FENCE.getKey(owner.nonce()))
                        .isEmpty()
                && !hasDuplicates(pool);
    }

    /** Returns whether {@code pool} holds one of this segment's objects under another number. */
    boolean hasDuplicates(Pool pool) {
        return competitors.values().stream().flatMapToInt(RoaringBitmap::stream).anyMatch(pool::isLive);
    }

    void addTo(PoolWrite write, Pool pool) {
        write.require(Condition.requireAbsent(PoolCell.SEGMENT_FENCE.getKey(owner.nonce())))
                .put(
                        PoolCell.PUSHED_SEGMENT.getKey(owner.nonce()),
                        stored.record().toByteString());
        competitors.forEach((competitor, numbers) -> {
            if (!RoaringBitmap.andNot(numbers, pool.getDead()).isEmpty()) {
                write.require(Condition.requireAbsent(PoolCell.PUSHED_SEGMENT.getKey(competitor.nonce())))
                        .requireNoneNewer(PoolCell.COMPACTED_SEGMENT.getRange())
                        .put(PoolCell.SEGMENT_FENCE.getKey(competitor.nonce()), ByteString.EMPTY);
            }
        });
    }

    /** Caches the numbers of a published segment, which the next push to the same branch will look up. */
    void onPublished(Pool pool) {
        pool.getContext().metrics().counter("packtable.pushed.segment.bytes").increment((double)
                stored.record().getStoredBytes());
        if (history.getNumberedEntries().cardinality() <= MAX_SMALL_OBJECT_COUNT) {
            history.getNumberedEntries().stream()
                    .forEach(entry -> pool.getContext()
                            .index()
                            .addToCache(pool.getId(), packIndex.getPack().getId(entry), history.getObject(entry)));
        }
    }

    /** Duplicates need no such check, since they are equal to objects that have passed it. */
    private static void checkForCollisionAttacks(SegmentContent content) {
        SpooledPack pack = content.pack();
        pack.forEachContent(
                content.storedEntries()::get,
                (object, entry) -> CollisionDetector.checkObject(pack.getType(entry), object));
    }

    private void writeIndexCells(Pool pool) {
        ObjectIndex index = pool.getContext().index();
        packIndex.forEachIdBatch(
                history.getNumberedEntries(),
                (entries, ids) -> addCompetitors(index.writeCells(owner, ids, i -> history.getObject(entries[i]))));
    }

    private synchronized void addCompetitors(List<IndexCell> cells) {
        for (IndexCell cell : cells) {
            competitors
                    .computeIfAbsent(cell.owner(), _ -> new RoaringBitmap())
                    .add(cell.object().number());
        }
    }
}
