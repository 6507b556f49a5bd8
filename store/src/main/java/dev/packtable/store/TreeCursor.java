package dev.packtable.store;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.eclipse.jgit.util.Paths;

/** Iterates over the entries of a tree that has passed the fsck rules. Not thread-safe. Allocates nothing per entry. */
public final class TreeCursor {
    private static final int TYPE_MASK = 0170000;
    private static final int TYPE_TREE = 0040000;
    private static final int TYPE_REGULAR_FILE = 0100000;
    private static final int TYPE_SYMLINK = 0120000;

    private final byte[] tree;
    private final ObjectFormat format;
    private int start;
    private int nameStart;
    private int nameEnd;
    private int end;
    private int mode;

    /** Starts at the first entry. */
    public TreeCursor(byte[] tree, ObjectFormat format) {
        this.format = format;
        this.tree = tree;
        advance();
    }

    public boolean hasEntry() {
        return start < tree.length;
    }

    public void advance() {
        start = end;
        if (!hasEntry()) {
            return;
        }
        int offset = start;
        mode = 0;
        while (tree[offset] != ' ') {
            mode = (mode << 3) + (tree[offset++] - '0');
        }
        nameStart = offset + 1;
        while (tree[offset] != 0) {
            offset++;
        }
        nameEnd = offset;
        end = nameEnd + 1 + format.getIdLength();
    }

    public boolean isTree() {
        return (mode & TYPE_MASK) == TYPE_TREE;
    }

    /** Returns whether the entry is a submodule's commit, which the repository does not hold. Git takes any unknown type for one. */
    public boolean isGitlink() {
        return !isTree() && !isRegularFile() && (mode & TYPE_MASK) != TYPE_SYMLINK;
    }

    public boolean isRegularFile() {
        return (mode & TYPE_MASK) == TYPE_REGULAR_FILE;
    }

    public byte[] getName() {
        return Arrays.copyOfRange(tree, nameStart, nameEnd);
    }

    /** Returns the offset of the entry's name in the tree. */
    public int getNameStart() {
        return nameStart;
    }

    /** Returns the offset of the NUL byte between the entry's name and its ID. */
    public int getNameEnd() {
        return nameEnd;
    }

    public boolean hasName(byte[] name) {
        return Arrays.equals(tree, nameStart, nameEnd, name, 0, name.length);
    }

    /** Advances to the entry that has {@code name} and returns it, or returns {@link TreeEntry#ABSENT}. */
    public TreeEntry findEntry(byte[] name) {
        while (hasEntry() && !hasName(name)) {
            advance();
        }
        return hasEntry() ? getEntry() : TreeEntry.ABSENT;
    }

    public TreeEntry getEntry() {
        return new TreeEntry(mode, getId());
    }

    public ObjectId getId() {
        return format.readId(tree, nameEnd + 1);
    }

    /** Appends the entry to {@code output}, with {@code id} in place of its own. */
    public void copyEntry(ObjectId id, ByteArrayOutputStream output) {
        output.write(tree, start, nameEnd + 1 - start);
        output.writeBytes(id.toByteArray());
    }

    /** Returns whether this cursor's entry has the mode, name and ID of the entry of {@code other}. */
    public boolean hasSameEntry(TreeCursor other) {
        return hasEntry() && Arrays.equals(tree, start, end, other.tree, other.start, other.end);
    }

    /** Compares the two entries in the order of a tree. A cursor past its last entry sorts after any entry. */
    public int compareName(TreeCursor other) {
        return hasEntry() && other.hasEntry()
                ? Paths.compare(tree, nameStart, nameEnd, mode, other.tree, other.nameStart, other.nameEnd, other.mode)
                : Boolean.compare(other.hasEntry(), hasEntry());
    }

    /** Skips the entries that sort before the entry of {@code other}, and returns whether one sorts equal to it. */
    public boolean seekTo(TreeCursor other) {
        for (; hasEntry(); advance()) {
            int order = compareName(other);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }
}
