package dev.packtable.store.ingest;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.graph.GraphBuilder;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.EntryEncoding;
import dev.packtable.store.layout.ExpansionBudget;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.CopyMap;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget.Item;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectFunction;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/** Numbers the new objects that the accepted tips of a push reach, and computes their graph data. Not thread-safe. */
final class NumberedHistory {

    private final RepositoryState state;
    private final SpooledPack pack;
    private final PushedHistory history;
    private final int[] tips;
    private final IntBuffer numbers;
    private final IntBuffer entryNumbers;
    private final BitSet numberedEntries = new BitSet();
    private final BitSet copiedEntries = new BitSet();
    private final PoolMatch match;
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
            RepositoryState state,
            SpooledPack pack,
            PoolMatch match,
            PushedHistory history,
            List<ObjectId> tipIds,
            IntUnaryOperator allocator) {
        NumberedHistory numbered = new NumberedHistory(state, pack, match, history, tipIds);
        numbered.assignNumbers(allocator);
        numbered.order.forEach(numbered::addGraphNode);
        return numbered;
    }

    private NumberedHistory(
            RepositoryState state, SpooledPack pack, PoolMatch match, PushedHistory history, List<ObjectId> tipIds) {
        this.state = state;
        this.pack = pack;
        this.history = history;
        tips = history.getTipHandles(tipIds);
        numbers = pack.getScratch().allocateInts(match.numbers().length).put(0, match.numbers());
        entryNumbers = pack.getScratch().allocateInts(numbers.limit()).put(0, match.entryNumbers());
        this.match = match;
        supersedingEntries = match.listSupersedingEntries()
                .filter(entry -> history.findNode(entry) == null || history.isConnected(entry))
                .toArray();
        order = history.sortParentsFirst(tips).stream()
                .filter(node -> node.isConnected)
                .toList();
        graph = new GraphBuilder(state.getPool(), order.size());
    }

    /** Returns the entries that are new to the pool, and so need index cells. */
    BitSet getNumberedEntries() {
        return numberedEntries;
    }

    /** Returns the duplicates of which the repository keeps a copy. */
    BitSet getCopiedEntries() {
        return copiedEntries;
    }

    NumberedObject getStoredEntry(int entry) {
        return new NumberedObject(entryNumbers.get(entry), pack.getType(entry));
    }

    /** Returns, by object number, the entries that differ from those of the repository's {@link CopyMap}. */
    Int2IntMap listRemappedObjects(PushSnapshot snapshot) {
        Int2IntMap entriesByObject = new Int2IntOpenHashMap();
        CopyMap copies = state.getCopies();
        for (int entry = 0; entry < numbers.limit(); entry++) {
            if (entryNumbers.get(entry) != SegmentContent.NO_NUMBER
                    && entryNumbers.get(entry) != copies.toEntry(numbers.get(entry))) {
                entriesByObject.put(numbers.get(entry), entryNumbers.get(entry));
                reserveRemappedObjects(entriesByObject);
            }
        }
        RepositoryState source = snapshot.source();
        // For an object that the repository no longer reaches, its map can name a copy that a salvage has removed.
        if (source != null
                && !(source.getCopies().layers().isEmpty() && copies.layers().isEmpty())) {
            RoaringBitmap borrowed = RoaringBitmap.andNot(computeReachable(Arrays.stream(tips)), state.getReachable());
            RoaringBitmap.and(borrowed, source.getReachable()).stream()
                    .filter(object -> snapshot.toEntry(object) != copies.toEntry(object))
                    .forEach(object -> {
                        entriesByObject.putIfAbsent(object, snapshot.toEntry(object));
                        reserveRemappedObjects(entriesByObject);
                    });
        }
        return entriesByObject;
    }

    private void reserveRemappedObjects(Int2IntMap entriesByObject) {
        pack.getReservation().growTo(Item.REMAPPED_OBJECT, entriesByObject.size());
    }

    private RoaringBitmap computeReachable(IntStream handles) {
        return graph.getGraph()
                .computeReachable(handles.mapToObj(this::getObject).toList());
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
                : new PoolObjects(state.getPool()).readInfo(peeled.number()).id();
    }

    /** Returns what to store, or nothing if the pool has every object. */
    Optional<SegmentContent> createSegmentContent(Int2IntMap remappedObjects, boolean isPublic) {
        BitSet storedEntries = (BitSet) numberedEntries.clone();
        storedEntries.or(copiedEntries);
        Arrays.stream(supersedingEntries).forEach(storedEntries::set);
        if (storedEntries.isEmpty()) {
            return Optional.empty();
        }
        RoaringBitmap tipTree = Codecs.collectBitmap(computeTipTree().stream()
                .map(object ->
                        remappedObjects.getOrDefault(object, state.getCopies().toEntry(object))));
        int group = state.getId().getLayoutGroup();
        return Optional.of(new SegmentContent(
                pack,
                storedEntries,
                entryNumbers,
                EntryEncoding.ofPush(pack),
                _ -> group,
                group,
                tipTree,
                listSuperseded(),
                toEntryNumbers(copiedEntries),
                isPublic ? toEntryNumbers(storedEntries) : new RoaringBitmap(),
                graph.listStoredNodes()));
    }

    private RoaringBitmap toEntryNumbers(BitSet entries) {
        return Codecs.collectBitmap(entries.stream().map(entryNumbers::get));
    }

    private RoaringBitmap computeTipTree() {
        boolean isImport = state.getPool().getManifest().getSegments().isEmpty()
                || pack.getRuntime()
                        .exceeds(
                                Threshold.INCREMENTAL_PUSH_OBJECT_COUNT,
                                (long) numberedEntries.cardinality() + copiedEntries.cardinality());
        if (!isImport || tips.length == 0 || tips[0] < 0 || pack.getType(tips[0]) != OBJ_COMMIT) {
            return new RoaringBitmap();
        }
        if (copiedEntries.get(tips[0])) {
            return new TreeWalker(state.getPool())
                    .getClosure(graph.getGraph().getNode(numbers.get(tips[0])).getRoot());
        }
        PushedNode tip = history.findNode(tips[0]);
        // An attempt that assumes all objects to be new has no number for a resent one that its commits only inherit.
        return tip == null
                ? new RoaringBitmap()
                : toBitmap(Arrays.stream(history.listTreeClosure(tip.root))
                        .filter(handle -> handle < 0 || numbers.get(handle) != SegmentContent.NO_NUMBER)
                        .toArray());
    }

    RoaringBitmap listSuperseded() {
        return toBitmap(supersedingEntries);
    }

    private void assignNumbers(IntUnaryOperator allocator) {
        IntBuffer entries = pack.getScratch().allocateInts(numbers.limit());
        IntConsumer addIfNew = handle -> {
            if (needsNumber(handle)) {
                (numbers.get(handle) == SegmentContent.NO_NUMBER ? numberedEntries : copiedEntries).set(handle);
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
        listCopiesBelowDuplicates().forEach(addIfNew);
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
            entryNumbers.put(entries.get(i), firstNumber + i);
        }
        numberedEntries.stream().forEach(entry -> numbers.put(entry, entryNumbers.get(entry)));
    }

    private boolean needsNumber(int handle) {
        return handle >= 0
                && entryNumbers.get(handle) == SegmentContent.NO_NUMBER
                && !numberedEntries.get(handle)
                && !copiedEntries.get(handle);
    }

    /** A duplicate commit or tag has no node in {@code order}, so the pool's graph tells which entries it reaches. */
    private IntStream listCopiesBelowDuplicates() {
        BitSet candidates = new BitSet();
        IntStream.range(0, numbers.limit())
                .filter(entry -> numbers.get(entry) != SegmentContent.NO_NUMBER && needsNumber(entry))
                .forEach(candidates::set);
        if (candidates.isEmpty()) {
            return IntStream.empty();
        }
        RoaringBitmap reached = computeReachable(
                IntStream.concat(Arrays.stream(tips), order.stream().flatMapToInt(node -> Arrays.stream(node.parents)))
                        .filter(handle -> handle >= 0
                                && history.findNode(handle) == null
                                && !match.newEntries().get(handle)));
        return candidates.stream().filter(entry -> reached.contains(numbers.get(entry)));
    }

    /** Only a blob can be stored without a referrer: the pool must hold all that any other object refers to. */
    private boolean hasUnreferencedBase(int entry) {
        int base = pack.getBaseKey(entry);
        return pack.getType(entry) == OBJ_BLOB
                && needsNumber(base)
                && (match.newEntries().get(base) || numbers.get(base) != SegmentContent.NO_NUMBER);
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
