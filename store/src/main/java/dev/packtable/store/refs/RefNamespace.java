package dev.packtable.store.refs;

import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.support.Codecs;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The shared or the private refs of a repository: a snapshot, and the changes since.
 *
 * @param changes sorted by name
 */
record RefNamespace(ObjectLoader loader, RefSnapshot snapshot, List<RefEntry> changes) {
    private static final int LAYER_SIZE_RATIO = 2;

    List<RefLayer> readSnapshotLayers() {
        return RefLayer.readAll(loader, snapshot.getLayersList());
    }

    /** Returns all layers, the newest first. */
    List<RefLayer> readLayers() {
        List<RefLayer> layers = new ArrayList<>(readSnapshotLayers());
        if (!changes.isEmpty()) {
            layers.addFirst(RefLayer.create(changes.iterator()));
        }
        return layers;
    }

    /** Returns exactly what the refs reach. The cost follows the changes, unless they dropped history. */
    RoaringBitmap computeReachable(Graph graph) {
        RoaringBitmap reachable = graph.computeReachable(changes.stream()
                .filter(entry -> !entry.isDeletion())
                .map(RefEntry::getTarget)
                .toList());
        RefSet snapshotRefs = new RefSet(readSnapshotLayers());
        boolean isSnapshotReachable = changes.stream()
                .flatMap(change -> snapshotRefs.find(change.name()).stream())
                .allMatch(replaced -> reachable.contains(replaced.record().getNumber()));
        if (isSnapshotReachable) {
            reachable.or(loader.readBitmap(snapshot.getReachable()));
        } else {
            graph.addReachable(
                    reachable,
                    new RefSet(readLayers()).listAll().map(RefEntry::getTarget).toList());
        }
        return reachable;
    }

    /** Stores the changes as a layer. It absorbs only layers of similar size, so forks go on sharing the large ones. */
    RefSnapshot writeSnapshot(Graph graph, ChunkWriter writer) {
        if (changes.isEmpty()) {
            return snapshot;
        }
        List<RefLayer> layers = readLayers();
        int mergedCount = 1;
        long mergedSize = changes.size();
        while (mergedCount < layers.size() && layers.get(mergedCount).getSize() <= LAYER_SIZE_RATIO * mergedSize) {
            mergedSize += layers.get(mergedCount++).getSize();
        }
        boolean needsDeletions = mergedCount < layers.size();
        RefLayer merged = RefLayer.create(new MergingIterator(layers.subList(0, mergedCount), "", "")
                .toStream()
                .filter(entry -> needsDeletions || !entry.isDeletion())
                .iterator());
        return RefSnapshot.newBuilder()
                .addLayers(writer.writeValue(merged.getBytes()))
                .addAllLayers(snapshot.getLayersList().subList(mergedCount - 1, snapshot.getLayersCount()))
                .setReachable(writer.writeValue(Codecs.encodeBitmap(computeReachable(graph))))
                .build();
    }
}
