package dev.packtable.store.graph;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchIntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Computes the graph data of the commits and tags of one push. Not thread-safe. */
public final class GraphBuilder {
    private static final int NOT_FOUND = -1;

    private final GraphNodeList nodes;
    private final ScratchIntMap indexesByNumber;
    private final RoaringBitmap storedNumbers = new RoaringBitmap();
    private final Graph graph;

    public GraphBuilder(Pool pool, int maxNodeCount) {
        nodes = new GraphNodeList(pool.getScratch(), maxNodeCount);
        indexesByNumber = new ScratchIntMap(pool.getScratch(), maxNodeCount);
        graph = new Graph(pool, getNodes());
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
        indexesByNumber.put(completed.getNumber(), nodes.size());
        nodes.add(completed);
        if (completed.getType() == OBJ_COMMIT || completed.getType() == OBJ_TAG) {
            storedNumbers.add(completed.getNumber());
        }
    }

    /** Returns the added nodes by number. */
    public Int2ObjectFunction<GraphNode> getNodes() {
        return new Int2ObjectFunction<>() {
            @Override
            public boolean containsKey(int number) {
                return findIndex(number) != NOT_FOUND;
            }

            @Override
            public @Nullable GraphNode get(int number) {
                int index = findIndex(number);
                return index == NOT_FOUND ? null : nodes.get(index);
            }
        };
    }

    /** Returns the nodes to store, sorted by number. */
    public List<GraphNode> listStoredNodes() {
        return nodes.selectNodes(storedNumbers.stream().map(this::findIndex).toArray());
    }

    private int findIndex(int number) {
        return indexesByNumber.getOrDefault(number, NOT_FOUND);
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
