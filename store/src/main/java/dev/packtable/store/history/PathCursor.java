package dev.packtable.store.history;

import static dev.packtable.store.history.HistoryReader.NO_NUMBER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.TreeEntry;
import dev.packtable.store.proto.GraphNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one commit has along one path. A move to a parent reads trees only down to the first level that is unchanged, and
 * none if the graph data shows that the top level is. Not thread-safe.
 */
final class PathCursor {
    private final HistoryReader reader;
    private final String path;
    private final GraphNode commit;
    private final List<Level> levels;

    private PathCursor(HistoryReader reader, String path, GraphNode commit, List<Level> levels) {
        this.path = path;
        this.reader = reader;
        this.commit = commit;
        this.levels = levels;
    }

    static PathCursor open(HistoryReader reader, GraphNode commit, String path) {
        List<Level> absentLevels = path.isEmpty()
                ? List.of()
                : Arrays.stream(path.split("/", -1))
                        .map(name -> new Level(name.getBytes(ISO_8859_1), TreeEntry.ABSENT, NO_NUMBER))
                        .toList();
        return new PathCursor(reader, path, commit, absentLevels).moveTo(commit);
    }

    GraphNode getCommit() {
        return commit;
    }

    /** The path must not be empty. */
    TreeEntry getEntry() {
        return levels.getLast().entry;
    }

    /** Returns {@code NO_NUMBER} if the path is not a directory. */
    int getTreeNumber() {
        if (levels.isEmpty()) {
            return commit.getRoot();
        }
        return getEntry().isTree() ? resolveNumber() : NO_NUMBER;
    }

    /** Resolves the number of the entry, which also caches it for a lookup by ID. The path must not be empty. */
    int resolveNumber() {
        return levels.getLast().getNumber(reader);
    }

    PathCursor moveToParent(int index) {
        reader.recordStep(commit.getParents(index), path);
        GraphNode parent = reader.getCommit(commit.getParents(index));
        boolean isUnchanged = levels.isEmpty()
                || parent.getRoot() == commit.getRoot()
                || HistoryReader.inheritsRootEntries(
                        commit, RoaringBitmap.bitmapOf(levels.getFirst().getNumber(reader)));
        return isUnchanged ? new PathCursor(reader, path, parent, levels) : moveTo(parent);
    }

    private PathCursor moveTo(GraphNode target) {
        List<Level> newLevels = new ArrayList<>(levels);
        for (int i = 0; i < levels.size(); i++) {
            int tree = i == 0
                    ? target.getRoot()
                    : newLevels.get(i - 1).entry.isTree() ? newLevels.get(i - 1).getNumber(reader) : NO_NUMBER;
            Level level = levels.get(i);
            TreeEntry entry = reader.readTree(tree).findEntry(level.name);
            if (entry.equals(level.entry)) {
                break;
            }
            newLevels.set(i, new Level(level.name, entry, level.number));
        }
        return new PathCursor(reader, path, target, newLevels);
    }

    /** One version of one level of the path. Its number is resolved on demand. */
    private static final class Level {
        private final byte[] name;
        private final TreeEntry entry;
        private final int successorNumber;
        private int number = NO_NUMBER;

        Level(byte[] name, TreeEntry entry, int successorNumber) {
            this.name = name;
            this.entry = entry;
            this.successorNumber = successorNumber;
        }

        /** Returns {@code NO_NUMBER} for an absent entry or a submodule. */
        int getNumber(HistoryReader reader) {
            if (number == NO_NUMBER && (entry.isTree() || entry.isBlob())) {
                number = reader.resolveNumber(entry.id(), successorNumber);
            }
            return number;
        }
    }
}
