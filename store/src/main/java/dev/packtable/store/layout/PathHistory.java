package dev.packtable.store.layout;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.support.Codecs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntAVLTreeMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * The path of each tree and blob of a compaction, and the previous version of that path. It compares each commit with its
 * first parent, one directory level of all commits at a time, so a level needs one batch of index lookups.
 */
final class PathHistory {
    private static final int NO_BASE = DeltaSource.NO_BASE;

    private final Pool pool;
    private final SegmentContent content;
    private final SpooledPack pack;
    private final RoaringBitmap olderObjects;
    private final Object2IntMap<ObjectId> entriesById = new Object2IntAVLTreeMap<>();
    private final BitSet visitedEntries = new BitSet();
    private final long[] pathKeys;
    private final int[] previousKeys;
    private final int[] commitIndexes;

    private PathHistory(Pool pool, SegmentContent content, RoaringBitmap olderObjects) {
        this.pool = pool;
        this.content = content;
        this.olderObjects = olderObjects;
        pack = content.pack();
        pathKeys = new long[pack.getEntryCount()];
        previousKeys = new int[pack.getEntryCount()];
        commitIndexes = new int[pack.getEntryCount()];
        Arrays.fill(previousKeys, NO_BASE);
        entriesById.defaultReturnValue(NO_BASE);
    }

    /** {@code olderObjects} are the objects outside {@code content} that may be previous versions. */
    static PathHistory compute(Pool pool, SegmentContent content, RoaringBitmap olderObjects) {
        PathHistory history = new PathHistory(pool, content, olderObjects);
        history.visitCommits();
        return history;
    }

    /** Returns a key that sorts equal paths together, then equal file names, then equal extensions. */
    long getPathKey(int entry) {
        return pathKeys[entry];
    }

    /** Compares hashes, so it is rarely true for different names. */
    boolean hasSameName(int first, int second) {
        return pathKeys[first] >>> 24 == pathKeys[second] >>> 24;
    }

    /** Returns the key of the object that {@code entry} replaced at its path, or {@link DeltaSource#NO_BASE}. */
    int getPreviousKey(int entry) {
        return previousKeys[entry];
    }

    /**
     * Returns the position, by generation, of the commit that is or introduced {@code entry}. Object numbers give no such
     * order, since each front end allocates from its own block.
     */
    int getCommitIndex(int entry) {
        return commitIndexes[entry];
    }

    private void visitCommits() {
        for (int entry = 0; entry < pack.getEntryCount(); entry++) {
            entriesById.put(pack.getId(entry), entry);
        }
        ContentReader reader = pack.createReader();
        for (IntList trees = visitRootTrees(); !trees.isEmpty(); ) {
            // The versions of a directory share delta chains.
            trees.sort((first, second) -> Long.compare(pathKeys[first], pathKeys[second]));
            IntList subtrees = new IntArrayList();
            Int2ObjectMap<ObjectId> externalIds = new Int2ObjectOpenHashMap<>();
            trees.forEach(tree -> visitChildren(tree, reader, subtrees, externalIds));
            resolvePreviousVersions(externalIds);
            trees = subtrees;
        }
        entriesById.clear();
    }

    private IntList visitRootTrees() {
        Int2IntMap rootsByCommit = new Int2IntOpenHashMap();
        RoaringBitmap parents = new RoaringBitmap();
        List<GraphNode> commits = content.nodes().stream()
                .filter(node -> node.getType() == OBJ_COMMIT)
                .sorted(Comparator.comparingInt(GraphNode::getGeneration))
                .toList();
        for (GraphNode commit : commits) {
            rootsByCommit.put(commit.getNumber(), commit.getRoot());
            commit.getParentsList().stream().limit(1).forEach(parents::add);
        }
        new Graph(pool)
                .forEachNode(
                        RoaringBitmap.and(parents, olderObjects),
                        parent -> rootsByCommit.put(parent.getNumber(), parent.getRoot()));
        Int2IntMap keysByRoot = new Int2IntOpenHashMap();
        rootsByCommit
                .values()
                .forEach(root ->
                        keysByRoot.put(root, olderObjects.contains(root) ? SpooledPack.toPoolKey(root) : NO_BASE));
        for (int entry = 0; entry < pack.getEntryCount(); entry++) {
            keysByRoot.replace(content.getNumber(entry), entry);
        }
        IntList trees = new IntArrayList();
        for (int i = 0; i < commits.size(); i++) {
            GraphNode commit = commits.get(i);
            commitIndexes[entriesById.getInt(Codecs.decodeId(commit.getId()))] = i;
            int tree = keysByRoot.get(commit.getRoot());
            if (tryVisit(tree)) {
                commitIndexes[tree] = i;
                trees.add(tree);
                if (commit.getParentsCount() > 0 && rootsByCommit.containsKey(commit.getParents(0))) {
                    previousKeys[tree] = keysByRoot.get(rootsByCommit.get(commit.getParents(0)));
                }
            }
        }
        return trees;
    }

    private void visitChildren(int tree, ContentReader reader, IntList subtrees, Int2ObjectMap<ObjectId> externalIds) {
        TreeCursor previous =
                new TreeCursor(previousKeys[tree] == NO_BASE ? new byte[0] : reader.readBytes(previousKeys[tree]));
        for (TreeCursor cursor = new TreeCursor(reader.readBytes(tree)); cursor.hasEntry(); cursor.advance()) {
            if (previous.hasSameEntry(cursor) || (previous.seekTo(cursor) && previous.hasSameEntry(cursor))) {
                previous.advance();
                continue;
            }
            int child = cursor.isGitlink() ? NO_BASE : entriesById.getInt(cursor.getId());
            if (!tryVisit(child)) {
                continue;
            }
            commitIndexes[child] = commitIndexes[tree];
            pathKeys[child] = computePathKey(pathKeys[tree], cursor.getName());
            if (cursor.isTree()) {
                subtrees.add(child);
            }
            if (previous.seekTo(cursor) && !previous.isGitlink() && !pack.hasId(child, previous.getId())) {
                previousKeys[child] = entriesById.getInt(previous.getId());
                if (previousKeys[child] == NO_BASE) {
                    externalIds.put(child, previous.getId());
                }
            }
        }
    }

    private void resolvePreviousVersions(Int2ObjectMap<ObjectId> externalIds) {
        Map<ObjectId, NumberedObject> objects =
                pool.getIndex().find(pool.getId(), externalIds.values(), olderObjects::contains);
        externalIds.forEach((entry, id) -> {
            NumberedObject object = objects.get(id);
            if (object != null) {
                previousKeys[entry] = SpooledPack.toPoolKey(object.number());
            }
        });
    }

    private boolean tryVisit(int key) {
        if (key < 0 || visitedEntries.get(key)) {
            return false;
        }
        visitedEntries.set(key);
        return true;
    }

    /** Concatenates the last 2 bytes of the name, 24 bits of a hash of the name, and 24 bits of a hash of its directory. */
    private static long computePathKey(long directoryKey, byte[] name) {
        long suffix = 0;
        for (int i = Math.max(0, name.length - 2); i < name.length; i++) {
            suffix = (suffix << Byte.SIZE) | (name[i] & 0xff);
        }
        return (suffix << 48)
                | ((Arrays.hashCode(name) & 0xffffffL) << 24)
                | (HashCommon.murmurHash3(directoryKey) >>> 40);
    }
}
