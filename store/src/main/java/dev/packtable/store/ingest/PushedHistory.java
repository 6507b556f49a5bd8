package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Limits;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.store.support.ProgressCounter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The new commits and tags that a push's tips reach, what each introduces, and whether each is connected. */
final class PushedHistory {
    private static final int MIN_BATCH_SIZE = 256;
    private static final int BATCHES_PER_WORKER = 4;
    private static final int MAX_DIFFED_PARENT_COUNT = 8;

    private static final int MAX_FIRST_PARENT_DISTANCE = 64;
    private static final int LINK_LIMIT_PER_OBJECT = 20;

    private final PushSnapshot snapshot;
    private final SpooledPack pack;
    private final PackIndex packIndex;
    private final ThinBases bases;
    private final PoolMatch match;
    private final PushDefects defects;
    private final ObjectReferences references;
    private final Graph graph;
    private final AtomicLong remainingTreeBytes;
    private final AtomicLong diffBytes = new AtomicLong();
    private final AtomicLong linkCount = new AtomicLong();
    private final Int2ObjectOpenHashMap<PushedNode> nodes = new Int2ObjectOpenHashMap<>();
    private final BitSet checkedDuplicates = new BitSet();
    private final BitSet connectedDuplicates = new BitSet();

    private PushedHistory(
            PushSnapshot snapshot, PackIndex packIndex, ThinBases bases, PoolMatch match, PushDefects defects) {
        this.defects = defects;
        this.snapshot = snapshot;
        this.packIndex = packIndex;
        this.bases = bases;
        this.match = match;
        pack = packIndex.getPack();
        references = new ObjectReferences(snapshot, packIndex);
        graph = new Graph(snapshot.getLoader());
        remainingTreeBytes = new AtomicLong(Limits.getMaxComparedTreeBytes(IntStream.range(0, pack.getEntryCount())
                .filter(entry -> pack.getType(entry) == OBJ_TREE)
                .mapToLong(pack::getObjectSize)
                .sum()));
    }

    static PushedHistory compute(
            PushSnapshot snapshot,
            PackIndex packIndex,
            ThinBases bases,
            PoolMatch match,
            PushDefects defects,
            List<ObjectId> tipIds,
            ProgressListener progress) {
        PushedHistory history = new PushedHistory(snapshot, packIndex, bases, match, defects);
        history.checkConnectivity(tipIds, progress);
        return history;
    }

    private void checkConnectivity(List<ObjectId> tipIds, ProgressListener progress) {
        parseNodes();
        int[] tips = getTipHandles(tipIds);
        references.resolvePending();
        Arrays.stream(tips)
                .filter(tip -> references.getType(tip) == OBJ_TREE)
                .forEach(tip -> nodes.put(tip, PushedNode.ofTree(tip)));
        List<PushedNode> order = sortParentsFirst(tips);
        diffNodes(order, progress);
        defects.refuseNewDefects();
        references.resolvePending();
        for (PushedNode node : order) {
            node.isConnected = Arrays.stream(node.parents).allMatch(this::isConnected)
                    && Arrays.stream(node.introduced)
                            .allMatch(handle -> handle >= 0 || references.findExternal(handle) != null);
        }
    }

    ObjectReferences getReferences() {
        return references;
    }

    int getTipHandle(ObjectId id) {
        return references.getHandle(id, ObjectReferences.ANY_TYPE);
    }

    int[] getTipHandles(List<ObjectId> ids) {
        return ids.stream().mapToInt(this::getTipHandle).toArray();
    }

    @Nullable
    PushedNode findNode(int handle) {
        return nodes.get(handle);
    }

    /** Returns whether everything that a tip or parent reaches is in the pack or reachable from the repository. */
    boolean isConnected(int handle) {
        PushedNode node = nodes.get(handle);
        if (node != null) {
            return node.isConnected;
        }
        if (handle < 0) {
            return references.findExternal(handle) != null;
        }
        if (pack.getType(handle) == OBJ_BLOB) {
            return true;
        }
        if (!checkedDuplicates.get(handle)) {
            connectedDuplicates.set(handle, isDuplicateConnected(handle));
            checkedDuplicates.set(handle);
        }
        return connectedDuplicates.get(handle);
    }

    /**
     * Returns the nodes that {@code tips} reach, and those that replace lost ones. A first parent's ancestry precedes
     * that of the other parents, so when objects are numbered in this order, a commit reaches few runs of numbers.
     */
    List<PushedNode> sortParentsFirst(int[] tips) {
        List<PushedNode> order = new ArrayList<>();
        RoaringBitmap entered = new RoaringBitmap();
        RoaringBitmap finished = new RoaringBitmap();
        IntArrayList stack = IntArrayList.toList(match.listSupersedingEntries());
        pushReversed(tips, stack);
        while (!stack.isEmpty()) {
            PushedNode node = nodes.get(stack.topInt());
            if (node != null && entered.checkedAdd(node.handle)) {
                pushReversed(node.parents, stack);
            } else if (finished.checkedAdd(stack.popInt()) && node != null) {
                order.add(node);
            }
        }
        return order;
    }

    /** Returns whether a short first-parent chain of new commits leads from {@code tipId} to {@code ancestorId}. */
    boolean isRecentFirstParent(ObjectId ancestorId, ObjectId tipId) {
        PushedNode node = nodes.get(getTipHandle(tipId));
        for (int distance = 0; distance < MAX_FIRST_PARENT_DISTANCE; distance++) {
            if (node == null || node.type != OBJ_COMMIT || node.parents.length == 0) {
                return false;
            }
            if (references.getId(node.parents[0]).equals(ancestorId)) {
                return true;
            }
            node = nodes.get(node.parents[0]);
        }
        return false;
    }

    /** Returns the handles of a connected tree and of everything below it. */
    int[] listTreeClosure(int tree) {
        int[] handles = createDiffer(remainingTreeBytes).findIntroduced(tree, IntList.of());
        references.resolvePending();
        for (int handle : handles) {
            if (handle < 0 && references.findExternal(handle) == null) {
                throw snapshot.getLoader().createIndexMissError(references.getId(handle));
            }
        }
        return handles;
    }

    TreeDiffer createDiffer(AtomicLong treeByteBudget) {
        ContentReader reader = pack.createReader();
        return new TreeDiffer(
                references,
                reader,
                new PreviousTrees(packIndex, bases, reader),
                treeByteBudget,
                defects,
                bytes -> pack.getReservation().growTo(Item.TREE_DIFF_BYTE, diffBytes.addAndGet(bytes)));
    }

    private static void pushReversed(int[] handles, IntArrayList stack) {
        for (int i = handles.length - 1; i >= 0; i--) {
            stack.push(handles[i]);
        }
    }

    private boolean isDuplicateConnected(int entry) {
        int number = match.numbers()[entry];
        if (snapshot.isReachable(number)) {
            return true;
        }
        RoaringBitmap needed = graph.computeReachable(List.of(new NumberedObject(number, pack.getType(entry))));
        needed.andNot(snapshot.state().getReachable());
        needed.andNot(match.duplicates());
        return needed.stream().allMatch(snapshot::isReachable);
    }

    private void parseNodes() {
        int[] entries = match.newEntries().stream()
                .filter(entry -> pack.getType(entry) == OBJ_COMMIT || pack.getType(entry) == OBJ_TAG)
                .toArray();
        pack.getReservation().growTo(Item.NODE, entries.length);
        nodes.ensureCapacity(entries.length);
        PushedNode[] parsed = new PushedNode[entries.length];
        Parallel.forEachIndex(pack.getRuntime(), entries.length, MIN_BATCH_SIZE, () -> {
            ContentReader reader = pack.createReader();
            return i -> {
                byte[] content = reader.readBytes(entries[i]);
                parsed[i] = pack.getType(entries[i]) == OBJ_COMMIT
                        ? PushedNode.parseCommit(entries[i], content, references)
                        : PushedNode.parseTag(entries[i], content, references);
                countLinks(parsed[i].parents.length);
            };
        });
        Arrays.stream(parsed).forEach(node -> nodes.put(node.handle, node));
    }

    private void diffNodes(List<PushedNode> order, ProgressListener listener) {
        ProgressCounter progress = new ProgressCounter(listener, "Checking connectivity", order.size());
        // Consecutive commits read the same delta chains, so a worker takes long runs of them.
        int batchSize =
                Math.max(MIN_BATCH_SIZE, order.size() / (pack.getRuntime().getWorkerCount() * BATCHES_PER_WORKER));
        Parallel.forEachIndex(pack.getRuntime(), order.size(), batchSize, () -> {
            TreeDiffer differ = createDiffer(remainingTreeBytes);
            return i -> {
                diffNode(order.get(i), differ);
                countLinks(order.get(i).introduced.length);
                progress.increment();
            };
        });
    }

    /** Bounds the memory of the nodes, which a small pack of deltas could otherwise exhaust. */
    private void countLinks(int count) {
        long maxLinkCount = Math.min(16_000_000, pack.getRuntime().getHeapBytes() / 64)
                + (long) LINK_LIMIT_PER_OBJECT * pack.getEntryCount();
        long totalCount = linkCount.addAndGet(count);
        if (totalCount > maxLinkCount) {
            throw new PushTooLargeException(
                    "the pushed commits exceed the limit of " + maxLinkCount + " parents and changed paths in total");
        }
        pack.getReservation().growTo(Item.LINK, totalCount);
    }

    private void diffNode(PushedNode node, TreeDiffer differ) {
        if (node.type == OBJ_COMMIT) {
            IntList parentTreeKeys = IntArrayList.toList(
                    Arrays.stream(node.parents).limit(MAX_DIFFED_PARENT_COUNT).map(this::findRootTreeKey));
            node.introduced = differ.findIntroduced(node.root, parentTreeKeys);
        } else if (references.getType(node.root) == OBJ_TREE) {
            node.introduced = differ.findIntroduced(node.root, IntList.of());
        } else if (node.parents.length == 0) {
            node.introduced = new int[] {node.root};
        }
    }

    private int findRootTreeKey(int commit) {
        PushedNode node = nodes.get(commit);
        if (node != null) {
            return references.findContentKey(node.root);
        }
        int number = commit >= 0 ? match.numbers()[commit] : SpooledPack.toNumber(references.findContentKey(commit));
        return number == SegmentContent.NO_NUMBER
                ? DeltaSource.NO_BASE
                : SpooledPack.toPoolKey(graph.getNode(number).getRoot());
    }
}
