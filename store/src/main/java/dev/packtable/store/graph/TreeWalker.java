package dev.packtable.store.graph;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Walks stored trees level by level, on object numbers. Thread-safe. A level costs one batch of trees, and one index lookup
 * for the children whose numbers no local index gives. Each tree's children are cached as numbers, so the walk of a new commit
 * reads only the trees that changed.
 */
public final class TreeWalker {
    private static final int TREE_BATCH_SIZE = 256;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** About this many rows of a local index cost as much as one lookup in the object index. */
    private static final int LOCAL_ROWS_PER_LOOKUP = 32;

    /** Commits that introduce more objects are not matched, which bounds the time and memory of one match. */
    private static final int MAX_MATCHED_OBJECT_COUNT = 4096;

    private final ObjectLoader loader;
    private final Set<SegmentEntry> cachedTipTrees = ConcurrentHashMap.newKeySet();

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
        return walkLevels(rootTrees, Integer.MAX_VALUE, Integer.MAX_VALUE, trees -> resolveChildren(trees, resolver));
    }

    /**
     * Pairs the objects that {@code commit} introduced with the objects at the same paths of {@code otherCommit}. Returns the
     * match of each object that has one, by number. The caller must not modify the map.
     */
    public Int2IntMap matchPaths(GraphNode commit, GraphNode otherCommit) {
        return loader.computeIfAbsent(
                new MatchKey(loader.getPoolId(), commit.getNumber(), otherCommit.getNumber()),
                () -> computeMatches(commit, otherCommit));
    }

    /** {@code childReader} returns the children to visit, for up to {@code batchSize} trees of one level. */
    private static RoaringBitmap walkLevels(
            RoaringBitmap rootTrees,
            int levelCount,
            int batchSize,
            Function<List<Integer>, List<Children>> childReader) {
        RoaringBitmap visitedTrees = rootTrees.clone();
        RoaringBitmap blobs = new RoaringBitmap();
        IntList level = IntList.of(rootTrees.toArray());
        for (int depth = 1; depth < levelCount && !level.isEmpty(); depth++) {
            IntList nextLevel = new IntArrayList();
            for (int start = 0, end; start < level.size(); start = end) {
                end = start + Math.min(level.size() - start, batchSize);
                IntArrayList batchBlobs = new IntArrayList();
                for (Children children : childReader.apply(level.subList(start, end))) {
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

    /** Reads the trees in batches of bounded size, since each entry briefly takes heap objects. */
    private List<Children> readChildren(List<ChildrenKey> keys) {
        List<Integer> trees = keys.stream().map(ChildrenKey::treeNumber).toList();
        if (loader.isSuccessor()) {
            // The children of a dead tree may have been pushed again, under numbers that the request's state lacks.
            loader.checkLive(toBitmap(trees));
        }
        Int2ObjectMap<ObjectInfo> infos = loader.readInfos(toBitmap(trees));
        List<Children> children = new ArrayList<>();
        int batchBytes = 0;
        for (int i = 0; i < trees.size(); i++) {
            batchBytes += infos.get(trees.get(i).intValue()).size();
            if (batchBytes >= MAX_BATCH_BYTES || i == trees.size() - 1) {
                List<Integer> batch = trees.subList(children.size(), i + 1);
                children.addAll(resolveChildren(batch, ids -> findNumbers(ids, batch)));
                batchBytes = 0;
            }
        }
        return children;
    }

    private List<Children> resolveChildren(
            List<Integer> trees, Function<List<ObjectId>, Map<ObjectId, NumberedObject>> resolver) {
        List<List<ObjectId>> childIds = new ArrayList<>();
        loader.forEachObject(trees, tree -> childIds.add(readChildIds(tree)));
        Map<ObjectId, NumberedObject> objects =
                resolver.apply(childIds.stream().flatMap(List::stream).toList());
        return childIds.stream()
                .map(ids -> Children.of(ids.stream()
                        .map(id -> {
                            NumberedObject child = objects.get(id);
                            if (child == null) {
                                throw loader.createIndexMissError(id);
                            }
                            return child;
                        })
                        .toList()))
                .toList();
    }

    /** Returns the live objects among {@code ids}, which are likely to be stored near {@code neighbors}. */
    private Map<ObjectId, NumberedObject> findNumbers(Collection<ObjectId> ids, List<Integer> neighbors) {
        int lookupCount = loader.cacheNumbersNear(ids, toBitmap(neighbors), loader::isLive)
                .size();
        if (lookupCount > 0) {
            cacheTipTreeIfCheaper(neighbors.get(neighbors.size() / 2), lookupCount);
        }
        return loader.findNumbers(ids, loader::isLive);
    }

    /** A cold walk needs most of the tip tree, whose numbers are far cheaper to read from its local indexes. */
    private void cacheTipTreeIfCheaper(int sampleNumber, int lookupCount) {
        SegmentEntry entry = loader.getSegmentOrThrow(sampleNumber);
        if (lookupCount > loader.getSegment(entry).getTipTreeObjectCount() / LOCAL_ROWS_PER_LOOKUP
                && cachedTipTrees.add(entry)) {
            try {
                loader.getSegment(entry)
                        .readTipTreeObjects()
                        .filter(object -> loader.isLive(object.number()))
                        .forEach(object ->
                                loader.cacheNumber(object.id(), new NumberedObject(object.number(), object.type())));
            } catch (DataLossException _) {
                // A push may have superseded the objects of the lost local index, and then the lookup finds them.
            }
        }
    }

    private Int2IntMap computeMatches(GraphNode commit, GraphNode otherCommit) {
        RoaringBitmap introduced = Codecs.decodeBitmap(commit.getIntroduced());
        Int2IntMap matches = new Int2IntOpenHashMap();
        if (introduced.getCardinality() <= MAX_MATCHED_OBJECT_COUNT) {
            Map<ObjectId, ObjectInfo> unmatched = new HashMap<>();
            loader.readInfos(introduced).values().forEach(object -> unmatched.put(object.id(), object));
            matches.put(commit.getRoot(), otherCommit.getRoot());
            walkLevels(
                    RoaringBitmap.bitmapOf(commit.getRoot()),
                    Integer.MAX_VALUE,
                    Integer.MAX_VALUE,
                    trees -> List.of(matchLevel(trees, unmatched, matches)));
        }
        return matches;
    }

    /** Moves the children of {@code trees} that have a match from {@code unmatched} to {@code matches}, and returns them. */
    private Children matchLevel(List<Integer> trees, Map<ObjectId, ObjectInfo> unmatched, Int2IntMap matches) {
        loader.loadContents(trees.stream()
                .flatMap(tree -> Stream.of(tree, matches.get(tree.intValue())))
                .toList());
        Map<ObjectInfo, ObjectId> otherIds = new LinkedHashMap<>();
        for (int tree : trees) {
            TreeCursor other = readTree(matches.get(tree));
            for (TreeCursor cursor = readTree(tree); cursor.hasEntry(); cursor.advance()) {
                if (other.seekTo(cursor) && !other.isGitlink() && !cursor.isGitlink() && !other.hasSameEntry(cursor)) {
                    ObjectInfo child = unmatched.remove(cursor.getId());
                    if (child != null) {
                        otherIds.put(child, other.getId());
                    }
                }
            }
        }
        loader.cacheNumbersNear(
                otherIds.values(),
                toBitmap(otherIds.keySet().stream().map(ObjectInfo::number).toList()),
                loader::isLive);
        Map<ObjectId, NumberedObject> others = loader.findNumbers(otherIds.values(), loader::isLive);
        otherIds.values().retainAll(others.keySet());
        otherIds.forEach((object, id) ->
                matches.put(object.number(), requireNonNull(others.get(id)).number()));
        return Children.of(otherIds.keySet().stream()
                .map(object -> new NumberedObject(object.number(), object.type()))
                .toList());
    }

    private List<ObjectId> readChildIds(int treeNumber) {
        List<ObjectId> ids = new ArrayList<>();
        for (TreeCursor cursor = readTree(treeNumber); cursor.hasEntry(); cursor.advance()) {
            if (!cursor.isGitlink()) {
                ids.add(cursor.getId());
            }
        }
        return ids;
    }

    private TreeCursor readTree(int number) {
        return new TreeCursor(ScratchSpace.toArray(loader.readContent(number)));
    }

    private static RoaringBitmap toBitmap(List<Integer> numbers) {
        return RoaringBitmap.bitmapOfUnordered(
                numbers.stream().mapToInt(Integer::intValue).toArray());
    }

    private record Children(int[] trees, int[] blobs) {
        static Children of(List<NumberedObject> objects) {
            IntList trees = new IntArrayList();
            IntList blobs = new IntArrayList();
            objects.forEach(object -> (object.type() == OBJ_TREE ? trees : blobs).add(object.number()));
            return new Children(trees.toIntArray(), blobs.toIntArray());
        }
    }

    private record ChildrenKey(PoolId pool, int treeNumber) implements SharedCache.Key<Children> {
        @Override
        public int getSizeBytes(Children value) {
            return 48 + Integer.BYTES * (value.trees().length + value.blobs().length);
        }
    }

    private record ClosureKey(PoolId pool, int treeNumber) implements BitmapCacheKey {}

    private record MatchKey(PoolId pool, int commit, int otherCommit) implements SharedCache.Key<Int2IntMap> {
        @Override
        public int getSizeBytes(Int2IntMap value) {
            return 300 + 24 * value.size();
        }
    }
}
