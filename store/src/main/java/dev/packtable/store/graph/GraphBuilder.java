package dev.packtable.store.graph;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Computes the graph data of the commits and tags of one push. Not thread-safe. */
public final class GraphBuilder {
    private final Int2ObjectMap<GraphNode> nodes = new Int2ObjectOpenHashMap<>();
    private final Graph graph;
    private long nodeBytes;

    public GraphBuilder(Pool pool) {
        graph = new Graph(pool, nodes);
    }

    /** Returns the pool's graph, extended by the added nodes. */
    public Graph getGraph() {
        return graph;
    }

    /**
     * Completes and adds a node whose parents are in the graph. A tree that a ref names directly also gets a node, which
     * is not stored.
     */
    public void addNode(GraphNode.Builder node, RoaringBitmap introduced) {
        node.setIntroduced(Codecs.encodeBitmap(introduced));
        if (node.getType() == OBJ_COMMIT) {
            List<GraphNode> parents = graph.getNodes(new IntArrayList(node.getParentsList()));
            node.setGeneration(1
                    + parents.stream().mapToInt(GraphNode::getGeneration).max().orElse(0));
            node.setFirstParentDepth(parents.isEmpty() ? 1 : parents.getFirst().getFirstParentDepth() + 1);
            if (!parents.isEmpty()) {
                linkToAncestors(node, introduced, parents);
            }
        }
        GraphNode completed = node.build();
        nodes.put(completed.getNumber(), completed);
        nodeBytes += completed.getSerializedSize();
    }

    /** Returns the added nodes by number. */
    public Int2ObjectMap<GraphNode> getNodes() {
        return nodes;
    }

    /** Returns the serialized size of the added nodes. */
    public long getNodeBytes() {
        return nodeBytes;
    }

    /** Returns the nodes to store, sorted by number. */
    public List<GraphNode> listStoredNodes() {
        return nodes.values().stream()
                .filter(node -> node.getType() == OBJ_COMMIT || node.getType() == OBJ_TAG)
                .sorted(Comparator.comparingInt(GraphNode::getNumber))
                .toList();
    }

    private void linkToAncestors(GraphNode.Builder node, RoaringBitmap introduced, List<GraphNode> parents) {
        IntList chain = IntArrayList.of(parents.getFirst().getNumber());
        chain.addAll(parents.getFirst().getSkipChainList());
        int absorbedCount = Integer.numberOfTrailingZeros(node.getFirstParentDepth());
        node.addAllSkipChain(chain.subList(absorbedCount, chain.size()));
        if (absorbedCount == 0 && parents.size() == 1) {
            return;
        }
        RoaringBitmap span = computeMergedObjects(parents);
        graph.getNodes(chain.subList(0, absorbedCount)).forEach(ancestor -> span.or(Graph.getSpan(ancestor)));
        span.or(introduced);
        node.setSpan(Codecs.encodeBitmap(span));
    }

    /** Returns what the other parents reach and the first does not. */
    private RoaringBitmap computeMergedObjects(List<GraphNode> parents) {
        RoaringBitmap reachable = new RoaringBitmap();
        if (parents.size() > 1) {
            graph.addReachable(reachable, parents.getFirst());
            RoaringBitmap firstParentReachable = reachable.clone();
            parents.forEach(parent -> graph.addReachable(reachable, parent));
            reachable.andNot(firstParentReachable);
        }
        return reachable;
    }
}
