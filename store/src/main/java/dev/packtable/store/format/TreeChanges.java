package dev.packtable.store.format;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Iterates over the entries of a tree that no parent has with the same mode, name and ID. Not thread-safe. It reads each tree once, and
 * allocates nothing for an inherited entry.
 */
public final class TreeChanges {
    private final TreeCursor tree;
    private final List<TreeCursor> parents;
    private boolean isStarted;

    public TreeChanges(byte[] tree, List<byte[]> parents, ObjectFormat format) {
        this.tree = new TreeCursor(tree, format);
        this.parents =
                parents.stream().map(parent -> new TreeCursor(parent, format)).toList();
    }

    /** Moves to the next changed entry, and returns false if there is none. */
    public boolean advance() {
        if (isStarted) {
            tree.advance();
        }
        isStarted = true;
        while (tree.hasEntry() && skipIfInherited()) {
            tree.advance();
        }
        return tree.hasEntry();
    }

    /** Returns a cursor at the changed entry. The caller must not move it. */
    public TreeCursor getEntry() {
        return tree;
    }

    /** Returns the IDs that the parents have under the entry's name, as a tree if the entry is one and otherwise as a file. */
    public List<ObjectId> listPreviousIds() {
        List<ObjectId> ids = new ArrayList<>(parents.size());
        for (TreeCursor parent : parents) {
            if (parent.seekTo(tree) && !parent.isGitlink()) {
                ids.add(parent.getId());
            }
        }
        return ids;
    }

    /** Returns whether a parent has the same entry, and moves that parent past it. */
    private boolean skipIfInherited() {
        for (int i = 0; i < parents.size(); i++) {
            TreeCursor parent = parents.get(i);
            if (parent.hasSameEntry(tree) || (parent.seekTo(tree) && parent.hasSameEntry(tree))) {
                parent.advance();
                return true;
            }
        }
        return false;
    }
}
