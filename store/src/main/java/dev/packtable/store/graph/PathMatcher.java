package dev.packtable.store.graph;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/** Pairs the objects that a commit introduced with the objects at the same paths of another commit. Thread-safe. */
public record PathMatcher(Pool pool) {
    /** Commits that introduce more objects are not matched, which bounds the time and memory of one match. */
    private static final int MAX_INTRODUCED_COUNT = 4096;

    /** Returns the match of each object that has one, by number. The caller must not modify the map. */
    public Int2IntMap matchIntroduced(int commit, int otherCommit) {
        return pool.getCaches()
                .derived()
                .get(new MatchKey(pool.getId(), commit, otherCommit), () -> computeMatches(commit, otherCommit));
    }

    private Int2IntMap computeMatches(int commit, int otherCommit) {
        Graph graph = new Graph(pool);
        GraphNode node = graph.getNode(commit);
        RoaringBitmap introduced = Codecs.decodeBitmap(node.getIntroduced());
        Int2IntMap matches = new Int2IntOpenHashMap();
        if (introduced.getCardinality() > MAX_INTRODUCED_COUNT) {
            return matches;
        }
        Map<ObjectId, ObjectInfo> unmatched = new HashMap<>();
        new PoolObjects(pool).readInfos(introduced).values().forEach(object -> unmatched.put(object.id(), object));
        matches.put(node.getRoot(), graph.getNode(otherCommit).getRoot());
        for (List<Integer> level = List.of(node.getRoot()); !level.isEmpty(); ) {
            Map<ObjectInfo, ObjectId> otherIds = new LinkedHashMap<>();
            for (int tree : level) {
                otherIds.putAll(matchChildren(tree, matches.get(tree), unmatched));
            }
            Map<ObjectId, NumberedObject> others = findNumbers(otherIds);
            otherIds.values().retainAll(others.keySet());
            otherIds.forEach((object, id) ->
                    matches.put(object.number(), requireNonNull(others.get(id)).number()));
            level = otherIds.keySet().stream()
                    .filter(object -> object.type() == OBJ_TREE)
                    .map(ObjectInfo::number)
                    .toList();
        }
        return matches;
    }

    /** Resolves the values of {@code otherIds}. Versions of a path often share a chunk, which saves the index lookup. */
    private Map<ObjectId, NumberedObject> findNumbers(Map<ObjectInfo, ObjectId> otherIds) {
        Set<ObjectId> unresolved = new HashSet<>(otherIds.values());
        IntSet idPrefixes = IntOpenHashSet.toSet(unresolved.stream().mapToInt(ObjectInfo::getIdPrefix));
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        otherIds.keySet().stream()
                .map(object -> pool.locate(object.number()).chunk().index())
                .distinct()
                .flatMap(address -> ObjectInfo.findByIdPrefix(pool.getChunks().read(address), idPrefixes))
                .filter(other -> pool.isLive(other.number()) && unresolved.remove(other.id()))
                .forEach(other -> found.put(other.id(), new NumberedObject(other.number(), other.type())));
        found.putAll(pool.getIndex().find(pool.getId(), unresolved, pool::isLive));
        return found;
    }

    /** Removes the children of {@code tree} from {@code unmatched} if {@code otherTree} has their name and type. */
    private Map<ObjectInfo, ObjectId> matchChildren(int tree, int otherTree, Map<ObjectId, ObjectInfo> unmatched) {
        Map<ObjectInfo, ObjectId> otherIds = new LinkedHashMap<>();
        TreeCursor other = readTree(otherTree);
        for (TreeCursor cursor = readTree(tree); cursor.hasEntry(); cursor.advance()) {
            if (other.seekTo(cursor) && !other.isGitlink() && !cursor.isGitlink() && !other.hasSameEntry(cursor)) {
                ObjectInfo child = unmatched.remove(cursor.getId());
                if (child != null) {
                    otherIds.put(child, other.getId());
                }
            }
        }
        return otherIds;
    }

    private TreeCursor readTree(int number) {
        return new TreeCursor(ScratchSpace.toArray(new PoolObjects(pool).readContent(number)));
    }

    private record MatchKey(PoolId pool, int commit, int otherCommit) implements SharedCache.Key<Int2IntMap> {
        @Override
        public int getSizeBytes(Int2IntMap value) {
            return 300 + 24 * value.size();
        }
    }
}
