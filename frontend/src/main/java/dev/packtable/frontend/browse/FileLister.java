package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams one page of {@code git ls-tree -r}. Its memory does not depend on the page's size. Serves one call. */
public final class FileLister {
    private static final int BATCH_FILE_COUNT = 1_024;

    /** A page ends with the file at which its paths reach this size. */
    private static final int MAX_PAGE_PATH_BYTES = 16 << 20;

    /** A visitor may decode a path, escape each byte and encode it as Base64. */
    private static final int HEAP_BYTES_PER_PATH_BYTE = 16;

    /** Receives the files of a page in order. */
    @FunctionalInterface
    public interface FileVisitor {
        /** The first {@code pathLength} bytes of {@code path} are valid during the call. The name starts at {@code nameStart}. */
        void visitFile(byte[] path, int nameStart, int pathLength, TreeEntry entry) throws IOException;
    }

    private final RepositoryBrowser browser;
    private final FileWalker walker;

    /** The directories whose names {@link #path} starts with, by depth, and the offset that follows each. */
    private final List<TreeNode> directories = new ArrayList<>();

    private final IntArrayList directoryEnds = new IntArrayList();
    private byte[] path = new byte[0];

    /** Lists the directory at {@code directoryPath}. {@code position} is empty, or that of the previous page. */
    public FileLister(RepositoryBrowser browser, TreeEntry root, String directoryPath, String position) {
        this.browser = browser;
        walker = new FileWalker(browser, directoryPath, browser.resolveTree(root, directoryPath), position);
    }

    /** Returns the position of the next page, or null. With {@code prefetchesBlobs}, {@code visitor} can get each blob from the browser. */
    public @Nullable String visitFiles(int pageSize, boolean prefetchesBlobs, FileVisitor visitor) throws IOException {
        int remainingCount = pageSize;
        long pathBytes = 0;
        while (walker.canContinue()) {
            // One file past the page shows that there is a next one.
            List<TreeNode> files = walker.readFiles(Math.min(BATCH_FILE_COUNT, remainingCount + 1), remainingCount + 1);
            if (prefetchesBlobs) {
                browser.prefetchObjects(files.stream()
                        .map(TreeNode::getEntry)
                        .filter(TreeEntry::isBlob)
                        .map(TreeEntry::id));
            }
            for (TreeNode file : files) {
                if (remainingCount == 0 || pathBytes >= MAX_PAGE_PATH_BYTES) {
                    return file.getPosition();
                }
                int nameStart = copyDirectoryPath(requireNonNull(file.parent()));
                int pathLength = copyName(file, nameStart);
                visitor.visitFile(path, nameStart, pathLength, file.getEntry());
                pathBytes += pathLength;
                remainingCount--;
            }
        }
        return walker.getPosition();
    }

    /** Makes {@link #path} start with that of {@code directory}, and returns the offset of its entries' names. */
    @SuppressWarnings("ReferenceEquality") // the entries of a directory share its node
    private int copyDirectoryPath(TreeNode directory) {
        int depth = directory.depth();
        if (depth < directories.size() && directories.get(depth) == directory) {
            return directoryEnds.getInt(depth);
        }
        TreeNode parent = directory.parent();
        int end = copyName(directory, parent == null ? 0 : copyDirectoryPath(parent));
        if (end > 0) {
            path[end++] = '/';
        }
        while (directories.size() > depth) {
            directories.removeLast();
        }
        directoryEnds.size(depth);
        directories.add(directory);
        directoryEnds.add(end);
        return end;
    }

    /** Returns the offset that follows the name. {@link #path} then has room for a separator. */
    private int copyName(TreeNode node, int offset) {
        int end = Math.addExact(offset, node.getNameLength());
        if (end >= path.length) {
            int capacity = Math.addExact(end, end / 4 + 1);
            RequestMemory.reserveMemory((long) HEAP_BYTES_PER_PATH_BYTE * (capacity - path.length));
            path = Arrays.copyOf(path, capacity);
        }
        node.copyNameTo(path, offset);
        return end;
    }
}
