package dev.packtable.store.segment;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Search;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Selects the graph nodes that a header repeats. Not thread-safe. The skip chain of a commit's descendant contains of its ancestors
 * only that commit and its skip chain, so these few nodes spare most requests the segment's graph pages.
 */
final class TipNodeSelector {
    private static final int MAX_TOTAL_BYTES = 32 << 10;

    private final RoaringBitmap tipTrees = new RoaringBitmap();
    private @Nullable GraphNode tip;

    void addTipTree(int number) {
        tipTrees.add(number);
    }

    /** Prefers a commit of the tip tree, and then the highest generation. */
    void addNode(GraphNode node) {
        if (node.getType() == OBJ_COMMIT && (tip == null || computeRank(node) > computeRank(tip))) {
            tip = node;
        }
    }

    private static Optional<GraphNode> findNode(List<GraphNode> nodes, int number) {
        int index = Search.findFirst(nodes.size(), i -> nodes.get(i).getNumber() >= number);
        return index < nodes.size()
                ? Optional.of(nodes.get(index)).filter(node -> node.getNumber() == number)
                : Optional.empty();
    }

    private long computeRank(GraphNode commit) {
        return (tipTrees.contains(commit.getRoot()) ? 1L << Integer.SIZE : 0) + commit.getGeneration();
    }

    /** {@code nodes} are the added ones, sorted by number. */
    List<GraphNode> selectNodes(List<GraphNode> nodes) {
        if (tip == null) {
            return List.of();
        }
        List<GraphNode> selected = new ArrayList<>(List.of(tip));
        IntSet numbers = new IntLinkedOpenHashSet(tip.getSkipChainList());
        // Most clients that fetch the tip have its parent.
        tip.getParentsList().stream()
                .limit(1)
                .flatMap(parent -> findNode(nodes, parent).stream())
                .forEach(parent -> {
                    numbers.add(parent.getNumber());
                    numbers.addAll(parent.getSkipChainList());
                });
        numbers.forEach(number -> findNode(nodes, number).ifPresent(selected::add));
        while (selected.stream().mapToInt(GraphNode::getSerializedSize).sum() > MAX_TOTAL_BYTES) {
            selected.removeLast();
        }
        return selected;
    }
}
