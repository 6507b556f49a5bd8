package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Tasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the new objects of a validated push, and stores their chunks and index cells. */
record SegmentStager(StoreServices services, NumberAllocator numbers, CommitPacer pacer, boolean isStoredPack) {
    /** Stores nothing. */
    StagedPush assignNumbers(ValidatedPush push) {
        ObjectLoader loader = push.snapshot().getLoader();
        NumberedHistory history = NumberedHistory.compute(
                services,
                push.snapshot().state(),
                push.packIndex().getPack(),
                push.match(),
                push.history(),
                push.tipIds(),
                count -> numbers.allocate(loader.getPoolId(), count));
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
                history.createSegmentContent().map(content -> new NewObjects(push.packIndex(), history, content)),
                Optional.empty());
    }

    /** Returns {@code push} with its new objects in a segment of their own. */
    StagedPush storeObjects(StagedPush push, ObjectLoader loader, ProgressListener progress) {
        return push.newObjects()
                .map(objects -> push.withSegment(writeSegment(objects, loader, progress)))
                .orElse(push);
    }

    private StagedSegment writeSegment(NewObjects objects, ObjectLoader loader, ProgressListener progress) {
        SegmentContent content = objects.content();
        WriteId writeId =
                loader.getSnapshot().createWriteId(content.pack().getRuntime().getRandom());
        Map<WriteId, RoaringBitmap> competitors = new HashMap<>();
        var stored = new CompletableFuture<SegmentBuilder.Result>();
        Runnable segmentWrite = () -> stored.complete(SegmentBuilder.writeSegment(
                services.metadata(), loader, services.chunks().createWriter(writeId), content, progress));
        Runnable indexWrite = () -> writeIndexCells(services.index(), objects, writeId, competitors);
        Runnable collisionCheck = isStoredPack ? () -> {} : objects::checkForCollisionAttacks;
        if (objects.isSmall()) {
            Parallel.runAll(content.pack().getRuntime(), segmentWrite, () -> {
                collisionCheck.run();
                indexWrite.run();
            });
        } else {
            Tasks.runBoth(
                    content.pack().getRuntime(),
                    indexWrite,
                    () -> Tasks.runBoth(content.pack().getRuntime(), segmentWrite, collisionCheck));
        }
        SegmentBuilder.Result result = stored.resultNow();
        return new StagedSegment(
                services,
                writeId,
                new SegmentBuilder.Result(pacer.addWriterTag(result.record()), result.externalBases()),
                competitors);
    }

    private static void writeIndexCells(
            ObjectIndex objectIndex, NewObjects objects, WriteId writeId, Map<WriteId, RoaringBitmap> competitors) {
        NumberedHistory history = objects.history();
        objects.packIndex().forEachIdBatch(history.getNumberedEntries(), (entries, ids) -> {
            List<IndexCell> otherCells = objectIndex.writeCells(writeId, ids, i -> history.getObject(entries[i]));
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
