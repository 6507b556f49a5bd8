package dev.packtable.store.graph;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.Limits;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The history of a pool. Thread-safe, unless a {@link GraphBuilder} is adding to it.
 *
 * <p>A commit's first-parent ancestry is split into spans as in a Fenwick tree. What the commit reaches is the union of
 * its own span and those of its skip chain: O(log n) nodes, known in advance and read in one batch. A node whose span was too
 * large to store is completed from its parents.
 */
public final class Graph {
    private static final int TIP_BATCH_SIZE = 64;
    private static final int SCAN_BATCH_SIZE = 1024;

    private final ObjectLoader loader;
    private final Int2ObjectFunction<GraphNode> unpublishedNodes;

    public Graph(ObjectLoader loader) {
        this(loader, Int2ObjectMaps.emptyMap());
    }

    /** Extends the history of {@code loader} by the nodes of a push. */
    public Graph(ObjectLoader loader, Int2ObjectFunction<GraphNode> unpublishedNodes) {
        this.loader = loader;
        this.unpublishedNodes = unpublishedNodes;
    }

    /** Returns a part of what {@code node} reaches: unless it is omitted, all that the first of its skip chain does not. */
    public static RoaringBitmap getSpan(GraphNode node) {
        return Codecs.decodeBitmap(node.getSpan().isEmpty() ? node.getIntroduced() : node.getSpan());
    }

    public GraphNode getNode(int number) {
        GraphNode node = unpublishedNodes.get(number);
        return node != null
                ? node
                : loader.computeIfAbsent(
                        new NodeKey(loader.getPoolId(), number),
                        () -> loader.readNodes(IntList.of(number)).getFirst());
    }

    /** Caches a node that the caller has just published. */
    public void cacheNode(GraphNode node) {
        var _ = loader.computeIfAbsent(new NodeKey(loader.getPoolId(), node.getNumber()), () -> node);
    }

    /** Returns the nodes of commits and tags in order, with one batch for those that are not cached. */
    public List<GraphNode> getNodes(IntList numbers) {
        List<NodeKey> storedKeys = numbers.intStream()
                .filter(number -> !unpublishedNodes.containsKey(number))
                .mapToObj(number -> new NodeKey(loader.getPoolId(), number))
                .toList();
        List<GraphNode> stored = storedKeys.isEmpty()
                ? List.of()
                : loader.computeAllIfAbsent(
                        storedKeys,
                        keys -> loader.readNodes(
                                IntArrayList.toList(keys.stream().mapToInt(NodeKey::number))));
        if (stored.size() == numbers.size()) {
            return stored;
        }
        Iterator<GraphNode> storedNodes = stored.iterator();
        return numbers.intStream()
                .mapToObj(number ->
                        unpublishedNodes.containsKey(number) ? unpublishedNodes.get(number) : storedNodes.next())
                .toList();
    }

    public RoaringBitmap computeReachable(Collection<NumberedObject> tips) {
        RoaringBitmap reachable = new RoaringBitmap();
        addReachable(reachable, tips);
        return reachable;
    }

    /** Adds what {@code tips} reach to {@code closure}, which must hold everything that its members reach. */
    public void addReachable(RoaringBitmap closure, Collection<NumberedObject> tips) {
        // A newer object has a higher number and often reaches the older tips, which then cost nothing.
        List<NumberedObject> sorted = new ArrayList<>(tips);
        sorted.sort(Comparator.comparingInt(tip -> -tip.number()));
        for (int start = 0, end = 1; start < sorted.size(); start = end, end += TIP_BATCH_SIZE) {
            IntList nodeNumbers = new IntArrayList();
            for (NumberedObject tip : sorted.subList(start, Math.min(end, sorted.size()))) {
                if (closure.contains(tip.number())) {
                    continue;
                }
                if (tip.type() == OBJ_BLOB) {
                    closure.add(tip.number());
                } else if (tip.type() == OBJ_TREE && !unpublishedNodes.containsKey(tip.number())) {
                    closure.or(new TreeWalker(loader).getClosure(tip.number()));
                } else {
                    nodeNumbers.add(tip.number());
                }
            }
            List<GraphNode> nodes = getNodes(nodeNumbers);
            loadAncestors(
                    closure,
                    nodes,
                    sorted.subList(Math.min(end, sorted.size()), Math.min(end + TIP_BATCH_SIZE, sorted.size())));
            nodes.forEach(node -> addReachable(closure, node));
        }
    }

    /**
     * Loads the targets of tags in one batch and all skip chains in another, instead of two reads for each node. The second batch
     * also has the tags among {@code nextTips}, since no commit reaches a tag.
     */
    private void loadAncestors(RoaringBitmap closure, List<GraphNode> nodes, List<NumberedObject> nextTips) {
        if (nodes.size() > 1 || !nextTips.isEmpty()) {
            List<GraphNode> targets = getNodesOutside(
                    closure,
                    nodes.stream()
                            .filter(node -> node.getType() == OBJ_TAG)
                            .flatMap(tag -> tag.getParentsList().stream()));
            getNodesOutside(
                    closure,
                    Stream.concat(
                            Stream.concat(nodes.stream(), targets.stream())
                                    .flatMap(node -> node.getSkipChainList().stream()),
                            nextTips.stream()
                                    .filter(tip -> tip.type() == OBJ_TAG)
                                    .map(NumberedObject::number)));
        }
    }

    private List<GraphNode> getNodesOutside(RoaringBitmap closure, Stream<Integer> numbers) {
        return getNodes(IntArrayList.toList(numbers.mapToInt(Integer::intValue)
                .filter(number -> !closure.contains(number))
                .distinct()));
    }

    /** Adds what {@code node} reaches to {@code closure}, which must hold everything that its members reach. */
    public void addReachable(RoaringBitmap closure, GraphNode node) {
        addReachable(closure, node, () -> {});
    }

    /** Calls {@code parentListener} for each visit of a parent that no span covers. */
    void addReachable(RoaringBitmap closure, GraphNode node, Runnable parentListener) {
        IntArrayList pendingParents = new IntArrayList();
        while (!closure.contains(node.getNumber())) {
            if (pendingParents.isEmpty()) {
                addSpans(closure, node, pendingParents);
            } else if (closure.contains(pendingParents.topInt())) {
                pendingParents.popInt();
            } else {
                parentListener.run();
                addSpans(closure, getNode(pendingParents.topInt()), pendingParents);
            }
        }
    }

    /**
     * Adds the spans of the skip chain, the oldest first, and then that of {@code node}. It stops at a tag or an omitted span
     * with parents outside of {@code closure}, and appends those to {@code pendingParents}. Adding such a node before its
     * parents would let later steps skip objects that nothing has added.
     */
    private void addSpans(RoaringBitmap closure, GraphNode node, IntList pendingParents) {
        IntList missingChain = new IntArrayList();
        for (int i = 0; i < node.getSkipChainCount() && !closure.contains(node.getSkipChain(i)); i++) {
            missingChain.add(node.getSkipChain(i));
        }
        List<GraphNode> chain = new ArrayList<>(getNodes(missingChain).reversed());
        chain.add(node);
        for (GraphNode next : chain) {
            if ((next.getIsSpanOmitted() || next.getType() == OBJ_TAG)
                    && pendingParents.addAll(next.getParentsList().stream()
                            .filter(parent -> !closure.contains(parent))
                            .toList())) {
                return;
            }
            closure.or(getSpan(next));
        }
    }

    /** Follows tags from {@code object}, passing the number of each to {@code tagVisitor}, and returns the first non-tag. */
    public NumberedObject peel(NumberedObject object, IntConsumer tagVisitor) {
        NumberedObject next = object;
        for (int depth = 1; next.type() == OBJ_TAG; depth++) {
            if (depth > Limits.MAX_TAG_DEPTH) {
                throw new InvalidRequestException("tags are nested deeper than the limit of " + Limits.MAX_TAG_DEPTH);
            }
            tagVisitor.accept(next.number());
            GraphNode tag = getNode(next.number());
            next = new NumberedObject(tag.getRoot(), tag.getRootType());
        }
        return next;
    }

    public boolean isReachableFrom(NumberedObject tip, int number) {
        boolean isParent = tip.type() == OBJ_COMMIT
                && getNode(tip.number()).getParentsList().contains(number);
        return isParent || computeReachable(List.of(tip)).contains(number);
    }

    /** Visits commits breadth first, each once, and continues to the parents of those for which {@code visitor} holds. */
    public void walkCommits(RoaringBitmap tips, Predicate<GraphNode> visitor) {
        RoaringBitmap visited = tips.clone();
        for (IntList level = IntList.of(tips.toArray()); !level.isEmpty(); ) {
            IntList parents = new IntArrayList();
            for (GraphNode node : getNodes(level)) {
                if (visitor.test(node)) {
                    node.getParentsList().stream()
                            .mapToInt(Integer::intValue)
                            .filter(visited::checkedAdd)
                            .forEach(parents::add);
                }
            }
            level = parents;
        }
    }

    /** Visits many stored nodes in order of their numbers, without caching them. */
    public void forEachNode(RoaringBitmap numbers, Consumer<GraphNode> visitor) {
        IntList all = IntList.of(numbers.toArray());
        for (int start = 0; start < all.size(); start += SCAN_BATCH_SIZE) {
            loader.readNodes(all.subList(start, Math.min(all.size(), start + SCAN_BATCH_SIZE)))
                    .forEach(visitor);
        }
    }

    private record NodeKey(PoolId pool, int number) implements SharedCache.Key<GraphNode> {
        @Override
        public int getSizeBytes(GraphNode value) {
            return 300 + value.getSerializedSize();
        }
    }
}
