package dev.packtable.store.graph;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Walks stored trees level by level, with one batched index lookup per level. Thread-safe. Each tree's children are
 * cached as numbers, so the walk of a new commit reads only the trees that changed.
 */
public final class TreeWalker {
    private static final int TREE_BATCH_SIZE = 256;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** About this many rows of a local index cost as much as one lookup in the object index. */
    private static final int LOCAL_ROWS_PER_LOOKUP = 32;

    private final Pool pool;
    private final SharedCache cache;
    private final Set<SegmentEntry> cachedTipTrees = ConcurrentHashMap.newKeySet();

    public TreeWalker(Pool pool) {
        this.pool = pool;
        cache = pool.getCaches().derived();
    }

    /** Returns a tree and everything below it. The caller must not modify the bitmap. */
    public RoaringBitmap getClosure(int treeNumber) {
        return cache.get(
                new ClosureKey(pool.getId(), treeNumber),
                () -> walk(RoaringBitmap.bitmapOf(treeNumber), Integer.MAX_VALUE));
    }

    /** Returns the trees and blobs in the first {@code levelCount} levels below and including {@code rootTrees}. */
    public RoaringBitmap walk(RoaringBitmap rootTrees, int levelCount) {
        RoaringBitmap visitedTrees = rootTrees.clone();
        RoaringBitmap blobs = new RoaringBitmap();
        IntList level = IntList.of(rootTrees.toArray());
        for (int depth = 1; depth < levelCount && !level.isEmpty(); depth++) {
            IntList nextLevel = new IntArrayList();
            for (int start = 0; start < level.size(); start += TREE_BATCH_SIZE) {
                IntArrayList batchBlobs = new IntArrayList();
                for (Children children :
                        getChildren(level.subList(start, Math.min(level.size(), start + TREE_BATCH_SIZE)))) {
                    batchBlobs.addElements(batchBlobs.size(), children.blobs());
                    for (int tree : children.trees()) {
                        if (visitedTrees.checkedAdd(tree)) {
                            nextLevel.add(tree);
                        }
                    }
                }
                blobs.or(RoaringBitmap.bitmapOfUnordered(batchBlobs.toIntArray()));
            }
            level = nextLevel;
        }
        return RoaringBitmap.or(visitedTrees, blobs);
    }

    private List<Children> getChildren(IntList trees) {
        return cache.getAll(
                trees.intStream()
                        .mapToObj(tree -> new ChildrenKey(pool.getId(), tree))
                        .toList(),
                this::readChildren);
    }

    /** Reads the trees in batches of bounded size, since each entry briefly takes heap objects. */
    private List<Children> readChildren(List<ChildrenKey> keys) {
        RoaringBitmap trees = RoaringBitmap.bitmapOfUnordered(
                keys.stream().mapToInt(ChildrenKey::treeNumber).toArray());
        if (pool.isSuccessor()) {
            // The children of a dead tree may have been pushed again, under numbers that the request's state lacks.
            pool.checkLive(trees);
        }
        Int2ObjectMap<ObjectInfo> infos = new PoolObjects(pool).readInfos(trees);
        List<Children> children = new ArrayList<>();
        int batchBytes = 0;
        for (int i = 0; i < keys.size(); i++) {
            batchBytes += infos.get(keys.get(i).treeNumber()).size();
            if (batchBytes >= MAX_BATCH_BYTES || i == keys.size() - 1) {
                children.addAll(readBatch(keys.subList(children.size(), i + 1)));
                batchBytes = 0;
            }
        }
        return children;
    }

    private List<Children> readBatch(List<ChildrenKey> keys) {
        List<List<ObjectId>> childIds = new ArrayList<>();
        keys.stream()
                .map(ChildrenKey::treeNumber)
                .gather(Gatherers.windowFixed(PoolObjects.MAX_PREFETCH_COUNT))
                .forEach(trees -> {
                    new PoolObjects(pool).prefetchContent(trees);
                    trees.forEach(tree -> childIds.add(readChildIds(tree)));
                });
        List<ObjectId> allIds = childIds.stream().flatMap(List::stream).toList();
        ObjectIndex index = pool.getIndex();
        Set<ObjectId> uncachedIds = new HashSet<>(allIds);
        uncachedIds.removeIf(id -> index.isCached(pool.getId(), id));
        cacheNumbersFromSameChunks(keys, uncachedIds);
        cacheTipTreeIfCheaper(keys.get(keys.size() / 2).treeNumber(), uncachedIds.size());
        Map<ObjectId, NumberedObject> objects = index.find(pool.getId(), allIds, pool::isLive);
        return childIds.stream().map(ids -> toChildren(ids, objects)).toList();
    }

    /** A fork's trees and their changed children mostly share a chunk. Removes what it finds from {@code uncachedIds}. */
    private void cacheNumbersFromSameChunks(List<ChildrenKey> trees, Set<ObjectId> uncachedIds) {
        IntSet idPrefixes = IntOpenHashSet.toSet(uncachedIds.stream().mapToInt(ObjectInfo::getIdPrefix));
        trees.stream()
                .takeWhile(_ -> !uncachedIds.isEmpty())
                .map(tree -> pool.locate(tree.treeNumber()).chunk().index())
                .distinct()
                .flatMap(address -> ObjectInfo.findByIdPrefix(pool.getChunks().read(address), idPrefixes))
                .filter(object -> uncachedIds.remove(object.id()))
                .forEach(this::cacheNumber);
    }

    /** A cold walk needs most of the tip tree, whose numbers are far cheaper to read from its local indexes. */
    private void cacheTipTreeIfCheaper(int sampleTree, int lookupCount) {
        SegmentEntry entry = pool.getSegmentOrThrow(sampleTree);
        if (lookupCount > pool.getSegment(entry).getTipTreeObjectCount() / LOCAL_ROWS_PER_LOOKUP
                && cachedTipTrees.add(entry)) {
            try {
                pool.getSegment(entry).readTipTreeObjects().forEach(this::cacheNumber);
            } catch (DataLossException _) {
                // A push may have superseded the objects of the lost local index, and then the lookup finds them.
            }
        }
    }

    private void cacheNumber(ObjectInfo object) {
        if (pool.isLive(object.number())) {
            pool.getIndex().addToCache(pool.getId(), object.id(), new NumberedObject(object.number(), object.type()));
        }
    }

    public List<ObjectId> readChildIds(int treeNumber) {
        List<ObjectId> ids = new ArrayList<>();
        byte[] tree = ScratchSpace.toArray(new PoolObjects(pool).readContent(treeNumber));
        for (TreeCursor cursor = new TreeCursor(tree); cursor.hasEntry(); cursor.advance()) {
            if (!cursor.isGitlink()) {
                ids.add(cursor.getId());
            }
        }
        return ids;
    }

    private Children toChildren(List<ObjectId> ids, Map<ObjectId, NumberedObject> objects) {
        IntList trees = new IntArrayList();
        IntList blobs = new IntArrayList();
        for (ObjectId id : ids) {
            NumberedObject child = objects.get(id);
            if (child == null) {
                throw pool.createIndexMissError(id);
            }
            (child.type() == OBJ_TREE ? trees : blobs).add(child.number());
        }
        return new Children(trees.toIntArray(), blobs.toIntArray());
    }

    private record Children(int[] trees, int[] blobs) {}

    private record ChildrenKey(PoolId pool, int treeNumber) implements SharedCache.Key<Children> {
        @Override
        public int getSizeBytes(Children value) {
            return 48 + Integer.BYTES * (value.trees().length + value.blobs().length);
        }
    }

    private record ClosureKey(PoolId pool, int treeNumber) implements BitmapCacheKey {}
}
