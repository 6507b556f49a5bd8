package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files and submodules at or below a path in the order of {@code git ls-tree -r}, for one page. Parsed trees are
 * cached by ID. When one is missing, it is read in a batch with those that follow. Not thread-safe.
 */
final class FileWalker {
    /** A few small trees can describe billions of directories, so a walk pauses after this many entries. */
    private static final int MAX_STEP_COUNT = 2_000_000;

    /** The default of git's {@code core.maxTreeDepth}. */
    private static final int MAX_DEPTH = 2_048;

    private static final int MAX_READ_AHEAD_STEP_COUNT = 32_768;
    private static final int TREES_BEFORE_TIP_INDEX = 32;

    /** Files refer to their trees, so {@link #readFiles} returns once it has entered trees of this size. */
    private static final int MAX_RETAINED_BYTES = 2 << 20;

    /** An open directory. {@code totalBytes} includes the enclosing frames. */
    private record Frame(
            @Nullable Frame parent, @Nullable TreeNode directory, ParsedTree tree, int depth, long totalBytes) {}

    private final RepositoryBrowser browser;
    private final TreeBatch trees;
    private final boolean isWholeTree;
    private final Cursor cursor;
    private boolean hasTipTrees;
    private int readAheadStepCount;
    private int stepCount;

    /** {@code entry} is at {@code path}. {@code position} is empty, or an earlier result of {@link #getPosition}. */
    FileWalker(RepositoryBrowser browser, String path, TreeEntry entry, String position) {
        this.browser = browser;
        trees = new TreeBatch(browser);
        isWholeTree = path.isEmpty();
        cursor = new Cursor(new Frame(null, null, ParsedTree.ofEntry(path.getBytes(ISO_8859_1), entry), 0, 0), 0);
        if (!position.isEmpty()) {
            seekTo(position.split("\\.", -1));
        }
    }

    /** Returns up to {@code limit} more files. The caller expects to need {@code expectedCount}, those of later calls included. */
    List<TreeNode> readFiles(int limit, int expectedCount) {
        RequestCancellation.checkCancelled();
        readAheadStepCount = Math.min(MAX_READ_AHEAD_STEP_COUNT, 2 * expectedCount);
        List<TreeNode> files = new ArrayList<>(limit);
        long startBytes = cursor.frame.totalBytes();
        long enteredBytes = 0;
        while (files.size() < limit && enteredBytes < MAX_RETAINED_BYTES && canContinue()) {
            stepCount++;
            if (cursor.isAtTree()) {
                enteredBytes += enterTree().getSizeBytes();
                browser.getReader().reserveWorkingMemory(startBytes + enteredBytes);
            } else {
                files.add(cursor.getNode());
                cursor.index++;
            }
        }
        return files;
    }

    /** Returns false if the walk has ended, or has paused for this page. */
    boolean canContinue() {
        return stepCount < MAX_STEP_COUNT && cursor.hasEntry();
    }

    /** Returns where the walk continues, or null if it has ended. */
    @Nullable
    String getPosition() {
        return cursor.hasEntry() ? cursor.getNode().getPosition() : null;
    }

    private void seekTo(String[] indexes) {
        for (int level = 0; level < indexes.length; level++) {
            boolean isLast = level == indexes.length - 1;
            cursor.index = indexes[level].matches("[0-9]{1,9}") ? Integer.parseInt(indexes[level]) : Integer.MAX_VALUE;
            if (cursor.index >= cursor.frame.tree().getEntryCount() || !(isLast || cursor.isAtTree())) {
                throw new InvalidRequestException("page_token belongs to another path");
            }
            if (!isLast) {
                enterTree();
                browser.getReader().reserveWorkingMemory(cursor.frame.totalBytes());
            }
        }
    }

    private ParsedTree enterTree() {
        if (cursor.frame.depth() > MAX_DEPTH) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "the tree exceeds the limit of " + MAX_DEPTH + " levels");
        }
        ParsedTree tree = trees.findTree(cursor.getId());
        if (tree == null) {
            List<ObjectId> ids = listMissingTrees();
            if (!hasTipTrees && (isWholeTree || ids.size() >= TREES_BEFORE_TIP_INDEX)) {
                browser.getBulkReader().loadTipTreesWithoutBlobs();
                hasTipTrees = true;
            }
            tree = trees.readTrees(ids, readAheadStepCount);
        }
        cursor.enterTree(tree);
        return tree;
    }

    /** Returns the tree at the cursor, and the missing ones that follow. */
    private List<ObjectId> listMissingTrees() {
        Set<ObjectId> ids = new LinkedHashSet<>(List.of(cursor.getId()));
        Cursor ahead = new Cursor(cursor.frame, cursor.index + 1);
        for (int i = 0;
                i < readAheadStepCount && ids.size() < TreeBatch.MAX_LEVEL_TREE_COUNT && ahead.hasEntry();
                i++) {
            ParsedTree tree = ahead.isAtTree() ? trees.findTree(ahead.getId()) : null;
            if (tree != null) {
                ahead.enterTree(tree);
            } else {
                if (ahead.isAtTree()) {
                    ids.add(ahead.getId());
                }
                ahead.index++;
            }
        }
        return List.copyOf(ids);
    }

    /** The next entry of a depth-first walk. */
    private static final class Cursor {
        private Frame frame;
        private int index;

        Cursor(Frame frame, int index) {
            this.frame = frame;
            this.index = index;
        }

        /** Leaves the directories that have ended. */
        boolean hasEntry() {
            while (index == frame.tree().getEntryCount()) {
                Frame parent = frame.parent();
                TreeNode directory = frame.directory();
                if (parent == null || directory == null) {
                    return false;
                }
                index = directory.index() + 1;
                frame = parent;
            }
            return true;
        }

        boolean isAtTree() {
            return frame.tree().isTree(index);
        }

        ObjectId getId() {
            return frame.tree().getId(index);
        }

        TreeNode getNode() {
            return new TreeNode(frame.directory(), frame.tree(), index, frame.depth());
        }

        /** {@code tree} is the content of the current entry. */
        void enterTree(ParsedTree tree) {
            frame = new Frame(frame, getNode(), tree, frame.depth() + 1, frame.totalBytes() + tree.getSizeBytes());
            index = 0;
        }
    }
}
