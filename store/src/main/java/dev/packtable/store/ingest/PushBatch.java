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
import dev.packtable.store.segment.SegmentWriter;
import dev.packtable.table.Condition;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores and commits several pushes into one pool with one index write, one segment and one metadata entry. Not thread-safe.
 *
 * <p>The segment is published or not as a whole, so it must not depend on one push's race for an object: see {@link
 * StagedSegment}. The index cells are therefore written first. A push that finds another writer's cell is excluded, and retries
 * alone. So a batch fences nobody, but can be fenced.
 */
final class PushBatch {
    private final StoreServices services;
    private final List<BatchedPush> pushes;
    private final ObjectLoader loader;
    private final WriteId writeId;
    private final Map<BatchedPush, BatchedPush.Outcome> outcomes = new HashMap<>();
    private int roundTripCount;

    /** {@link BatchedPush#hasSameControl} must hold for all {@code pushes}. */
    PushBatch(StoreServices services, List<BatchedPush> pushes) {
        this.services = services;
        this.pushes = pushes;
        loader = pushes.getFirst().loader;
        writeId = loader.getSnapshot().createWriteId(services.runtime().getRandom());
    }

    /** Completes the result of each push. An excluded one waits for the commit too, since its retry would fence the batch. */
    void run() {
        try {
            List<BatchedPush> included = writeIndexCells(excludeRepeatedObjects());
            // The batch's own index write may be how this front end learns of a recovery.
            if (!included.isEmpty() && !IndexRebuild.isDue(services.index(), loader)) {
                commit(included);
            }
            pushes.forEach(push -> push.result.complete(
                    new BatchedPush.Result(outcomes.getOrDefault(push, BatchedPush.Outcome.EXCLUDED), roundTripCount)));
        } catch (RuntimeException | Error e) {
            pushes.forEach(push -> push.result.completeExceptionally(e));
        }
    }

    /** Returns the pushes without those that have a new object in common with an earlier one. */
    private List<BatchedPush> excludeRepeatedObjects() {
        Set<ObjectId> ids = new HashSet<>();
        List<BatchedPush> included = new ArrayList<>();
        for (BatchedPush push : pushes) {
            if (push.ids.stream().anyMatch(ids::contains)) {
                services.runtime().recordPath(RarePath.BATCH_REPEATS_OBJECT);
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
        for (BatchedPush push : candidates) {
            ids.addAll(push.ids);
            objects.addAll(push.objects);
        }
        if (ids.isEmpty()) {
            return candidates;
        }

        roundTripCount++;
        Set<ObjectId> contestedIds = new HashSet<>();
        services.index().writeCells(writeId, ids, objects::get, (_, i) -> contestedIds.add(ids.get(i)));
        if (contestedIds.isEmpty()) {
            return candidates;
        }
        services.runtime().recordPath(RarePath.BATCH_FINDS_COMPETITOR);
        return candidates.stream()
                .filter(push -> push.ids.stream().noneMatch(contestedIds::contains))
                .toList();
    }

    private void commit(List<BatchedPush> included) {
        PoolWrite write = new PoolWrite(services, loader.getSnapshot())
                .require(new Condition.SameGeneration(loader.getManifest().getVersion()));
        int objectCount = included.stream().mapToInt(push -> push.ids.size()).sum();
        SegmentRecord segment = SegmentRecord.getDefaultInstance();
        if (objectCount > 0) {
            segment = writeSegment(included, objectCount);
            StagedSegment.addPublication(write, writeId, segment);
        }

        roundTripCount++;
        List<WriteResult> results =
                write.commitBatch(included.stream().map(push -> push.write).toList());
        if (!results.getFirst().isApplied()) {
            services.runtime().recordPath(RarePath.BATCH_CONFLICT);
            return;
        }
        for (int i = 0; i < included.size(); i++) {
            outcomes.put(
                    included.get(i),
                    results.get(i + 1).isApplied() ? BatchedPush.Outcome.COMMITTED : BatchedPush.Outcome.CONFLICT);
        }
        StagedSegment.countPublishedBytes(services.runtime(), segment);
        services.runtime().getMetrics().summary("packtable.push.batch.size").record(included.size());
    }

    private SegmentRecord writeSegment(List<BatchedPush> included, int objectCount) {
        roundTripCount++;
        ChunkWriter chunks = services.chunks().createWriter(writeId);
        SegmentWriter writer =
                SegmentBuilder.createWriter(services.metadata(), services.scratch(), loader, chunks, objectCount);
        EncodedEntries.appendAll(included.stream().map(push -> push.entries).toList(), writer);
        List<GraphNode> nodes = included.stream()
                .flatMap(push -> push.nodes.stream())
                .sorted(Comparator.comparingInt(GraphNode::getNumber))
                .toList();
        return SegmentBuilder.finishSegment(chunks, writer, nodes, /* superseded= */ new RoaringBitmap())
                .record();
    }
}
