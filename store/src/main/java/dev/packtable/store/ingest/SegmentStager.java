package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.CollisionDetector;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Tasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the new objects of a validated push, and stores their chunks and index cells. */
record SegmentStager(NumberAllocator numbers, boolean isStoredPack) {
    StagedPush stage(ValidatedPush push, ProgressListener progress) {
        Pool pool = push.snapshot().getPool();
        NumberedHistory history = NumberedHistory.compute(
                push.snapshot().state(),
                push.packIndex().getPack(),
                push.match(),
                push.history(),
                push.tipIds(),
                count -> numbers.allocate(pool, count));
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
                history.createSegmentContent().map(content -> writeSegment(push, history, content, progress)));
    }

    private StagedSegment writeSegment(
            ValidatedPush push, NumberedHistory history, SegmentContent content, ProgressListener progress) {
        Pool pool = push.snapshot().getPool();
        WriteId writeId = pool.createWriteId();
        Map<WriteId, RoaringBitmap> competitors = new HashMap<>();
        var stored = new CompletableFuture<SegmentBuilder.Result>();
        Runnable segmentWrite = () -> stored.complete(
                SegmentBuilder.writeSegment(pool, pool.getChunks().createWriter(writeId), content, progress));
        Runnable indexWrite = () -> writeIndexCells(push, writeId, history, competitors);
        Runnable collisionCheck = isStoredPack ? () -> {} : () -> checkForCollisionAttacks(content);
        if (StagedSegment.isSmall(content)) {
            Parallel.runAll(pool.getRuntime(), segmentWrite, () -> {
                collisionCheck.run();
                indexWrite.run();
            });
        } else {
            Tasks.runBoth(
                    pool.getRuntime(),
                    indexWrite,
                    () -> Tasks.runBoth(pool.getRuntime(), segmentWrite, collisionCheck));
        }
        return new StagedSegment(writeId, content, stored.resultNow(), competitors);
    }

    /** Duplicates need no such check, since they are equal to objects that have passed it. */
    private static void checkForCollisionAttacks(SegmentContent content) {
        SpooledPack pack = content.pack();
        pack.forEachContent(
                content.storedEntries()::get,
                (object, entry) -> CollisionDetector.checkObject(pack.getType(entry), object));
    }

    private static void writeIndexCells(
            ValidatedPush push, WriteId writeId, NumberedHistory history, Map<WriteId, RoaringBitmap> competitors) {
        push.packIndex().forEachIdBatch(history.getNumberedEntries(), (entries, ids) -> {
            List<IndexCell> otherCells =
                    push.snapshot().getPool().getIndex().writeCells(writeId, ids, i -> history.getObject(entries[i]));
            synchronized (competitors) {
                for (IndexCell cell : otherCells) {
                    competitors
                            .computeIfAbsent(cell.writeId(), _ -> new RoaringBitmap())
                            .add(cell.object().number());
                }
            }
        });
    }
}
