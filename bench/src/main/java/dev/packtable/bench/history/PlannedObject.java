package dev.packtable.bench.history;

import static java.util.Objects.requireNonNull;

import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of the planned object graph, compared by identity. Encoding fills in its pack entry. */
abstract sealed class PlannedObject {
    /** The 1-based creation order, or 0 until a commit reaches this object. */
    int serial;

    /** The offset in the pack, or 0 until written. */
    long packOffset;

    @Nullable
    PlannedObject deltaBase;

    private @Nullable PackEntry entry;

    PackEntry getEntry() {
        return requireNonNull(entry, "the object is not encoded yet");
    }

    ObjectId getId() {
        return getEntry().id();
    }

    void setEntry(PackEntry entry) {
        this.entry = entry;
    }

    /** The versions of one file, oldest first. A rename keeps the file. */
    record FileHistory(long seed, boolean binary, List<Blob> versions) {}

    /** The versions of one directory, oldest first. */
    record DirectoryHistory(List<String> path, List<Tree> versions) {}

    static final class Blob extends PlannedObject {
        final FileHistory file;

        Blob(FileHistory file) {
            this.file = file;
        }
    }

    /** A subtree's name ends with a slash, so that string order is Git's tree order. Versions share {@code names}. */
    static final class Tree extends PlannedObject {
        final DirectoryHistory directory;
        final String[] names;
        final PlannedObject[] children;

        Tree(DirectoryHistory directory, String[] names, PlannedObject[] children) {
            this.directory = directory;
            this.names = names;
            this.children = children;
        }

        @Nullable
        PlannedObject findChild(String name) {
            int index = Arrays.binarySearch(names, name);
            return index < 0 ? null : children[index];
        }

        Tree getSubtree(List<String> path) {
            Tree tree = this;
            for (String name : path) {
                tree = (Tree) requireNonNull(tree.findChild(name));
            }
            return tree;
        }

        /** Returns a copy in which {@code path/name} is {@code child}, or is removed if that is null. */
        Tree withEntry(List<String> path, String name, @Nullable PlannedObject child) {
            if (path.isEmpty()) {
                return withChild(name, child);
            }
            Tree subtree = getSubtree(path.subList(0, 1));
            return withChild(path.getFirst(), subtree.withEntry(path.subList(1, path.size()), name, child));
        }

        /** Merges the changes from {@code base} to {@code theirs} into this tree. Theirs wins a conflict. */
        @SuppressWarnings("ReferenceEquality") // Trees are interned.
        Tree mergeChanges(Tree base, Tree theirs) {
            if (base == this) {
                return theirs;
            }
            Tree merged = this;
            for (int i = 0; i < theirs.names.length; i++) {
                String name = theirs.names[i];
                PlannedObject child = theirs.children[i];
                PlannedObject baseChild = base.names == theirs.names ? base.children[i] : base.findChild(name);
                if (child != baseChild) {
                    if (baseChild instanceof Tree baseTree && findChild(name) instanceof Tree ourTree) {
                        child = ourTree.mergeChanges(baseTree, (Tree) child);
                    }
                    merged = merged.withChild(name, child);
                }
            }
            if (base.names != theirs.names) {
                for (String name : base.names) {
                    merged = theirs.findChild(name) == null ? merged.withChild(name, null) : merged;
                }
            }
            return merged;
        }

        private Tree withChild(String name, @Nullable PlannedObject child) {
            int index = Arrays.binarySearch(names, name);
            if (index >= 0 && child != null) {
                PlannedObject[] copy = children.clone();
                copy[index] = child;
                return new Tree(directory, names, copy);
            }
            List<String> newNames = new ArrayList<>(Arrays.asList(names));
            List<PlannedObject> newChildren = new ArrayList<>(Arrays.asList(children));
            if (child != null) {
                newNames.add(-index - 1, name);
                newChildren.add(-index - 1, child);
            } else if (index >= 0) {
                newNames.remove(index);
                newChildren.remove(index);
            }
            return new Tree(directory, newNames.toArray(String[]::new), newChildren.toArray(PlannedObject[]::new));
        }
    }

    static final class Commit extends PlannedObject {
        final Tree tree;
        final List<Commit> parents;

        Commit(Tree tree, List<Commit> parents) {
            this.tree = tree;
            this.parents = parents;
        }
    }

    static final class Tag extends PlannedObject {
        final String name;
        final Commit target;

        Tag(String name, Commit target) {
            this.name = name;
            this.target = target;
        }
    }
}
