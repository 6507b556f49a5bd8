package dev.packtable.frontend.browse;

import dev.packtable.store.TreeEntry;
import java.util.stream.Stream;

/** A difference between two trees. The paths are byte strings, and differ only for a rename. */
public record PathChange(
        String oldPath, TreeEntry oldEntry, String newPath, TreeEntry newEntry, int similarityPercent) {
    private static final int OVERHEAD_BYTES = 200;

    PathChange(String path, TreeEntry oldEntry, TreeEntry newEntry) {
        this(path, oldEntry, path, newEntry, 0);
    }

    public boolean isAddition() {
        return oldEntry.isAbsent();
    }

    public boolean isDeletion() {
        return newEntry.isAbsent();
    }

    public boolean isRename() {
        return !oldPath.equals(newPath);
    }

    boolean isDirectory() {
        return oldEntry.isTree() || newEntry.isTree();
    }

    Stream<TreeEntry> streamEntries() {
        return Stream.of(oldEntry, newEntry);
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES + newPath.length();
    }
}
