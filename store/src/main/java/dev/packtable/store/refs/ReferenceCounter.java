package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Applies added or removed refs to {@link ReferenceCounts}. It reads only the graph nodes that become reachable or unreachable.
 *
 * <p>A ref refers to its target, and if that is a tree, to all objects in it. A reachable commit or tag refers to its parents
 * and its introduced objects. Those references form no cycle, so exactly the reachable objects have a positive count.
 */
final class ReferenceCounter {
    private static final int NODE_BATCH_SIZE = 1024;

    private final Graph graph;
    private final ReferenceCounts counts;
    private final int delta;
    private final RoaringBitmap ignored;
    private final RoaringBitmap visitedNodes = new RoaringBitmap();
    private final RoaringBitmap pendingNodes = new RoaringBitmap();

    private ReferenceCounter(Graph graph, ReferenceCounts counts, int delta, RoaringBitmap ignored) {
        this.graph = graph;
        this.counts = counts;
        this.delta = delta;
        this.ignored = ignored;
    }

    /** Counts one more ref to each of {@code targets}. */
    static void addRefs(Graph graph, ReferenceCounts counts, Stream<NumberedObject> targets) {
        var _ = new ReferenceCounter(graph, counts, 1, new RoaringBitmap()).tryApply(targets, Long.MAX_VALUE);
    }

    /** Counts one ref less to each of {@code targets}. */
    static void removeRefs(Graph graph, ReferenceCounts counts, Stream<NumberedObject> targets) {
        var _ = tryRemoveRefs(graph, counts, targets, new RoaringBitmap(), Long.MAX_VALUE);
    }

    /**
     * Like {@link #removeRefs}, but does not update the counts of {@code retained}, which must hold everything that its members
     * reach. Returns false, and leaves {@code counts} invalid, if more than {@code maxNodeCount} nodes become unreachable.
     */
    static boolean tryRemoveRefs(
            Graph graph,
            ReferenceCounts counts,
            Stream<NumberedObject> targets,
            RoaringBitmap retained,
            long maxNodeCount) {
        return new ReferenceCounter(graph, counts, -1, retained).tryApply(targets, maxNodeCount);
    }

    /** Returns false, and leaves {@code counts} invalid, if over {@code maxNodeCount} nodes become reachable, or unreachable. */
    static boolean tryReplaceRefs(
            Graph graph,
            ReferenceCounts counts,
            List<NumberedObject> oldTargets,
            List<NumberedObject> newTargets,
            long maxNodeCount) {
        return new ReferenceCounter(graph, counts, 1, new RoaringBitmap()).tryApply(newTargets.stream(), maxNodeCount)
                && tryRemoveRefs(graph, counts, oldTargets.stream(), new RoaringBitmap(), maxNodeCount);
    }

    private boolean tryApply(Stream<NumberedObject> targets, long maxNodeCount) {
        Map<NumberedObject, Integer> deltasByTree = new HashMap<>();
        targets.forEach(target -> {
            if (target.type() == OBJ_TREE) {
                deltasByTree.merge(target, delta, Integer::sum);
            } else if (updateCount(target.number(), delta) && target.type() != OBJ_BLOB) {
                enqueueNode(target.number());
            }
        });
        deltasByTree.forEach((tree, treeDelta) -> {
            for (int number : graph.computeReachable(List.of(tree))) {
                updateCount(number, treeDelta);
            }
        });
        for (long nodeCount = 0; !pendingNodes.isEmpty(); ) {
            IntList batch = takeBatch();
            nodeCount += batch.size();
            if (nodeCount > maxNodeCount) {
                return false;
            }
            graph.getNodes(batch).forEach(this::applyNode);
        }
        return true;
    }

    /** Takes the highest numbers, since their parents then tend to be in the same or the next graph pages. */
    private IntList takeBatch() {
        IntList batch = new IntArrayList();
        for (IntIterator numbers = pendingNodes.getReverseIntIterator();
                numbers.hasNext() && batch.size() < NODE_BATCH_SIZE; ) {
            batch.add(numbers.next());
        }
        pendingNodes.remove(batch.getInt(batch.size() - 1), batch.getInt(0) + 1L);
        return batch;
    }

    private void applyNode(GraphNode node) {
        for (int parent : node.getParentsList()) {
            if (updateCount(parent, delta)) {
                enqueueNode(parent);
            }
        }
        for (int number : Codecs.decodeBitmap(node.getIntroduced())) {
            if (number != node.getNumber()) {
                updateCount(number, delta);
            }
        }
        if (delta > 0) {
            // These ancestors become reachable too. Without them, a linear history would take one batch per commit.
            for (int i = 0; i < node.getSkipChainCount() && counts.getCount(node.getSkipChain(i)) == 0; i++) {
                enqueueNode(node.getSkipChain(i));
            }
        }
    }

    private boolean updateCount(int number, int countDelta) {
        return !ignored.contains(number) && counts.addToCount(number, countDelta);
    }

    private void enqueueNode(int number) {
        if (visitedNodes.checkedAdd(number)) {
            pendingNodes.add(number);
        }
    }
}
