package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared or the private refs of a repository: a snapshot, and the changes since.
 *
 * @param changes sorted by name
 */
record RefNamespace(StoreServices services, ObjectLoader loader, RefSnapshot snapshot, List<RefEntry> changes) {
    private static final Logger LOG = LoggerFactory.getLogger(RefNamespace.class);

    /** With more objects per ref, building the counts takes longer than hundreds of walks of all refs. */
    private static final int MAX_COUNTED_OBJECTS_PER_REF = 1024;

    /** More changes are those of a bulk push, which no later request sees in the overlay. */
    private static final int MAX_CACHED_TARGET_COUNT = 1024;

    List<RefLayer> readSnapshotLayers() {
        return RefLayer.readAll(loader, snapshot);
    }

    /** Returns all layers, the newest first. */
    List<RefLayer> readLayers() {
        List<RefLayer> layers = new ArrayList<>(readSnapshotLayers());
        if (!changes.isEmpty()) {
            layers.addFirst(RefLayer.create(changes.iterator()));
        }
        return layers;
    }

    /**
     * Returns exactly what the refs reach. The cost follows the changes, unless they dropped history from a snapshot without
     * reference counts.
     */
    RoaringBitmap computeReachable(Graph graph) {
        List<Replacement> replacements = listReplacements();
        if (snapshot.hasReachable() && Replacement.areFastForwards(graph, replacements)) {
            // The walk ends where it meets the snapshot's history.
            RoaringBitmap extended =
                    ReferenceCounts.readReachable(loader, snapshot).clone();
            graph.addReachable(extended, listNewTargets().toList());
            return extended;
        }
        RoaringBitmap reachable = graph.computeReachable(listNewTargets().toList());
        List<NumberedObject> droppedTargets = replacements.stream()
                .map(Replacement::oldTarget)
                .filter(target -> !reachable.contains(target.number()))
                .toList();
        if (droppedTargets.isEmpty()) {
            reachable.or(ReferenceCounts.readReachable(loader, snapshot));
            return reachable;
        }
        Optional<ReferenceCounts> remaining = tryCount(() -> readCounts(droppedTargets)
                .filter(counts -> ReferenceCounter.tryRemoveRefs(
                        graph, counts, droppedTargets.stream(), reachable, countRows(readSnapshotLayers()))));
        if (remaining.isPresent()) {
            services.runtime().recordPath(RarePath.HISTORY_DROPPED_BY_REFERENCE_COUNTS);
            reachable.or(remaining.get().listReachable());
        } else {
            RefEntry.addReachable(graph, reachable, new RefSet(readLayers()).listAll());
        }
        return reachable;
    }

    /**
     * Stores the changes as a layer. It absorbs only layers of similar size, so forks go on sharing the large ones, and none of
     * more than {@code maxAbsorbedRowCount} rows.
     */
    RefSnapshot writeSnapshot(Graph graph, ChunkWriter writer, int maxAbsorbedRowCount) {
        if (changes.isEmpty()) {
            return snapshot;
        }
        List<RefLayer> layers = readLayers();
        int mergedCount = RefLayerWriter.countMergedLayers(layers, maxAbsorbedRowCount);
        RefSnapshot.Builder result = RefLayerWriter.writeMerged(services, writer, layers, mergedCount)
                .replaceLayers(snapshot, 0, mergedCount - 1)
                .clearCountBits()
                .clearFlippedBits();
        writeReachable(result, graph, writer, layers);
        return result.build();
    }

    private void writeReachable(RefSnapshot.Builder result, Graph graph, ChunkWriter writer, List<RefLayer> layers) {
        long rowCount = countRows(layers);
        boolean isCounted = services.metadata().isEnabled(ClusterVersion.V4)
                && services.runtime().exceeds(Threshold.UNCOUNTED_REF_COUNT, rowCount);
        Optional<ReferenceCounts> counts = isCounted ? tryCount(() -> updateCounts(graph)) : Optional.empty();
        if (counts.isEmpty()) {
            RoaringBitmap reachable = computeReachable(graph);
            if (isCounted && !reachable.cardinalityExceeds(MAX_COUNTED_OBJECTS_PER_REF * rowCount)) {
                // The two differ only in an inconsistent pool, where verify needs the bitmap.
                counts = tryCount(() -> Optional.of(computeCounts(graph, layers)))
                        .filter(computed -> computed.listReachable().equals(reachable));
            }
            if (counts.isEmpty()) {
                result.setReachable(writer.writeValue(Codecs.encodeBitmap(reachable)));
            }
        }
        counts.ifPresent(current -> current.writeTo(result, writer));
    }

    /** Counts all references of the refs in {@code layers}, which reads every commit and tag that they reach. */
    static ReferenceCounts computeCounts(Graph graph, List<RefLayer> layers) {
        ReferenceCounts counts = new ReferenceCounts();
        ReferenceCounter.addRefs(graph, counts, new RefSet(layers).listAll().map(RefEntry::getTarget));
        return counts;
    }

    private Optional<ReferenceCounts> updateCounts(Graph graph) {
        if (!snapshot.hasCountBits()) {
            return Optional.empty();
        }
        List<NumberedObject> replacedTargets =
                listReplacements().stream().map(Replacement::oldTarget).toList();
        return readCounts(replacedTargets).map(counts -> {
            ReferenceCounter.addRefs(graph, counts, listNewTargets());
            ReferenceCounter.removeRefs(graph, counts, replacedTargets.stream());
            return counts;
        });
    }

    /** Returns nothing if the snapshot has no counts, or if GC has removed the graph data of {@code removedTargets}. */
    private Optional<ReferenceCounts> readCounts(List<NumberedObject> removedTargets) {
        if (!snapshot.hasCountBits()) {
            return Optional.empty();
        }
        RoaringBitmap dead = loader.getDead();
        if (removedTargets.stream().anyMatch(target -> dead.contains(target.number()))) {
            services.runtime().recordPath(RarePath.REFERENCE_COUNTS_OUTDATED_BY_GC);
            return Optional.empty();
        }
        return Optional.of(ReferenceCounts.read(loader, snapshot));
    }

    /** Counting reads graph nodes that a walk of the refs skips, so their loss must not fail the request. */
    private Optional<ReferenceCounts> tryCount(Supplier<Optional<ReferenceCounts>> computation) {
        try {
            return computation.get();
        } catch (DataLossException | DanglingReferenceException e) {
            LOG.warn("cannot count references in pool {}; run verify: {}", loader.getPoolId(), e.getMessage());
            return Optional.empty();
        }
    }

    private Stream<NumberedObject> listNewTargets() {
        return changes.stream().filter(entry -> !entry.isDeletion()).map(RefEntry::getTarget);
    }

    /** Returns the changes of refs that the snapshot has. Old targets of the overlay are cached, since each push needs them again. */
    private List<Replacement> listReplacements() {
        if (snapshot.getLayersCount() == 0 || changes.isEmpty()) {
            return List.of();
        }
        List<TargetKey> keys = changes.stream()
                .map(change ->
                        new TargetKey(snapshot.getLayers(0).getWriteId(), snapshot.getLayersCount(), change.name()))
                .toList();
        List<Optional<NumberedObject>> oldTargets = keys.size() > MAX_CACHED_TARGET_COUNT
                ? findTargets(keys)
                : loader.computeAllIfAbsent(keys, this::findTargets);
        return IntStream.range(0, changes.size())
                .boxed()
                .flatMap(i -> oldTargets.get(i).map(oldTarget -> new Replacement(oldTarget, changes.get(i))).stream())
                .toList();
    }

    private List<Optional<NumberedObject>> findTargets(List<TargetKey> keys) {
        RefSet refs = new RefSet(readSnapshotLayers());
        return keys.stream()
                .map(key -> refs.find(key.name()).map(RefEntry::getTarget))
                .toList();
    }

    private static long countRows(List<RefLayer> layers) {
        return layers.stream().mapToLong(RefLayer::getSize).sum();
    }

    /** The newest layer of a stack determines the refs of those below it, unless salvage has omitted some. */
    private record TargetKey(ByteString newestLayerWriteId, int layerCount, String name)
            implements SharedCache.Key<Optional<NumberedObject>> {
        @Override
        public int getSizeBytes(Optional<NumberedObject> target) {
            return 160 + name.length();
        }
    }
}
