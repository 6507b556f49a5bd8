package dev.packtable.store.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.TreeEntry;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Walks stored trees level by level, on object numbers. Thread-safe. A level costs one batch of trees, and at most one index lookup
 * for the children whose numbers no local index gives. Each tree's children are cached as numbers, so the walk of a new commit
 * reads only the trees that changed.
 */
public final class TreeWalker {
    private static final int TREE_BATCH_SIZE = 256;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Up to this many blobs of a batch, such as restored files, wait for one index lookup after the last level. */
    private static final int MAX_DEFERRED_BLOB_COUNT = 32;

    private final ObjectLoader loader;

    public TreeWalker(ObjectLoader loader) {
        this.loader = loader;
    }

    /** Returns a tree and everything below it. The caller must not modify the bitmap. */
    public RoaringBitmap getClosure(int treeNumber) {
        return loader.computeIfAbsent(
                new ClosureKey(loader.getPoolId(), treeNumber),
                () -> walk(RoaringBitmap.bitmapOf(treeNumber), Integer.MAX_VALUE));
    }

    /** Returns the trees and blobs in the first {@code levelCount} levels below and including {@code rootTrees}. */
    public RoaringBitmap walk(RoaringBitmap rootTrees, int levelCount) {
        if (levelCount == Integer.MAX_VALUE && !rootTrees.isEmpty()) {
            loader.loadTipTrees();
        }
        return walkLevels(
                rootTrees,
                levelCount,
                TREE_BATCH_SIZE,
                trees -> loader.computeAllIfAbsent(
                        trees.stream()
                                .map(tree -> new ChildrenKey(loader.getPoolId(), tree))
                                .toList(),
                        this::readChildren));
    }

    /**
     * Returns {@code rootTrees} and everything below them, for a pool whose index cannot be trusted. It caches nothing, and calls
     * {@code resolver} once per level, which must return a number for each of the given IDs or throw.
     */
    public RoaringBitmap walk(
            RoaringBitmap rootTrees, Function<List<ObjectId>, Map<ObjectId, NumberedObject>> resolver) {
        return walkLevels(
                rootTrees,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                trees -> resolveChildren(
                        trees, entries -> resolver.apply(listIds(entries)), /* mayDeferBlobs= */ false));
    }

    /** Compares the first {@code levelCount} levels of each pair. The cost follows the difference, not the size of the trees. */
    public TreeDifference compareTrees(List<TreePair> pairs, int levelCount) {
        return loader.computeIfAbsent(
                new DifferenceKey(loader.getPoolId(), pairs, levelCount),
                () -> new TreeComparison(loader, (ids, trees) -> {
                            checkLiveInSuccessor(trees);
                            return completeNumbers(ids, loader.findNumbersNear(ids, toBitmap(trees), loader::isLive));
                        })
                        .compareTrees(pairs, levelCount));
    }

    /**
     * Loads the trees along {@code path} below each of {@code rootTrees}, and caches the numbers for which {@code isValid} holds of
     * all versions of its entries. Returns those and {@code rootTrees}. Each character of {@code path} is one byte.
     */
    public RoaringBitmap loadPath(List<Integer> rootTrees, String path, IntPredicate isValid) {
        Iterator<String> names = List.of(path.split("/", -1)).iterator();
        return walkLevels(toBitmap(rootTrees), Integer.MAX_VALUE, Integer.MAX_VALUE, trees -> {
            loader.loadContents(trees);
            if (!names.hasNext()) {
                return List.of();
            }
            byte[] name = names.next().getBytes(ISO_8859_1);
            Set<ObjectId> ids = new HashSet<>();
            for (int tree : trees) {
                RequestCancellation.checkCancelled();
                TreeEntry entry = readTree(tree).findEntry(name);
                if (entry.isTree() || entry.isBlob()) {
                    ids.add(entry.id());
                }
            }
            return List.of(Children.of(loader.findNumbers(ids, isValid).values(), List.of()));
        });
    }

    /** {@code childReader} returns the children to visit, for up to {@code batchSize} trees of one level. */
    private RoaringBitmap walkLevels(
            RoaringBitmap rootTrees,
            int levelCount,
            int batchSize,
            Function<List<Integer>, List<Children>> childReader) {
        RoaringBitmap visitedTrees = rootTrees.clone();
        RoaringBitmap blobs = new RoaringBitmap();
        List<Integer> incompleteTrees = new ArrayList<>();
        List<ObjectId> deferredIds = new ArrayList<>();
        TreeLevels.<Integer>visitLevels(
                IntList.of(rootTrees.toArray()), levelCount - 1, batchSize, (trees, _, nextLevel) -> {
                    IntArrayList batchBlobs = new IntArrayList();
                    List<Children> batch = childReader.apply(trees);
                    for (int i = 0; i < batch.size(); i++) {
                        Children children = batch.get(i);
                        batchBlobs.addElements(batchBlobs.size(), children.blobs());
                        for (int tree : children.trees()) {
                            if (visitedTrees.checkedAdd(tree)) {
                                nextLevel.add(tree);
                            }
                        }
                        if (!children.deferredBlobIds().isEmpty()) {
                            incompleteTrees.add(trees.get(i));
                            deferredIds.addAll(children.deferredBlobIds());
                        }
                    }
                    blobs.or(RoaringBitmap.bitmapOfUnordered(batchBlobs.toIntArray()));
                });
        if (!deferredIds.isEmpty()) {
            checkLiveInSuccessor(incompleteTrees);
            Map<ObjectId, NumberedObject> objects = loader.findNumbers(deferredIds, loader::isLive);
            deferredIds.forEach(id -> blobs.add(getOrThrow(objects, id).number()));
        }
        return RoaringBitmap.or(visitedTrees, blobs);
    }

    /** Reads the trees in batches of bounded size, since each entry briefly takes heap objects. */
    private List<Children> readChildren(List<ChildrenKey> keys) {
        List<Integer> trees = keys.stream().map(ChildrenKey::treeNumber).toList();
        checkLiveInSuccessor(trees);
        Int2ObjectMap<ObjectInfo> infos = loader.readInfos(toBitmap(trees));
        List<Children> children = new ArrayList<>();
        int batchBytes = 0;
        for (int i = 0; i < trees.size(); i++) {
            batchBytes += infos.get(trees.get(i).intValue()).size();
            if (batchBytes >= MAX_BATCH_BYTES || i == trees.size() - 1) {
                List<Integer> batch = trees.subList(children.size(), i + 1);
                children.addAll(
                        resolveChildren(batch, entries -> findMostNumbers(entries, batch), /* mayDeferBlobs= */ true));
                batchBytes = 0;
            }
        }
        return children;
    }

    /** The children of a dead tree may have been pushed again, under numbers that the request's state lacks. */
    private void checkLiveInSuccessor(List<Integer> trees) {
        if (loader.isSuccessor()) {
            loader.checkLive(toBitmap(trees));
        }
    }

    private List<Children> resolveChildren(
            List<Integer> trees,
            Function<List<TreeEntry>, Map<ObjectId, NumberedObject>> resolver,
            boolean mayDeferBlobs) {
        List<List<TreeEntry>> entriesByTree = new ArrayList<>();
        loader.forEachObject(trees, tree -> entriesByTree.add(readEntries(tree)));
        Map<ObjectId, NumberedObject> objects =
                resolver.apply(entriesByTree.stream().flatMap(List::stream).toList());
        List<Children> children = new ArrayList<>();
        for (List<TreeEntry> entries : entriesByTree) {
            List<NumberedObject> resolved = new ArrayList<>(entries.size());
            List<ObjectId> deferredIds = new ArrayList<>();
            for (TreeEntry entry : entries) {
                if (mayDeferBlobs && !entry.isTree() && !objects.containsKey(entry.id())) {
                    deferredIds.add(entry.id());
                } else {
                    resolved.add(getOrThrow(objects, entry.id()));
                }
            }
            children.add(Children.of(resolved, deferredIds));
        }
        return children;
    }

    private NumberedObject getOrThrow(Map<ObjectId, NumberedObject> objects, ObjectId id) {
        NumberedObject object = objects.get(id);
        if (object == null) {
            throw loader.createIndexMissError(id);
        }
        return object;
    }

    /** Returns the live objects among the {@code entries} of {@code trees}, or all but a few blobs if that saves an index lookup. */
    private Map<ObjectId, NumberedObject> findMostNumbers(List<TreeEntry> entries, List<Integer> trees) {
        Map<ObjectId, NumberedObject> found = loader.findNumbersNear(listIds(entries), toBitmap(trees), loader::isLive);
        List<TreeEntry> missing =
                entries.stream().filter(entry -> !found.containsKey(entry.id())).toList();
        return missing.size() > MAX_DEFERRED_BLOB_COUNT || missing.stream().anyMatch(TreeEntry::isTree)
                ? completeNumbers(listIds(missing), found)
                : found;
    }

    /** Adds the other live objects among {@code ids} to {@code found}, and returns that. */
    private Map<ObjectId, NumberedObject> completeNumbers(List<ObjectId> ids, Map<ObjectId, NumberedObject> found) {
        found.putAll(loader.findNumbers(
                ids.stream().filter(id -> !found.containsKey(id)).toList(), loader::isLive));
        return found;
    }

    private static List<ObjectId> listIds(List<TreeEntry> entries) {
        return entries.stream().map(TreeEntry::id).toList();
    }

    private List<TreeEntry> readEntries(int treeNumber) {
        List<TreeEntry> entries = new ArrayList<>();
        for (TreeCursor cursor = readTree(treeNumber); cursor.hasEntry(); cursor.advance()) {
            if (!cursor.isGitlink()) {
                entries.add(cursor.getEntry());
            }
        }
        return entries;
    }

    private TreeCursor readTree(int number) {
        return new TreeCursor(ScratchSpace.toArray(loader.readContent(number)), loader.getObjectFormat());
    }

    private static RoaringBitmap toBitmap(List<Integer> numbers) {
        return RoaringBitmap.bitmapOfUnordered(
                numbers.stream().mapToInt(Integer::intValue).toArray());
    }

    private record Children(int[] trees, int[] blobs, List<ObjectId> deferredBlobIds) {
        static Children of(Collection<NumberedObject> objects, List<ObjectId> deferredBlobIds) {
            IntList trees = new IntArrayList();
            IntList blobs = new IntArrayList();
            objects.forEach(object -> (object.type() == OBJ_TREE ? trees : blobs).add(object.number()));
            return new Children(trees.toIntArray(), blobs.toIntArray(), List.copyOf(deferredBlobIds));
        }
    }

    private record ChildrenKey(PoolId pool, int treeNumber) implements SharedCache.Key<Children> {
        @Override
        public int getSizeBytes(Children value) {
            return 48
                    + Integer.BYTES * (value.trees().length + value.blobs().length)
                    + 64 * value.deferredBlobIds().size();
        }
    }

    private record ClosureKey(PoolId pool, int treeNumber) implements BitmapCacheKey {}

    private record DifferenceKey(PoolId pool, List<TreePair> pairs, int levelCount)
            implements SharedCache.Key<TreeDifference> {
        @Override
        public int getSizeBytes(TreeDifference value) {
            return 32 * pairs.size() + value.getSizeBytes();
        }
    }
}
