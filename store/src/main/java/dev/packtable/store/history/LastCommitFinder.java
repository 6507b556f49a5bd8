package dev.packtable.store.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.TreeEntry;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.proto.GraphNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the commit that last changed each entry of a directory. An entry follows the first parent that has it unchanged,
 * and the entries that reach the same commit share its reads. Serves one call. Not thread-safe.
 */
final class LastCommitFinder {
    /** The entries, by name, that the commit of {@code cursor} has in the same version as the tip. */
    private record Task(PathCursor cursor, Set<String> names, RoaringBitmap numbers) {}

    private final HistoryReader reader;
    private final String directory;
    private final Map<String, TreeEntry> entries;
    private final Map<ObjectId, NumberedObject> rootObjects = new HashMap<>();
    private final Map<String, ObjectId> lastCommits = new HashMap<>();
    private final NavigableMap<GraphNode, Task> tasks =
            new TreeMap<>(Comparator.comparingInt(GraphNode::getGeneration).thenComparingInt(GraphNode::getNumber));

    LastCommitFinder(HistoryReader reader, String directory, Map<String, TreeEntry> entries) {
        this.reader = reader;
        this.directory = directory;
        this.entries = entries;
    }

    Map<String, ObjectId> findLastCommits(GraphNode tip) {
        if (directory.isEmpty()) {
            rootObjects.putAll(reader.findObjects(entries.values().stream()
                    .filter(entry -> entry.isTree() || entry.isBlob())
                    .map(TreeEntry::id)
                    .toList()));
        }
        addTask(createTask(PathCursor.open(reader, tip, directory), new HashSet<>(entries.keySet())));
        while (!tasks.isEmpty()) {
            runTask(tasks.pollLastEntry().getValue());
        }
        return lastCommits;
    }

    private void runTask(Task task) {
        GraphNode commit = task.cursor().getCommit();
        for (int i = 0; i < commit.getParentsCount() && !task.names().isEmpty(); i++) {
            PathCursor parent = task.cursor().moveToParent(i);
            if (parent.getTreeNumber() == task.cursor().getTreeNumber()
                    || HistoryReader.inheritsRootEntries(commit, task.numbers())) {
                addTask(new Task(parent, task.names(), task.numbers()));
                return;
            }
            addTask(createTask(parent, takeInherited(task.names(), parent.getTreeNumber())));
        }
        task.names().forEach(name -> lastCommits.put(name, reader.exportId(commit)));
    }

    /** Removes and returns those of {@code names} whose entry {@code tree} has too. */
    private Set<String> takeInherited(Set<String> names, int tree) {
        Set<String> inherited = new HashSet<>();
        for (TreeCursor cursor = reader.readTree(tree); cursor.hasEntry() && !names.isEmpty(); cursor.advance()) {
            String name = new String(cursor.getName(), ISO_8859_1);
            if (names.contains(name) && cursor.getEntry().equals(entries.get(name))) {
                names.remove(name);
                inherited.add(name);
            }
        }
        return inherited;
    }

    /** Only entries of the root get numbers, since the graph data decides nothing about others. */
    private Task createTask(PathCursor cursor, Set<String> names) {
        RoaringBitmap numbers = new RoaringBitmap();
        for (String name : names) {
            NumberedObject object =
                    rootObjects.get(requireNonNull(entries.get(name)).id());
            numbers.add(object == null ? HistoryReader.NO_NUMBER : object.number());
        }
        return new Task(cursor, names, numbers);
    }

    private void addTask(Task task) {
        Task existing =
                task.names().isEmpty() ? null : tasks.putIfAbsent(task.cursor().getCommit(), task);
        if (existing != null) {
            existing.names().addAll(task.names());
            existing.numbers().or(task.numbers());
        }
    }
}
