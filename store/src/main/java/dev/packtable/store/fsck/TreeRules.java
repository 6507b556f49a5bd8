package dev.packtable.store.fsck;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.FileMode.TYPE_FILE;
import static org.eclipse.jgit.lib.FileMode.TYPE_MASK;
import static org.eclipse.jgit.lib.FileMode.TYPE_TREE;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.support.Search;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.eclipse.jgit.util.Paths;

/** Checks the syntax and order of trees. Not thread-safe. Allocates nothing per entry of a sorted tree. */
public final class TreeRules {
    private static final int MAX_NAME_BYTES = 4096;

    private final IntArrayList nameStarts = new IntArrayList();
    private final IntArrayList nameEnds = new IntArrayList();
    private final IntArrayList types = new IntArrayList();
    private final ObjectId zeroId;

    public TreeRules(ObjectFormat format) {
        zeroId = format.getZeroId();
    }

    /** {@link ReservedName} has the checks that only a new entry needs. */
    public void checkTree(byte[] tree, Consumer<Defect> defects) {
        nameStarts.clear();
        nameEnds.clear();
        types.clear();
        boolean isSortedAndUnique = true;
        for (int offset = 0; offset < tree.length; offset = nameEnds.topInt() + 1 + zeroId.getLength()) {
            if (!parseEntry(tree, offset, defects)) {
                defects.accept(Defect.BAD_TREE);
                return;
            }
            int entry = types.size() - 1;
            isSortedAndUnique = isSortedAndUnique
                    && (entry == 0
                            || (compare(tree, entry - 1, entry, types.getInt(entry)) < 0
                                    && !hasFileOfSameName(tree, entry)));
        }
        if (!isSortedAndUnique) {
            defects.accept(classifyOrderDefect(tree));
        }
    }

    /** Appends the entry at {@code start} to the lists, or returns false if it is malformed. */
    private boolean parseEntry(byte[] tree, int start, Consumer<Defect> defects) {
        int limit = tree.length - zeroId.getLength();
        int offset = start;
        int mode = 0;
        for (; offset < limit && tree[offset] >= '0' && tree[offset] <= '7'; offset++) {
            mode = 8 * mode + tree[offset] - '0';
        }
        if (offset == start || tree[offset] != ' ') {
            return false;
        }
        int nameStart = ++offset;
        for (; offset < limit && tree[offset] != 0; offset++) {
            if (tree[offset] == '/') {
                defects.accept(Defect.FULL_PATHNAME);
            }
        }
        if (offset >= limit || offset == nameStart) {
            return false;
        }
        int nameLength = offset - nameStart;
        if (nameLength <= 2 && tree[nameStart] == '.' && tree[offset - 1] == '.') {
            defects.accept(nameLength == 1 ? Defect.HAS_DOT : Defect.HAS_DOTDOT);
        } else if (nameLength > MAX_NAME_BYTES) {
            defects.accept(Defect.LARGE_PATHNAME);
        }
        if (zeroId.compareTo(tree, offset + 1) == 0) {
            defects.accept(Defect.NULL_SHA1);
        }
        nameStarts.add(nameStart);
        nameEnds.add(offset);
        types.add(mode & TYPE_MASK);
        return true;
    }

    /** A directory sorts as if its name ended with a slash, so {@code a.c} can separate a file and a directory {@code a}. */
    private boolean hasFileOfSameName(byte[] tree, int entry) {
        int previousStart = nameStarts.getInt(entry - 1);
        int start = nameStarts.getInt(entry);
        int end = nameEnds.getInt(entry);
        if (types.getInt(entry) != TYPE_TREE
                || !Arrays.equals(tree, start, end, tree, previousStart, previousStart + end - start)) {
            return false;
        }
        int candidate = Search.findFirst(entry, other -> compare(tree, other, entry, TYPE_FILE) >= 0);
        return compare(tree, candidate, entry, TYPE_FILE) == 0;
    }

    private int compare(byte[] tree, int first, int second, int secondType) {
        return Paths.compare(
                tree,
                nameStarts.getInt(first),
                nameEnds.getInt(first),
                types.getInt(first),
                tree,
                nameStarts.getInt(second),
                nameEnds.getInt(second),
                secondType);
    }

    private Defect classifyOrderDefect(byte[] tree) {
        Map<String, Integer> typesByName = new HashMap<>();
        for (int entry = 0; entry < types.size(); entry++) {
            int start = nameStarts.getInt(entry);
            Integer otherType = typesByName.put(
                    new String(tree, start, nameEnds.getInt(entry) - start, ISO_8859_1), types.getInt(entry));
            if (otherType != null && otherType != types.getInt(entry)) {
                return Defect.DUPLICATE_ENTRIES_OF_DIFFERENT_TYPES;
            }
        }
        return typesByName.size() < types.size() ? Defect.DUPLICATE_ENTRIES : Defect.TREE_NOT_SORTED;
    }
}
