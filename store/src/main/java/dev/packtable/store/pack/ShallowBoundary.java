package dev.packtable.store.pack;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where a fetch cuts history, by the rules of stock git.
 *
 * @param boundary the commits whose parents the fetch leaves out
 * @param interior the commits whose parents it includes
 */
record ShallowBoundary(RoaringBitmap boundary, RoaringBitmap interior) {
    static ShallowBoundary createUnchanged() {
        return new ShallowBoundary(new RoaringBitmap(), new RoaringBitmap());
    }

    /** Cuts at the commits whose shortest path from {@code tips} has {@code depth} commits. */
    static ShallowBoundary computeByDepth(Graph graph, RoaringBitmap tips, int depth) {
        RoaringBitmap interior = new RoaringBitmap();
        RoaringBitmap level = tips;
        for (int i = 1; i < depth && !level.isEmpty(); i++) {
            interior.or(level);
            RoaringBitmap parents = new RoaringBitmap();
            graph.getNodes(IntList.of(level.toArray()))
                    .forEach(node -> node.getParentsList().forEach(parents::add));
            parents.andNot(interior);
            level = parents;
        }
        return new ShallowBoundary(level, interior);
    }

    /** Keeps the commits that {@code tips} reach through commits for which {@code isKept} holds. */
    static ShallowBoundary computeByPredicate(Graph graph, RoaringBitmap tips, Predicate<GraphNode> isKept) {
        RoaringBitmap kept = new RoaringBitmap();
        RoaringBitmap boundary = new RoaringBitmap();
        graph.walkCommits(tips, node -> {
            if (!isKept.test(node)) {
                return false;
            }
            kept.add(node.getNumber());
            if (!graph.getNodes(new IntArrayList(node.getParentsList())).stream()
                    .allMatch(isKept)) {
                boundary.add(node.getNumber());
            }
            return true;
        });
        if (kept.isEmpty()) {
            throw new InvalidRequestException("no commits selected for shallow requests");
        }
        return new ShallowBoundary(boundary, RoaringBitmap.andNot(kept, boundary));
    }
}
