package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.EncodedEntries;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.SegmentWriter;
import dev.packtable.table.Condition;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores and commits several pushes into one pool with one index write, one segment and one metadata entry. Not thread-safe.
 *
 * <p>The segment is published or not as a whole, so it must not depend on one push's race for an object: see {@link
 * StagedSegment}. A push that finds another writer's index cell is excluded, and the segment is stored without it. So a batch fences
 * nobody, but can be fenced.
 */
final class PushBatch {
    private final StoreServices services;
    private final StoreRuntime runtime;
    private final CommitPacer pacer;
    private final List<BatchedPush> pushes;
    private final ObjectLoader loader;

    /** Names the index cells, and the segment's cell and fence. */
    private final WriteId writeId;

    private final Map<BatchedPush, BatchedPush.Outcome> outcomes = new HashMap<>();
    private int roundTripCount;

    /** {@link BatchedPush#hasSameControl} must hold for all {@code pushes}. */
    PushBatch(StoreServices services, CommitPacer pacer, List<BatchedPush> pushes) {
        this.services = services;
        this.pacer = pacer;
        this.pushes = pushes;
        runtime = services.runtime();
        loader = pushes.getFirst().loader;
        writeId = loader.getSnapshot().createWriteId(runtime.getRandom());
    }

    /**
     * Completes the result of each push. An excluded one waits for the commit too, since its retry would fence the batch. Returns
     * whether the index had another writer's cell.
     *
     * @param expectsCompetitor if false, the segment is stored beside the index write, and again if that excludes a push
     */
    boolean run(boolean expectsCompetitor) {
        try {
            List<BatchedPush> candidates = excludeRepeatedObjects();
            CompletableFuture<Optional<SegmentRecord>> early = expectsCompetitor
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : Tasks.startIo(runtime, () -> writeSegment(candidates, writeId));
            List<BatchedPush> included;
            try {
                included = writeIndexCells(candidates);
            } finally {
                // The task reads the spools of the pushes.
                Tasks.join(runtime, early);
            }
            boolean hasCompetitor = included.size() < candidates.size();
            // The batch's own index write may be how this front end learns of a recovery.
            if (!included.isEmpty() && !IndexRebuild.isDue(services.index(), loader)) {
                if (expectsCompetitor) {
                    roundTripCount++;
                    commit(included, writeSegment(included, writeId));
                } else if (hasCompetitor) {
                    runtime.recordPath(RarePath.BATCH_REWRITES_SEGMENT);
                    roundTripCount++;
                    // Under the same ID, the sweep would keep the chunks of the first segment.
                    commit(included, writeSegment(included, loader.getSnapshot().createWriteId(runtime.getRandom())));
                } else {
                    commit(included, Tasks.getResult(runtime, early));
                }
            }
            pushes.forEach(push -> push.result.complete(
                    new BatchedPush.Result(outcomes.getOrDefault(push, BatchedPush.Outcome.EXCLUDED), roundTripCount)));
            return hasCompetitor;
        } catch (RuntimeException | Error e) {
            pushes.forEach(push -> push.result.completeExceptionally(e));
            return expectsCompetitor;
        }
    }

    /** Returns the pushes without those that have a new object in common with an earlier one. */
    private List<BatchedPush> excludeRepeatedObjects() {
        Set<ObjectId> ids = new HashSet<>();
        List<BatchedPush> included = new ArrayList<>();
        for (BatchedPush push : pushes) {
            if (push.ids.stream().anyMatch(ids::contains)) {
                runtime.recordPath(RarePath.BATCH_REPEATS_OBJECT);
            } else {
                ids.addAll(push.ids);
                included.add(push);
            }
        }
        return included;
    }

    /** Returns those of {@code candidates} whose objects no other writer has numbered. */
    private List<BatchedPush> writeIndexCells(List<BatchedPush> candidates) {
        List<ObjectId> ids = new ArrayList<>();
        List<NumberedObject> objects = new ArrayList<>();
        RoaringBitmap voidNumbers = new RoaringBitmap();
        for (BatchedPush push : candidates) {
            ids.addAll(push.ids);
            objects.addAll(push.objects);
            voidNumbers.or(push.voidNumbers);
        }
        if (ids.isEmpty()) {
            return candidates;
        }

        roundTripCount++;
        Set<ObjectId> contestedIds = new HashSet<>();
        services.index().writeCells(writeId, ids, objects::get, (cell, i) -> {
            if (!voidNumbers.contains(cell.object().number())) {
                contestedIds.add(ids.get(i));
            }
        });
        if (contestedIds.isEmpty()) {
            return candidates;
        }
        runtime.recordPath(RarePath.BATCH_FINDS_COMPETITOR);
        return candidates.stream()
                .filter(push -> push.ids.stream().noneMatch(contestedIds::contains))
                .toList();
    }

    private void commit(List<BatchedPush> included, Optional<SegmentRecord> segment) {
        PoolWrite write = new PoolWrite(services, loader.getSnapshot())
                .require(new Condition.SameGeneration(loader.getManifest().getVersion()));
        segment.ifPresent(record -> StagedSegment.addPublication(write, writeId, record));
        roundTripCount++;
        List<WriteResult> results =
                write.commitBatch(included.stream().map(push -> push.write).toList());
        if (!results.getFirst().isApplied()) {
            runtime.recordPath(RarePath.BATCH_CONFLICT);
            included.forEach(push -> outcomes.put(push, BatchedPush.Outcome.BATCH_CONFLICT));
            return;
        }
        for (int i = 0; i < included.size(); i++) {
            outcomes.put(
                    included.get(i),
                    results.get(i + 1).isApplied() ? BatchedPush.Outcome.COMMITTED : BatchedPush.Outcome.CONFLICT);
        }
        segment.ifPresent(record -> StagedSegment.countPublishedBytes(runtime, record));
        runtime.getMetrics().summary("packtable.push.batch.size").record(included.size());
    }

    /** Returns nothing if no push has a new object. */
    private Optional<SegmentRecord> writeSegment(List<BatchedPush> included, WriteId chunkWriteId) {
        int objectCount = included.stream().mapToInt(push -> push.ids.size()).sum();
        if (objectCount == 0) {
            return Optional.empty();
        }
        ChunkWriter chunks = services.chunks().createWriter(chunkWriteId);
        SegmentWriter writer = included.size() == 1
                ? SegmentBuilder.createWriter(services.metadata(), services.scratch(), loader, chunks, objectCount)
                : SegmentBuilder.createBatchWriter(
                        services.metadata(), services.scratch(), loader, chunks, objectCount);
        EncodedEntries.appendAll(included.stream().map(push -> push.entries).toList(), writer);
        List<GraphNode> nodes = included.stream()
                .flatMap(push -> push.nodes.stream())
                .sorted(Comparator.comparingInt(GraphNode::getNumber))
                .toList();
        return Optional.of(pacer.addWriterTag(
                SegmentBuilder.finishSegment(chunks, writer, nodes, /* superseded= */ new RoaringBitmap())
                        .record()));
    }
}
