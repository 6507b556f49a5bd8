package dev.packtable.store.layout;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.TreeChanges;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeLevels;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.ObjectInfo;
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
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The path of each tree and blob of a compaction, and the previous version of that path. It compares each commit with its
 * first parent, one directory level of all commits at a time, so a level needs one batch of index lookups.
 *
 * <p>An entry gets its path only from the trees of its own group, and its previous version only from that group or from
 * upstream. So neither depends on what a sibling holds.
 */
final class PathHistory {
    private static final int NO_BASE = DeltaSource.NO_BASE;

    private final ObjectIndex objectIndex;

    private final ObjectLoader loader;
    private final SegmentContent content;
    private final SpooledPack pack;
    private final RoaringBitmap olderObjects;
    private final Upstream upstream;
    private final Int2ObjectMap<Object2IntMap<ObjectId>> entriesByGroupAndId = new Int2ObjectOpenHashMap<>();
    private final BitSet visitedEntries = new BitSet();

    /** By entry, the previous versions that are still to be looked up outside the pack. */
    private final Int2ObjectMap<ObjectId> externalIds = new Int2ObjectOpenHashMap<>();

    private final long[] pathKeys;
    private final int[] previousKeys;
    private final int[] commitIndexes;

    private PathHistory(
            ObjectIndex objectIndex,
            ObjectLoader loader,
            SegmentContent content,
            Upstream upstream,
            RoaringBitmap olderObjects) {
        this.objectIndex = objectIndex;
        this.loader = loader;
        this.content = content;
        this.upstream = upstream;
        this.olderObjects = olderObjects;
        pack = content.pack();
        pathKeys = new long[pack.getEntryCount()];
        previousKeys = new int[pack.getEntryCount()];
        commitIndexes = new int[pack.getEntryCount()];
        Arrays.fill(previousKeys, NO_BASE);
    }

    /** {@code olderObjects} are the objects outside {@code content} that may be previous versions. */
    static PathHistory compute(
            ObjectIndex objectIndex,
            ObjectLoader loader,
            SegmentContent content,
            Upstream upstream,
            RoaringBitmap olderObjects) {
        PathHistory history = new PathHistory(objectIndex, loader, content, upstream, olderObjects);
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
            entriesByGroupAndId
                    .computeIfAbsent(getGroup(entry), (int _) -> new Object2IntAVLTreeMap<>())
                    .put(pack.getId(entry), entry);
        }
        TreeLevels.visitChanges(visitRootTrees(), new EntryVisitor());
        resolvePreviousVersions();
        entriesByGroupAndId.clear();
    }

    private IntList visitRootTrees() {
        Int2ObjectMap<GraphNode> nodesByEntry = readCommitNodes();
        Int2ObjectMap<ObjectId> rootIds = readRootIds(nodesByEntry.values());
        IntList commits = new IntArrayList(nodesByEntry.keySet());
        commits.sort((first, second) -> {
            int order = Integer.compare(
                    nodesByEntry.get(first).getGeneration(),
                    nodesByEntry.get(second).getGeneration());
            return order != 0 ? order : Integer.compare(first, second);
        });
        IntList trees = new IntArrayList();
        for (int i = 0; i < commits.size(); i++) {
            int entry = commits.getInt(i);
            GraphNode commit = nodesByEntry.get(entry);
            commitIndexes[entry] = i;
            int tree = rootIds.containsKey(commit.getNumber())
                    ? findEntry(getGroup(entry), rootIds.get(commit.getNumber()))
                    : NO_BASE;
            if (tryVisit(tree)) {
                commitIndexes[tree] = i;
                trees.add(tree);
                if (commit.getParentsCount() > 0 && rootIds.containsKey(commit.getParents(0))) {
                    setPreviousVersion(tree, rootIds.get(commit.getParents(0)));
                }
            }
        }
        return trees;
    }

    /** Returns the graph node of each commit by entry. That of a copy is under the object's own number. */
    private Int2ObjectMap<GraphNode> readCommitNodes() {
        int[] commits = IntStream.range(0, pack.getEntryCount())
                .filter(entry -> pack.getType(entry) == OBJ_COMMIT)
                .toArray();
        Map<ObjectId, GraphNode> nodesById = new HashMap<>();
        Consumer<GraphNode> addNode = node -> nodesById.put(Codecs.decodeId(node.getId()), node);
        content.nodes().forEach(addNode);
        List<ObjectId> missingIds = Arrays.stream(commits)
                .mapToObj(pack::getId)
                .filter(id -> !nodesById.containsKey(id))
                .toList();
        RoaringBitmap originals = new RoaringBitmap();
        loader.findNumbers(missingIds, loader::isLive).values().forEach(object -> originals.add(object.number()));
        new Graph(loader).forEachNode(originals, addNode);
        Int2ObjectMap<GraphNode> nodesByEntry = new Int2ObjectOpenHashMap<>();
        for (int entry : commits) {
            Optional.ofNullable(nodesById.get(pack.getId(entry))).ifPresent(node -> nodesByEntry.put(entry, node));
        }
        return nodesByEntry;
    }

    /** Returns, by commit number, the tree IDs of {@code commits} and of their first parents. */
    private Int2ObjectMap<ObjectId> readRootIds(Collection<GraphNode> commits) {
        Int2IntMap rootsByCommit = new Int2IntOpenHashMap();
        RoaringBitmap parents = new RoaringBitmap();
        commits.forEach(commit -> rootsByCommit.put(commit.getNumber(), commit.getRoot()));
        commits.stream()
                .flatMap(commit -> commit.getParentsList().stream().limit(1))
                .mapToInt(Integer::intValue)
                .filter(parent -> !rootsByCommit.containsKey(parent) && loader.isLive(parent))
                .forEach(parents::add);
        new Graph(loader).forEachNode(parents, parent -> rootsByCommit.put(parent.getNumber(), parent.getRoot()));

        RoaringBitmap externalRoots =
                RoaringBitmap.bitmapOfUnordered(rootsByCommit.values().toIntArray());
        Int2ObjectMap<ObjectId> idsByRoot = new Int2ObjectOpenHashMap<>();
        IntStream.range(0, pack.getEntryCount())
                .filter(entry -> externalRoots.checkedRemove(content.getNumber(entry)))
                .forEach(entry -> idsByRoot.put(content.getNumber(entry), pack.getId(entry)));
        externalRoots.and(olderObjects);
        loader.readInfos(externalRoots).values().forEach(root -> idsByRoot.put(root.number(), root.id()));

        Int2ObjectMap<ObjectId> rootIds = new Int2ObjectOpenHashMap<>();
        rootsByCommit.int2IntEntrySet().stream()
                .filter(commit -> idsByRoot.containsKey(commit.getIntValue()))
                .forEach(commit -> rootIds.put(commit.getIntKey(), idsByRoot.get(commit.getIntValue())));
        return rootIds;
    }

    private void setPreviousVersion(int entry, ObjectId id) {
        int ownEntry = findEntry(getGroup(entry), id);
        previousKeys[entry] = ownEntry != NO_BASE ? ownEntry : findEntry(upstream.group(), id);
        if (previousKeys[entry] == NO_BASE) {
            externalIds.put(entry, id);
        }
    }

    private void resolvePreviousVersions() {
        externalIds
                .keySet()
                .intStream()
                .boxed()
                .gather(Gatherers.windowFixed(ObjectIndex.BATCH_SIZE))
                .forEach(entries -> {
                    // Most previous versions are the stored delta bases, whose numbers need no lookup.
                    List<Integer> unresolved = selectPreviousVersions(
                            entries,
                            Codecs.collectBitmap(entries.stream()
                                    .mapToInt(pack::getBaseKey)
                                    .filter(key -> key < NO_BASE)
                                    .map(SpooledPack::toNumber)));
                    if (!unresolved.isEmpty()) {
                        selectPreviousVersions(unresolved, readIndexedNumbers(unresolved));
                    }
                });
        externalIds.clear();
    }

    private RoaringBitmap readIndexedNumbers(List<Integer> entries) {
        RoaringBitmap numbers = new RoaringBitmap();
        objectIndex.readCells(
                loader.getPoolId(),
                entries.stream()
                        .map(entry -> externalIds.get(entry.intValue()))
                        .distinct()
                        .sorted()
                        .toList(),
                (cell, _) -> numbers.add(cell.object().number()));
        return numbers;
    }

    /** Sets the previous versions that are among {@code candidates}, and returns the other {@code entries}. */
    private List<Integer> selectPreviousVersions(List<Integer> entries, RoaringBitmap candidates) {
        Map<ObjectId, List<ObjectInfo>> infosById =
                loader.readBaseInfos(RoaringBitmap.and(candidates, olderObjects)).values().stream()
                        .collect(Collectors.groupingBy(ObjectInfo::id));
        for (int entry : entries) {
            infosById.getOrDefault(externalIds.get(entry), List.of()).stream()
                    .filter(info -> info.group() == getGroup(entry)
                            || upstream.reachable().contains(info.number()))
                    .min(Comparator.comparing(info -> info.group() != getGroup(entry)))
                    .ifPresent(info -> previousKeys[entry] = SpooledPack.toPoolKey(info.number()));
        }
        return entries.stream().filter(entry -> previousKeys[entry] == NO_BASE).toList();
    }

    private int getGroup(int entry) {
        return content.groups().applyAsInt(entry);
    }

    private int findEntry(int group, ObjectId id) {
        Object2IntMap<ObjectId> entries = entriesByGroupAndId.get(group);
        return entries == null ? NO_BASE : entries.getOrDefault(id, NO_BASE);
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

    private final class EntryVisitor implements TreeLevels.ChangeVisitor<Integer> {
        private final ContentReader reader = pack.createReader();

        @Override
        public void startLevel(List<Integer> trees, int depth) {
            resolvePreviousVersions();
            // The versions of a directory share delta chains.
            trees.sort(Comparator.comparingLong(tree -> pathKeys[tree]));
        }

        @Override
        public TreeChanges openChanges(Integer tree) {
            List<byte[]> previous =
                    previousKeys[tree] == NO_BASE ? List.of() : List.of(reader.readBytes(previousKeys[tree]));
            return new TreeChanges(reader.readBytes(tree), previous, pack.getObjectFormat());
        }

        @Override
        public @Nullable Integer visitChange(Integer tree, TreeChanges changes) {
            TreeCursor cursor = changes.getEntry();
            int child = cursor.isGitlink() ? NO_BASE : findEntry(getGroup(tree), cursor.getId());
            if (!tryVisit(child)) {
                return null;
            }
            commitIndexes[child] = commitIndexes[tree];
            pathKeys[child] = computePathKey(pathKeys[tree], cursor.getName());
            for (ObjectId id : changes.listPreviousIds()) {
                if (!pack.hasId(child, id)) {
                    setPreviousVersion(child, id);
                }
            }
            return cursor.isTree() ? child : null;
        }
    }
}
