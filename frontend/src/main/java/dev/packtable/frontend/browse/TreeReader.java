package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.TreeEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Reads trees with one batched lookup per level, where a depth-first walk makes one per tree. Not thread-safe. */
final class TreeReader {
    private static final int BATCH_SIZE = 2_048;
    private static final int MAX_EXPANSION_BYTES = 4 << 20;
    static final int PATH_OVERHEAD_BYTES = 200;

    private final StoreObjectReader reader;

    TreeReader(StoreObjectReader reader) {
        this.reader = reader;
    }

    /** Returns the entries of {@code tree} with their names, in Git's order; none if it is not a tree. */
    Stream<Map.Entry<String, TreeEntry>> streamEntries(TreeEntry tree) {
        return Stream.iterate(openTree(tree), TreeCursor::hasEntry, cursor -> {
                    cursor.advance();
                    return cursor;
                })
                .map(cursor -> Map.entry(getName(cursor), cursor.getEntry()));
    }

    TreeEntry findEntry(TreeEntry root, String path) {
        return findEntries(List.of(root), List.of(path)).getFirst();
    }

    /** Returns the entry at each of {@code paths} below the root with the same index, which can be absent. */
    List<TreeEntry> findEntries(List<TreeEntry> roots, List<String> paths) {
        List<TreeEntry> entries = new ArrayList<>(roots);
        int[] offsets = paths.stream().mapToInt(path -> path.isEmpty() ? 1 : 0).toArray();
        while (true) {
            Map<TreeEntry, Map<String, List<Integer>>> indexesByName = new LinkedHashMap<>();
            for (int i = 0; i < paths.size(); i++) {
                String path = paths.get(i);
                if (offsets[i] <= path.length() && !entries.get(i).isAbsent()) {
                    int slash = path.indexOf('/', offsets[i]);
                    int end = slash < 0 ? path.length() : slash;
                    indexesByName
                            .computeIfAbsent(entries.set(i, TreeEntry.ABSENT), _ -> new HashMap<>())
                            .computeIfAbsent(path.substring(offsets[i], end), _ -> new ArrayList<>())
                            .add(i);
                    offsets[i] = end + 1;
                }
            }
            if (indexesByName.isEmpty()) {
                return entries;
            }
            prefetchTrees(indexesByName.keySet().stream());
            indexesByName.forEach((tree, names) -> streamEntries(tree)
                    .takeWhile(_ -> !names.isEmpty())
                    .forEach(child -> requireNonNullElse(names.remove(child.getKey()), List.<Integer>of())
                            .forEach(index -> entries.set(index, child.getValue()))));
        }
    }

    /** Returns the entries that exist at {@code paths} and at the directories above them, by path. */
    Map<String, TreeEntry> findEntries(TreeEntry root, Collection<String> paths) {
        Map<String, Set<String>> namesByDirectory = groupByDirectory(paths);
        Map<String, TreeEntry> found = new HashMap<>();
        for (Map<String, TreeEntry> level = Map.of("", root); !level.isEmpty(); ) {
            found.putAll(level);
            var directories = level.entrySet().stream()
                    .filter(entry -> namesByDirectory.containsKey(entry.getKey()))
                    .toList();
            prefetchTrees(directories.stream().map(Map.Entry::getValue));
            Map<String, TreeEntry> nextLevel = new HashMap<>();
            for (Map.Entry<String, TreeEntry> directory : directories) {
                Set<String> names = requireNonNull(namesByDirectory.get(directory.getKey()));
                streamEntries(directory.getValue())
                        .takeWhile(_ -> !names.isEmpty())
                        .filter(child -> names.remove(child.getKey()))
                        .forEach(child -> nextLevel.put(
                                TreePaths.joinPath(directory.getKey(), child.getKey()), child.getValue()));
            }
            level = nextLevel;
        }
        return found;
    }

    /**
     * Returns the paths that differ, in Git's order with each directory before its content. A file that becomes a
     * directory is a deletion and an addition. The iterator reads a few thousand paths ahead.
     */
    Iterator<PathChange> compareTrees(TreeEntry oldRoot, TreeEntry newRoot) {
        return new Comparison(List.of(new PathChange("", oldRoot, newRoot)));
    }

    /** Like {@link #compareTrees(TreeEntry, TreeEntry)}, for the file or directory at {@code path}. */
    Iterator<PathChange> compareTrees(TreeEntry oldRoot, TreeEntry newRoot, String path) {
        List<TreeEntry> entries = findEntries(List.of(oldRoot, newRoot), List.of(path, path));
        return new Comparison(Stream.of(false, true)
                .map(isTree -> entries.stream()
                        .map(entry -> entry.isTree() == isTree ? entry : TreeEntry.ABSENT)
                        .toList())
                .filter(sides -> !sides.getFirst().equals(sides.getLast()))
                .map(sides -> new PathChange(path, sides.getFirst(), sides.getLast()))
                .toList());
    }

    private Map<String, Set<String>> groupByDirectory(Collection<String> paths) {
        Map<String, Set<String>> namesByDirectory = new HashMap<>();
        long byteCount = 0;
        for (String leaf : paths) {
            for (String path = leaf; !path.isEmpty(); path = TreePaths.getParent(path)) {
                if (!namesByDirectory
                        .computeIfAbsent(TreePaths.getParent(path), _ -> new HashSet<>())
                        .add(TreePaths.getName(path))) {
                    break;
                }
                byteCount += PATH_OVERHEAD_BYTES + 2L * path.length();
                reader.reserveWorkingMemory(byteCount);
            }
        }
        return namesByDirectory;
    }

    private void prefetchTrees(Stream<TreeEntry> entries) {
        List<ObjectId> ids =
                entries.filter(TreeEntry::isTree).map(TreeEntry::id).toList();
        reader.prepareTreeReads(ids.size());
        reader.preloadObjects(ids.stream());
    }

    private List<PathChange> compareChildren(PathChange directory) {
        // The map also pairs the entries of an imported tree that is not sorted.
        Map<String, PathChange> changes = new LinkedHashMap<>();
        TreeCursor oldTree = openTree(directory.oldEntry());
        TreeCursor newTree = openTree(directory.newEntry());
        while (oldTree.hasEntry() || newTree.hasEntry()) {
            boolean isSame = oldTree.hasSameEntry(newTree);
            int order = isSame ? 0 : oldTree.compareName(newTree);
            if (!isSame) {
                String path = TreePaths.joinPath(directory.newPath(), getName(order < 0 ? oldTree : newTree));
                PathChange change = new PathChange(
                        path,
                        order <= 0 ? oldTree.getEntry() : TreeEntry.ABSENT,
                        order >= 0 ? newTree.getEntry() : TreeEntry.ABSENT);
                changes.merge(change.isDirectory() ? path + "/" : path, change, TreeReader::pairChanges);
                reader.reserveWorkingMemory((long) changes.size() * change.getSizeBytes());
            }
            if (order <= 0) {
                oldTree.advance();
            }
            if (order >= 0) {
                newTree.advance();
            }
        }
        return changes.values().stream()
                .filter(change -> !change.oldEntry().equals(change.newEntry()))
                .toList();
    }

    private static PathChange pairChanges(PathChange first, PathChange second) {
        return new PathChange(
                first.newPath(),
                (first.isAddition() ? second : first).oldEntry(),
                (first.isDeletion() ? second : first).newEntry());
    }

    private TreeCursor openTree(TreeEntry tree) {
        return new TreeCursor(
                tree.isTree() ? reader.readContent(reader.getObject(tree.id())) : new byte[0],
                reader.getObjectFormat());
    }

    private static String getName(TreeCursor cursor) {
        return new String(cursor.getName(), ISO_8859_1);
    }

    /** {@code needsExpansion} holds for a directory whose children are not in the queue yet. */
    private record QueuedChange(PathChange change, boolean needsExpansion) {}

    private final class Comparison implements Iterator<PathChange> {
        private final Deque<QueuedChange> queue = new ArrayDeque<>();
        private long queuedBytes;

        Comparison(List<PathChange> roots) {
            roots.forEach(root -> queue.add(reserveEntry(root)));
        }

        @Override
        public boolean hasNext() {
            return !queue.isEmpty();
        }

        @Override
        public PathChange next() {
            if (queue.getFirst().needsExpansion()) {
                expandBatch();
            }
            PathChange change = queue.removeFirst().change();
            queuedBytes -= change.getSizeBytes();
            return change;
        }

        /** Inserts the children of the first directories after them. */
        private void expandBatch() {
            List<QueuedChange> batch = new ArrayList<>();
            while (batch.size() < BATCH_SIZE && !queue.isEmpty()) {
                batch.add(queue.removeFirst());
            }
            prefetchTrees(batch.stream()
                    .filter(QueuedChange::needsExpansion)
                    .flatMap(queued -> queued.change().streamEntries()));
            // The store loads ahead in the order of the prefetch.
            List<QueuedChange> expanded = new ArrayList<>();
            long maxQueuedBytes = queuedBytes + MAX_EXPANSION_BYTES;
            for (QueuedChange queued : batch) {
                if (!queued.needsExpansion() || queuedBytes >= maxQueuedBytes) {
                    expanded.add(queued);
                } else {
                    expanded.add(new QueuedChange(queued.change(), false));
                    compareChildren(queued.change()).forEach(child -> expanded.add(reserveEntry(child)));
                }
            }
            expanded.reversed().forEach(queue::addFirst);
        }

        private QueuedChange reserveEntry(PathChange change) {
            queuedBytes += change.getSizeBytes();
            reader.reserveWorkingMemory(queuedBytes);
            return new QueuedChange(change, change.isDirectory());
        }
    }
}
