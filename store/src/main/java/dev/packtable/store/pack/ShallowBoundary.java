package dev.packtable.store.pack;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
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
        ShallowBoundary cut = new ShallowBoundary(tips.clone(), new RoaringBitmap());
        cut.moveDown(graph, depth - 1);
        return cut;
    }

    /** Cuts {@code depth} commits below the one of {@code shallowCommits} that is closest to {@code tips}, which reach them all. */
    static ShallowBoundary computeByRelativeDepth(
            Graph graph, RoaringBitmap tips, RoaringBitmap shallowCommits, int depth) {
        if (shallowCommits.isEmpty()) {
            return createUnchanged();
        }
        ShallowBoundary cut = computeByDepth(graph, tips, 1);
        while (!cut.boundary.isEmpty() && !RoaringBitmap.intersects(cut.boundary, shallowCommits)) {
            cut.moveDown(graph, 1);
        }
        cut.moveDown(graph, depth);
        return cut;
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

    /** Moves this boundary {@code levelCount} commits further from the tips. */
    private void moveDown(Graph graph, int levelCount) {
        for (int i = 0; i < levelCount && !boundary.isEmpty(); i++) {
            List<GraphNode> nodes = graph.getNodes(IntList.of(boundary.toArray()));
            interior.or(boundary);
            boundary.clear();
            nodes.forEach(node -> node.getParentsList().forEach(boundary::add));
            boundary.andNot(interior);
        }
    }
}
