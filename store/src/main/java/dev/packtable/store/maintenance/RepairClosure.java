package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds a history whose graph data names trees or blobs by numbers that no segment holds, while the pool stores them under
 * other numbers. Graph data is immutable, so only a detach can repair that. Its push checks that the result is complete.
 */
public final class RepairClosure {
    private RepairClosure() {}

    /** Returns the numbers of stored copies, live or dead, of all that {@code tipIds} reach, or nothing if one is lost. */
    public static Optional<RoaringBitmap> findObjects(Pool pool, Collection<ObjectId> tipIds) {
        return findObjects(pool, tipIds, new StoredIds());
    }

    static Optional<RoaringBitmap> findObjects(Pool pool, Collection<ObjectId> tipIds, StoredIds storedIds) {
        return tryRead(() -> computeClosure(pool, tipIds, storedIds)).orElse(Optional.empty());
    }

    private static Optional<RoaringBitmap> computeClosure(Pool pool, Collection<ObjectId> tipIds, StoredIds storedIds) {
        Map<ObjectId, List<NumberedObject>> copies = storedIds.findObjects(pool, tipIds);
        List<NumberedObject> graphTips = new ArrayList<>();
        List<ObjectId> rootIds = new ArrayList<>();
        for (ObjectId id : tipIds) {
            requireNonNull(copies.get(id)).stream()
                    .filter(copy -> copy.type() == OBJ_COMMIT || copy.type() == OBJ_TAG)
                    .max(Comparator.comparing(copy -> pool.isLive(copy.number())))
                    .ifPresentOrElse(graphTips::add, () -> rootIds.add(id));
        }
        Graph graph = new Graph(pool);
        RoaringBitmap closure = graph.computeReachable(graphTips);
        RoaringBitmap missing = RoaringBitmap.andNot(
                closure, pool.listNumbers(pool.getManifest().getSegments()));
        closure.andNot(missing);
        RoaringBitmap replaced = new RoaringBitmap();
        graph.forEachNode(pool.filterGraphObjects(closure), node -> {
            RoaringBitmap introduced = Codecs.decodeBitmap(node.getIntroduced());
            if (RoaringBitmap.intersects(introduced, missing)) {
                replaced.or(introduced);
                rootIds.add(readRootId(pool, node));
            }
        });
        // Any other missing number is that of a commit or tag.
        return replaced.contains(missing)
                ? storedIds.findTreeClosure(pool, rootIds).map(trees -> RoaringBitmap.or(closure, trees))
                : Optional.empty();
    }

    /** Returns the tree of a commit, or the target of a tag. */
    private static ObjectId readRootId(Pool pool, GraphNode node) {
        byte[] content = ScratchSpace.toArray(new PoolObjects(pool).readContent(node.getNumber()));
        return ObjectId.fromString(content, (node.getType() == OBJ_COMMIT ? "tree " : "object ").length());
    }
}
