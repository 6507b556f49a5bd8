package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds a history whose graph data names trees or blobs by numbers that no segment holds, while the pool stores them under
 * other numbers. Graph data is immutable, so only a detach can repair that. Its push checks that the result is complete.
 */
public final class RepairClosure {
    private RepairClosure() {}

    /** Returns the numbers of stored copies, live or dead, of all that {@code tipIds} reach, or nothing if one is lost. */
    public static Optional<RoaringBitmap> findObjects(ObjectLoader loader, Collection<ObjectId> tipIds) {
        return findObjects(loader, tipIds, new StoredIds());
    }

    static Optional<RoaringBitmap> findObjects(ObjectLoader loader, Collection<ObjectId> tipIds, StoredIds storedIds) {
        return tryRead(() -> computeClosure(loader, tipIds, storedIds)).orElse(Optional.empty());
    }

    private static Optional<RoaringBitmap> computeClosure(
            ObjectLoader loader, Collection<ObjectId> tipIds, StoredIds storedIds) {
        Map<ObjectId, List<NumberedObject>> copies = storedIds.findObjects(loader, tipIds);
        List<NumberedObject> graphTips = new ArrayList<>();
        List<ObjectId> rootIds = new ArrayList<>();
        for (ObjectId id : tipIds) {
            requireNonNull(copies.get(id)).stream()
                    .filter(copy -> copy.type() == OBJ_COMMIT || copy.type() == OBJ_TAG)
                    .max(Comparator.comparing(copy -> loader.isLive(copy.number())))
                    .ifPresentOrElse(graphTips::add, () -> rootIds.add(id));
        }
        Graph graph = new Graph(loader);
        RoaringBitmap closure = graph.computeReachable(graphTips);
        RoaringBitmap missing = RoaringBitmap.andNot(
                closure, loader.listNumbers(loader.getManifest().getSegments()));
        closure.andNot(missing);
        RoaringBitmap replaced = new RoaringBitmap();
        graph.forEachNode(loader.filterGraphObjects(closure), node -> {
            RoaringBitmap introduced = Codecs.decodeBitmap(node.getIntroduced());
            if (RoaringBitmap.intersects(introduced, missing)) {
                replaced.or(introduced);
                rootIds.add(readRootId(loader, node));
            }
        });
        // Any other missing number is that of a commit or tag.
        return replaced.contains(missing)
                ? storedIds.findTreeClosure(loader, rootIds).map(trees -> RoaringBitmap.or(closure, trees))
                : Optional.empty();
    }

    /** Returns the tree of a commit, or the target of a tag. */
    private static ObjectId readRootId(ObjectLoader loader, GraphNode node) {
        byte[] content = ScratchSpace.toArray(loader.readContent(node.getNumber()));
        return loader.getObjectFormat().parseId(content, (node.getType() == OBJ_COMMIT ? "tree " : "object ").length());
    }
}
