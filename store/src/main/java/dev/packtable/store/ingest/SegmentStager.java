package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.OwnerId;
import dev.packtable.store.format.CollisionDetector;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.support.Parallel;
import dev.packtable.store.support.Tasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the new objects of a validated push, and stores their chunks and index cells. */
record SegmentStager(ValidatedPush push, boolean needsCollisionCheck, ProgressListener progress) {
    StagedPush stage() {
        Pool pool = push.snapshot().getPool();
        NumberedHistory history = NumberedHistory.compute(
                push.snapshot().state(),
                push.packIndex().getPack(),
                push.match(),
                push.history(),
                push.tipIds(),
                count -> pool.getContext().numbers().allocate(pool.getId(), count));
        List<RefEntry> updates = push.commands().stream()
                .map(command -> command.isDelete()
                        ? RefEntry.ofDeletion(command.name())
                        : new RefEntry(command.name(), history.createRefRecord(command.newId())))
                .toList();
        return new StagedPush(
                push.commands(),
                push.nonFastForwardRefs(),
                updates,
                history.getNodes(),
                history.listSuperseded(),
                history.createSegmentContent().map(content -> writeSegment(pool, history, content)));
    }

    private StagedSegment writeSegment(Pool pool, NumberedHistory history, SegmentContent content) {
        OwnerId owner = pool.createOwner();
        Map<OwnerId, RoaringBitmap> competitors = new HashMap<>();
        var segmentWrite = new FutureTask<>(() -> SegmentBuilder.writeSegment(pool, owner, content, progress));
        Runnable indexWrite = () -> writeIndexCells(pool, owner, history, competitors);
        Runnable collisionCheck = needsCollisionCheck ? () -> checkForCollisionAttacks(content) : () -> {};
        if (content.storedEntries().cardinality() <= StagedSegment.MAX_SMALL_OBJECT_COUNT) {
            Parallel.runAll(segmentWrite, () -> {
                collisionCheck.run();
                indexWrite.run();
            });
        } else {
            Tasks.runBoth(indexWrite, () -> Tasks.runBoth(segmentWrite, collisionCheck));
        }
        return new StagedSegment(owner, content, Tasks.getResult(segmentWrite), competitors);
    }

    /** Duplicates need no such check, since they are equal to objects that have passed it. */
    private static void checkForCollisionAttacks(SegmentContent content) {
        SpooledPack pack = content.pack();
        pack.forEachContent(
                content.storedEntries()::get,
                (object, entry) -> CollisionDetector.checkObject(pack.getType(entry), object));
    }

    private void writeIndexCells(
            Pool pool, OwnerId owner, NumberedHistory history, Map<OwnerId, RoaringBitmap> competitors) {
        push.packIndex().forEachIdBatch(history.getNumberedEntries(), (entries, ids) -> {
            List<IndexCell> otherCells =
                    pool.getContext().index().writeCells(owner, ids, i -> history.getObject(entries[i]));
            synchronized (competitors) {
                for (IndexCell cell : otherCells) {
                    competitors
                            .computeIfAbsent(cell.owner(), _ -> new RoaringBitmap())
                            .add(cell.object().number());
                }
            }
        });
    }
}
