package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Computes reachability in a history in which some commits have no parents. */
final class ShallowClosure {
    /** Up to this many trees, each one's cached closure is cheaper than a joint walk. */
    private static final int MAX_CACHED_TREE_COUNT = 4;

    private final ObjectLoader loader;
    private final Graph graph;

    ShallowClosure(ObjectLoader loader) {
        this.loader = loader;
        graph = new Graph(loader);
    }

    /** Returns what {@code tips} reach without passing from a commit of {@code cutCommits} to its parents. */
    RoaringBitmap compute(List<NumberedObject> tips, RoaringBitmap cutCommits) {
        return compute(tips, cutCommits, _ -> false, this::walkTrees);
    }

    /**
     * Like {@link #compute(List, RoaringBitmap)}, but may omit what a commit reaches for which {@code isEdge} holds. {@code
     * treeSource} supplies the trees and blobs of the cut commits that the walk meets.
     */
    RoaringBitmap compute(
            List<NumberedObject> tips,
            RoaringBitmap cutCommits,
            IntPredicate isEdge,
            Function<List<GraphNode>, RoaringBitmap> treeSource) {
        if (cutCommits.isEmpty() || tips.isEmpty()) {
            return graph.computeReachable(tips);
        }
        RoaringBitmap partial = new RoaringBitmap();
        List<NumberedObject> peeled =
                tips.stream().map(tip -> graph.peel(tip, partial::add)).toList();
        RoaringBitmap complete = graph.computeReachable(
                peeled.stream().filter(tip -> tip.type() != OBJ_COMMIT).toList());
        List<GraphNode> boundary = new ArrayList<>();
        int minCutGeneration = graph.getNodes(IntList.of(cutCommits.toArray())).stream()
                .mapToInt(GraphNode::getGeneration)
                .min()
                .orElseThrow();
        graph.walkCommits(RequestedObjects.filterCommits(peeled), node -> {
            if (isEdge.test(node.getNumber())) {
                partial.add(node.getNumber());
                return false;
            }
            if (cutCommits.contains(node.getNumber())) {
                partial.add(node.getNumber());
                boundary.add(node);
                return false;
            }
            if (node.getGeneration() <= minCutGeneration) {
                graph.addReachable(complete, node);
                return false;
            }
            partial.or(Codecs.decodeBitmap(node.getIntroduced()));
            return true;
        });
        partial.or(treeSource.apply(boundary));
        partial.or(complete);
        return partial;
    }

    /** Returns all trees and blobs of {@code commits}. */
    RoaringBitmap walkTrees(List<GraphNode> commits) {
        TreeWalker trees = new TreeWalker(loader);
        RoaringBitmap roots = RoaringBitmap.bitmapOfUnordered(
                commits.stream().mapToInt(GraphNode::getRoot).toArray());
        return roots.getCardinality() <= MAX_CACHED_TREE_COUNT
                ? RoaringBitmap.or(roots.stream().mapToObj(trees::getClosure).iterator())
                : trees.walk(roots, Integer.MAX_VALUE);
    }
}
