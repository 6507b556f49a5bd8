package dev.packtable.store;

import org.eclipse.jgit.lib.FileMode;

/**
 * What a tree has under one name.
 *
 * @param mode in canonical form, as git reads it: an old tree's 100664 is 100644, and an unknown type is a submodule
 */
public record TreeEntry(int mode, ObjectId id) {
    public static final TreeEntry ABSENT = new TreeEntry(FileMode.TYPE_MISSING, ObjectId.zeroId());

    public TreeEntry {
        int type = mode & FileMode.TYPE_MASK;
        mode = switch (type) {
            case FileMode.TYPE_FILE -> type | ((mode & 0100) == 0 ? 0644 : 0755);
            case FileMode.TYPE_TREE, FileMode.TYPE_SYMLINK -> type;
            default -> mode == FileMode.TYPE_MISSING && id.equals(ObjectId.zeroId()) ? mode : FileMode.TYPE_GITLINK;
        };
    }

    public static TreeEntry ofTree(ObjectId id) {
        return new TreeEntry(FileMode.TYPE_TREE, id);
    }

    public boolean isAbsent() {
        return mode == FileMode.TYPE_MISSING;
    }

    public boolean isTree() {
        return mode == FileMode.TYPE_TREE;
    }

    public boolean isRegularFile() {
        return (mode & FileMode.TYPE_MASK) == FileMode.TYPE_FILE;
    }

    public boolean isBlob() {
        return isRegularFile() || mode == FileMode.TYPE_SYMLINK;
    }

    /** Returns whether both are regular files, symbolic links, submodules or trees. */
    public boolean hasSameType(TreeEntry other) {
        return ((mode ^ other.mode) & FileMode.TYPE_MASK) == 0;
    }

    /** Returns the mode as six octal digits. */
    public String formatMode() {
        return (isTree() ? "0" : "") + Integer.toOctalString(mode);
    }
}
