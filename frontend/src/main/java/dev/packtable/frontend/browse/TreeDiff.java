package dev.packtable.frontend.browse;

import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The files that differ between two trees, in Git's order and without renames.
 *
 * @param isTruncated whether more files differ than are listed
 */
record TreeDiff(List<PathChange> changes, boolean isTruncated) {
    static TreeDiff compute(StoreObjectReader reader, TreeEntry oldRoot, TreeEntry newRoot, int maxPathCount) {
        return compute(reader, oldRoot, newRoot, "", maxPathCount);
    }

    /**
     * Compares the file or directory at {@code path}. Directories count toward {@code maxPathCount} too, since a few small trees
     * can describe billions of them.
     */
    static TreeDiff compute(
            StoreObjectReader reader, TreeEntry oldRoot, TreeEntry newRoot, String path, int maxPathCount) {
        Iterator<PathChange> paths = new TreeReader(reader).compareTrees(oldRoot, newRoot, path);
        List<PathChange> changes = new ArrayList<>();
        long byteCount = 0;
        for (int i = 0; i < maxPathCount && paths.hasNext(); i++) {
            PathChange change = paths.next();
            if (!change.isDirectory()) {
                byteCount += change.getSizeBytes();
                reader.reserveWorkingMemory(2 * byteCount);
                changes.add(change);
            }
        }
        return new TreeDiff(changes, paths.hasNext());
    }
}
