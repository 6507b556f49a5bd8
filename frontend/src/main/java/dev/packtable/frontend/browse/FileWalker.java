package dev.packtable.frontend.browse;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.BulkReader;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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

    private static final int MAX_BATCH_TREE_COUNT = 2_048;
    private static final int MAX_BATCH_BYTES = 2 << 20;
    private static final int TREES_BEFORE_TIP_INDEX = 32;
    private static final int HEAP_BYTES_PER_TREE_BYTE = 6;

    /** An open directory. {@code totalBytes} includes the enclosing frames. */
    private record Frame(
            @Nullable Frame parent, @Nullable TreeNode directory, ParsedTree tree, int depth, long totalBytes) {}

    private record ParsedTree(List<Map.Entry<String, TreeEntry>> entries, int sizeBytes) {}

    private record TreeKey(ObjectId id) implements BulkReader.CacheKey<ParsedTree> {
        @Override
        public int getSizeBytes(ParsedTree value) {
            return value.sizeBytes();
        }
    }

    private final StoreObjectReader reader;
    private final BulkReader bulkReader;
    private final boolean isWholeTree;
    private final Cursor cursor;

    /** The last batch, which the cache may have evicted. */
    private final Map<ObjectId, ParsedTree> batchTrees = new HashMap<>();

    private int readAheadStepCount;
    private int stepCount;

    /** {@code entry} is at {@code path}. {@code position} is empty, or an earlier result of {@link #getPosition}. */
    FileWalker(RepositoryBrowser browser, String path, TreeEntry entry, String position) {
        reader = browser.getReader();
        bulkReader = browser.getBulkReader();
        isWholeTree = path.isEmpty();
        ParsedTree root = new ParsedTree(entry.isAbsent() ? List.of() : List.of(Map.entry(path, entry)), 0);
        cursor = new Cursor(new Frame(null, null, root, 0, 0), 0);
        if (!position.isEmpty()) {
            seekTo(position.split("\\.", -1));
        }
    }

    /** Returns the next {@code limit} files, or fewer if the walk ends or pauses. */
    List<TreeNode> readFiles(int limit) {
        RequestCancellation.checkCancelled();
        readAheadStepCount = 2 * limit;
        List<TreeNode> files = new ArrayList<>();
        while (files.size() < limit && cursor.hasEntry() && stepCount++ < MAX_STEP_COUNT) {
            TreeNode node = cursor.advance(this::readTree);
            if (!node.entry().isTree()) {
                files.add(node);
            }
        }
        return files;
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
            if (cursor.index >= cursor.frame.tree().entries().size()
                    || !(isLast || cursor.getNode().entry().isTree())) {
                throw new InvalidRequestException("page_token belongs to another path");
            }
            if (!isLast) {
                cursor.advance(this::readTree);
            }
        }
    }

    private @Nullable ParsedTree findTree(ObjectId id) {
        ParsedTree tree = batchTrees.get(id);
        return tree != null ? tree : bulkReader.findCached(new TreeKey(id));
    }

    private ParsedTree readTree(ObjectId id) {
        if (cursor.frame.depth() > MAX_DEPTH) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "the tree exceeds the limit of " + MAX_DEPTH + " levels");
        }
        ParsedTree tree = findTree(id);
        if (tree != null) {
            return tree;
        }
        Set<ObjectId> ids = listMissingTrees(id);
        if (isWholeTree || ids.size() >= TREES_BEFORE_TIP_INDEX) {
            bulkReader.loadTipTrees();
        }
        reader.prefetchObjects(ids.stream());
        batchTrees.clear();
        tree = parseTree(id, 0);
        long batchBytes = tree.sizeBytes();
        for (ObjectId next : ids) {
            if (!batchTrees.containsKey(next) && batchBytes < MAX_BATCH_BYTES) {
                batchBytes += parseTree(next, batchBytes).sizeBytes();
            }
        }
        return tree;
    }

    private Set<ObjectId> listMissingTrees(ObjectId first) {
        Set<ObjectId> ids = new LinkedHashSet<>(List.of(first));
        Cursor ahead = new Cursor(cursor.frame, cursor.index);
        for (int i = 0; i < readAheadStepCount && ids.size() < MAX_BATCH_TREE_COUNT && ahead.hasEntry(); i++) {
            ahead.advance(id -> {
                ParsedTree tree = findTree(id);
                if (tree == null) {
                    ids.add(id);
                }
                return tree;
            });
        }
        return ids;
    }

    private ParsedTree parseTree(ObjectId id, long batchBytes) {
        long sizeBytes = HEAP_BYTES_PER_TREE_BYTE * reader.getObject(id).getSize();
        reader.reserveWorkingMemory(cursor.frame.totalBytes() + batchBytes + sizeBytes);
        ParsedTree tree = new ParsedTree(
                new TreeReader(reader).streamEntries(TreeEntry.ofTree(id)).toList(), Math.toIntExact(sizeBytes));
        batchTrees.put(id, tree);
        bulkReader.addToCache(new TreeKey(id), tree);
        return tree;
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
            while (index == frame.tree().entries().size()) {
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

        TreeNode getNode() {
            Map.Entry<String, TreeEntry> entry = frame.tree().entries().get(index);
            return new TreeNode(frame.directory(), index, entry.getKey(), entry.getValue());
        }

        /** Returns the entry. If it is a directory, the cursor enters it, unless {@code treeReader} returns null. */
        TreeNode advance(Function<ObjectId, @Nullable ParsedTree> treeReader) {
            TreeNode node = getNode();
            ParsedTree tree =
                    node.entry().isTree() ? treeReader.apply(node.entry().id()) : null;
            if (tree == null) {
                index++;
            } else {
                frame = new Frame(frame, node, tree, frame.depth() + 1, frame.totalBytes() + tree.sizeBytes());
                index = 0;
            }
            return node;
        }
    }
}
