package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.graph.GraphBuilder;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.EntryEncoding;
import dev.packtable.store.layout.ExpansionBudget;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the new objects that the accepted tips of a push reach, and computes their graph data. Not thread-safe. */
final class NumberedHistory {

    private final RepositoryState state;
    private final SpooledPack pack;
    private final PushedHistory history;
    private final int[] tips;
    private final IntBuffer numbers;
    private final BitSet numberedEntries = new BitSet();
    private final BitSet newEntries;
    private final int[] supersedingEntries;
    private final List<PushedNode> order;
    private final GraphBuilder graph;

    /**
     * Numbers what {@code tipIds} reach.
     *
     * @param tipIds connected tips; the first is the one that clones check out
     * @param allocator returns the first of a given count of consecutive numbers
     */
    static NumberedHistory compute(
            StoreServices services,
            RepositoryState state,
            SpooledPack pack,
            PoolMatch match,
            PushedHistory history,
            List<ObjectId> tipIds,
            IntUnaryOperator allocator) {
        NumberedHistory numbered = new NumberedHistory(services, state, pack, match, history, tipIds);
        numbered.assignNumbers(allocator);
        numbered.order.forEach(numbered::addGraphNode);
        return numbered;
    }

    private NumberedHistory(
            StoreServices services,
            RepositoryState state,
            SpooledPack pack,
            PoolMatch match,
            PushedHistory history,
            List<ObjectId> tipIds) {

        this.state = state;
        this.pack = pack;
        this.history = history;
        tips = history.getTipHandles(tipIds);
        numbers = pack.getScratch().allocateInts(match.numbers().length).put(0, match.numbers());
        newEntries = match.newEntries();
        supersedingEntries = match.listSupersedingEntries()
                .filter(entry -> history.findNode(entry) == null || history.isConnected(entry))
                .toArray();
        order = history.sortParentsFirst(tips).stream()
                .filter(node -> node.isConnected)
                .toList();
        graph = new GraphBuilder(services, state.getLoader(), order.size(), ExpansionBudget.getMaxSpanBytes(pack));
    }

    /** Returns the entries that are new to the pool, and so need index cells. */
    BitSet getNumberedEntries() {
        return numberedEntries;
    }

    /** Returns the number of each entry, or {@link SegmentContent#NO_NUMBER}. The caller must not modify it. */
    IntBuffer getNumbers() {
        return numbers;
    }

    NumberedObject getObject(int handle) {
        if (handle < 0) {
            return requireNonNull(history.getReferences().findExternal(handle));
        }
        if (numbers.get(handle) == SegmentContent.NO_NUMBER) {
            throw new IllegalStateException(
                    "the pushed object " + pack.getId(handle).name() + " has no number");
        }
        return new NumberedObject(numbers.get(handle), pack.getType(handle));
    }

    /** Returns the new graph nodes by number. */
    Int2ObjectFunction<GraphNode> getNodes() {
        return graph.getNodes();
    }

    boolean isReachableFrom(ObjectId tipId, int number) {
        return graph.getGraph().isReachableFrom(getObject(history.getTipHandle(tipId)), number);
    }

    RefRecord createRefRecord(ObjectId tipId) {
        int handle = history.getTipHandle(tipId);
        NumberedObject target = getObject(handle);
        return RefEntry.createRecord(tipId, target, graph.getGraph(), peeled -> getPeeledId(handle, peeled));
    }

    /** The chain of tags from {@code tagHandle} ends in the pack, or continues in the pool. */
    private ObjectId getPeeledId(int tagHandle, NumberedObject peeled) {
        int handle = tagHandle;
        for (PushedNode tag = history.findNode(handle);
                tag != null && tag.type == OBJ_TAG;
                tag = history.findNode(handle)) {
            handle = tag.root;
        }
        return peeled.equals(getObject(handle))
                ? history.getReferences().getId(handle)
                : state.getLoader().readInfo(peeled.number()).id();
    }

    /** Returns what to store, or nothing if the pool has every object. */
    Optional<SegmentContent> createSegmentContent() {
        BitSet storedEntries = (BitSet) numberedEntries.clone();
        Arrays.stream(supersedingEntries).forEach(storedEntries::set);
        if (storedEntries.isEmpty()) {
            return Optional.empty();
        }
        int group = state.getId().getLayoutGroup();
        return Optional.of(new SegmentContent(
                pack,
                storedEntries,
                numbers,
                EntryEncoding.ofPush(pack),
                _ -> group,
                group,
                /* leadingObjects= */ new RoaringBitmap(),
                computeTipTree(),
                listSuperseded(),
                graph.listStoredNodes(),
                /* reusableChunks= */ List.of()));
    }

    private RoaringBitmap computeTipTree() {
        PushedNode tip = tips.length == 0 ? null : history.findNode(tips[0]);
        boolean isImport = state.getLoader().getManifest().getSegments().isEmpty()
                || pack.getRuntime().exceeds(Threshold.INCREMENTAL_PUSH_OBJECT_COUNT, numberedEntries.cardinality());
        // An attempt that assumes all objects to be new has no number for a resent one that its commits only inherit.
        return isImport && tip != null && tip.type == OBJ_COMMIT
                ? toBitmap(Arrays.stream(history.listTreeClosure(tip.root))
                        .filter(handle -> handle < 0 || numbers.get(handle) != SegmentContent.NO_NUMBER)
                        .toArray())
                : new RoaringBitmap();
    }

    RoaringBitmap listSuperseded() {
        return toBitmap(supersedingEntries);
    }

    private void assignNumbers(IntUnaryOperator allocator) {
        IntBuffer entries = pack.getScratch().allocateInts(numbers.limit());
        IntConsumer addIfNew = handle -> {
            if (handle >= 0 && numbers.get(handle) == SegmentContent.NO_NUMBER && !numberedEntries.get(handle)) {
                numberedEntries.set(handle);
                entries.put(handle);
            }
        };
        for (PushedNode node : order) {
            for (int handle : node.introduced) {
                addIfNew.accept(handle);
            }
            addIfNew.accept(node.handle);
        }
        Arrays.stream(tips).forEach(addIfNew);
        if (!new ExpansionBudget(pack)
                .tryCharge(IntStream.range(0, entries.position())
                        .map(entries::get)
                        .filter(this::hasUnreferencedBase)
                        .mapToLong(pack::getObjectSize)
                        .sum())) {
            // The list grows, so this also reaches the bases of the added bases.
            for (int i = 0; i < entries.position(); i++) {
                if (hasUnreferencedBase(entries.get(i))) {
                    addIfNew.accept(pack.getBaseKey(entries.get(i)));
                }
            }
        }
        int firstNumber = allocator.applyAsInt(entries.position());
        for (int i = 0; i < entries.position(); i++) {
            numbers.put(entries.get(i), firstNumber + i);
        }
    }

    /** Only a blob can be stored without a referrer: the pool must hold all that any other object refers to. */
    private boolean hasUnreferencedBase(int entry) {
        int base = pack.getBaseKey(entry);
        return pack.getType(entry) == OBJ_BLOB && base >= 0 && newEntries.get(base) && !numberedEntries.get(base);
    }

    private void addGraphNode(PushedNode node) {
        NumberedObject root = getObject(node.root);
        GraphNode.Builder builder = GraphNode.newBuilder()
                .setNumber(getObject(node.handle).number())
                .setType(node.type)
                .setId(Codecs.encodeId(history.getReferences().getId(node.handle)))
                .setRoot(root.number())
                .setRootType(root.type())
                .setCommitTime(node.commitTime);
        for (int parent : node.parents) {
            builder.addParents(getObject(parent).number());
        }
        RoaringBitmap introduced = toBitmap(node.introduced);
        introduced.add(builder.getNumber());
        graph.addNode(builder, introduced);
    }

    private RoaringBitmap toBitmap(int[] handles) {
        int[] objectNumbers = new int[handles.length];
        Arrays.setAll(objectNumbers, i -> getObject(handles[i]).number());
        Arrays.sort(objectNumbers);
        return RoaringBitmap.bitmapOf(objectNumbers);
    }
}
