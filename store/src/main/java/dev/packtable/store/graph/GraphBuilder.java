package dev.packtable.store.graph;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.GraphPage;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchIntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Computes the graph data of the commits and tags of one push. Not thread-safe. */
public final class GraphBuilder {
    private static final int NOT_FOUND = -1;

    private final GraphNodeList nodes;
    private final ScratchIntMap indexesByNumber;
    private final RoaringBitmap storedNumbers = new RoaringBitmap();
    private final Graph graph;
    private final StoreRuntime runtime;

    /** A walk past an omitted span is charged too, which bounds the time that later spans take to compute. */
    private long remainingSpanBytes;

    /** Omits the spans that exceed a total of {@code maxSpanBytes} or a chunk. */
    public GraphBuilder(StoreServices services, ObjectLoader loader, int maxNodeCount, long maxSpanBytes) {
        runtime = services.runtime();

        remainingSpanBytes = maxSpanBytes;
        nodes = new GraphNodeList(services.scratch(), maxNodeCount);
        indexesByNumber = new ScratchIntMap(services.scratch(), maxNodeCount);
        graph = new Graph(loader, getNodes());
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
        if (remainingSpanBytes <= 0) {
            node.setIsSpanOmitted(true);
            return;
        }
        List<GraphNode> absorbed = graph.getNodes(chain.subList(0, absorbedCount));
        RoaringBitmap span;
        if (absorbed.stream().anyMatch(GraphNode::getIsSpanOmitted)) {
            span = computeDifference(parents, graph.getNodes(chain.subList(absorbedCount, chain.size())));
        } else {
            span = parents.size() > 1 ? computeDifference(parents, parents.subList(0, 1)) : new RoaringBitmap();
            absorbed.forEach(ancestor -> span.or(Graph.getSpan(ancestor)));
        }
        span.or(introduced);
        setSpanIfSmall(node, Codecs.encodeBitmap(span));
    }

    private void setSpanIfSmall(GraphNode.Builder node, ByteString span) {
        node.setSpan(span);
        if (span.size() > remainingSpanBytes
                || runtime.exceeds(Threshold.CHUNK_BYTES, GraphPage.getMaxAddedBytes(node.build()))) {
            node.clearSpan().setIsSpanOmitted(true);
        } else {
            remainingSpanBytes -= span.size();
        }
    }

    /** Returns what {@code included} reach and {@code excluded} do not. */
    private RoaringBitmap computeDifference(List<GraphNode> included, List<GraphNode> excluded) {
        RoaringBitmap reachable = new RoaringBitmap();
        Consumer<GraphNode> adder = commit -> graph.addReachable(reachable, commit, () -> remainingSpanBytes--);
        excluded.forEach(adder);
        RoaringBitmap excludedObjects = reachable.clone();
        included.forEach(adder);
        reachable.andNot(excludedObjects);
        return reachable;
    }
}
