package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeDifference;
import dev.packtable.store.graph.TreePair;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Commits that the client has and the repository reaches. Compares other commits with the closest of them. */
record ClientCommits(ObjectLoader loader, RoaringBitmap numbers) {
    static final int MAX_COMPARED_COMMIT_COUNT = 16;

    /** Returns up to {@link #MAX_COMPARED_COMMIT_COUNT} of {@code commits}, evenly spaced, with the last among them. */
    static RoaringBitmap sampleCommits(RoaringBitmap commits) {
        int count = commits.getCardinality();
        int stride = Math.ceilDiv(count, MAX_COMPARED_COMMIT_COUNT);
        return RoaringBitmap.bitmapOfUnordered(IntStream.iterate(count - 1, rank -> rank >= 0, rank -> rank - stride)
                .map(commits::select)
                .toArray());
    }

    /** Compares the first {@code levelCount} levels of each commit's tree. The client must have a commit. */
    TreeDifference compareTrees(RoaringBitmap commits, int levelCount) {
        Graph graph = new Graph(loader);
        List<GraphNode> nodes = graph.getNodes(IntList.of(commits.toArray()));
        List<GraphNode> counterparts =
                graph.getNodes(IntArrayList.toList(nodes.stream().mapToInt(node -> findClosest(graph, node))));
        return new TreeWalker(loader)
                .compareTrees(
                        IntStream.range(0, nodes.size())
                                .mapToObj(i -> new TreePair(
                                        nodes.get(i).getRoot(),
                                        counterparts.get(i).getRoot()))
                                .toList(),
                        levelCount);
    }

    /** Returns the newest ancestor of {@code commit}, or else the commit that was pushed closest to it. */
    private int findClosest(Graph graph, GraphNode commit) {
        if (numbers.getCardinality() == 1) {
            return numbers.first();
        }
        RoaringBitmap ancestors = RoaringBitmap.and(
                numbers, graph.computeReachable(List.of(new NumberedObject(commit.getNumber(), OBJ_COMMIT))));
        if (!ancestors.isEmpty()) {
            return ancestors.last();
        }
        long previous = numbers.previousValue(commit.getNumber());
        long next = numbers.nextValue(commit.getNumber());
        boolean isPreviousCloser =
                next < 0 || (previous >= 0 && commit.getNumber() - previous < next - commit.getNumber());
        return (int) (isPreviousCloser ? previous : next);
    }
}
