package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.TreeChanges;
import dev.packtable.store.fsck.Defect;
import dev.packtable.store.graph.TreeLevels;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the objects that a tree has and its parents' trees do not have at the same path. Not thread-safe. */
final class TreeDiffer {
    /** Once the parents' trees hold this much heap, further parents are ignored. That only makes the result larger. */
    private static final int MAX_PARENT_TREE_BYTES = 8 << 20;

    private static final int EXPECTED_LEVEL_SIZE = 2;

    private static final int BYTES_PER_INTRODUCED_OBJECT = 24;
    private static final int BYTES_PER_SUBTREE = 192;

    private final AtomicLong remainingTreeBytes;
    private final ObjectReferences references;
    private final ContentReader reader;
    private final PreviousTrees previousTrees;
    private final PushDefects defects;
    private final ReservedEntryChecker reservedEntries;
    private final LongConsumer memoryReserver;
    private long reservedBytes;

    /** {@code remainingTreeBytes} is what all differs of a push may still read. {@code memoryReserver} adds bytes to its reservation. */
    TreeDiffer(
            ObjectReferences references,
            ContentReader reader,
            PreviousTrees previousTrees,
            AtomicLong remainingTreeBytes,
            PushDefects defects,
            LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        this.defects = defects;
        this.remainingTreeBytes = remainingTreeBytes;
        this.references = references;
        this.reader = reader;
        this.previousTrees = previousTrees;
        reservedEntries = new ReservedEntryChecker(references, this::readFile);
    }

    /** Returns handles, that of {@code tree} included. {@code parentTreeKeys} are content keys. */
    int[] findIntroduced(int tree, IntList parentTreeKeys) {
        CommitVisitor visitor = new CommitVisitor();
        visitor.introduced.add(tree);
        TreeLevels.visitChanges(List.of(new Subtree(tree, parentTreeKeys, List.of())), visitor);
        return visitor.introduced.toIntArray();
    }

    private void reserveMemory(long introducedCount, long subtreeCount) {
        long bytes = introducedCount * BYTES_PER_INTRODUCED_OBJECT + subtreeCount * BYTES_PER_SUBTREE;
        if (bytes > reservedBytes) {
            memoryReserver.accept(bytes - reservedBytes);
            reservedBytes = bytes;
        }
    }

    /** Loads the parents of {@code level}, and replaces their handles by content keys. */
    private void loadParentTrees(List<Subtree> level) {
        IntList handles = new IntArrayList();
        level.forEach(subtree -> handles.addAll(subtree.parents()));
        handles.removeIf(handle -> handle >= 0);
        if (!handles.isEmpty()) {
            references.loadTrees(handles);
        }
        level.forEach(subtree -> subtree.parents().replaceAll(references::findContentKey));
    }

    private ByteBuffer readFile(int key) {
        ByteBuffer content = reader.read(key);
        countReadBytes(content.remaining());
        return content;
    }

    private List<byte[]> readParentTrees(IntList keys) {
        List<byte[]> parents = new ArrayList<>(keys.size());
        int totalBytes = 0;
        for (int i = 0; i < keys.size() && totalBytes < MAX_PARENT_TREE_BYTES; i++) {
            if (keys.getInt(i) != DeltaSource.NO_BASE) {
                byte[] tree = readTree(keys.getInt(i));
                totalBytes += tree.length;
                parents.add(tree);
            }
        }
        return parents;
    }

    private byte[] readTree(int key) {
        byte[] tree = reader.readBytes(key);
        countReadBytes(tree.length);
        return tree;
    }

    private void countReadBytes(int byteCount) {
        if (remainingTreeBytes.addAndGet(-byteCount) < 0) {
            throw new PushTooLargeException("the pushed commits exceed the limit on compared tree bytes");
        }
    }

    private Subtree createSubtree(int handle, TreeChanges changes) {
        Subtree subtree = new Subtree(handle, new IntArrayList(1), new ArrayList<>());
        for (ObjectId id : changes.listPreviousIds()) {
            byte[] reconstructed = previousTrees.findTree(id, handle);
            if (reconstructed != null && !id.equals(changes.getEntry().getId())) {
                subtree.reconstructedParents().add(reconstructed);
            } else {
                subtree.parents().add(references.getHandle(id, OBJ_TREE));
            }
        }
        return subtree;
    }

    /** {@code parents} are handles until the level of the tree starts, and then content keys. */
    private record Subtree(int handle, IntList parents, List<byte[]> reconstructedParents) {}

    /** Visits a tree at each level that it occurs on, since its deepest path decides whether git can read it. */
    private final class CommitVisitor implements TreeLevels.ChangeVisitor<Subtree> {
        final IntSet introduced = new IntOpenHashSet();
        private IntSet nextLevelHandles = IntSet.of();
        private int levelSize;

        @Override
        public void startLevel(List<Subtree> trees, int depth) {
            if (depth > Limits.MAX_TREE_DEPTH) {
                throw new InvalidRequestException("trees are nested deeper than the limit of " + Limits.MAX_TREE_DEPTH);
            }
            if (depth > 0) {
                loadParentTrees(trees);
            }
            nextLevelHandles = new IntOpenHashSet(EXPECTED_LEVEL_SIZE);
            levelSize = trees.size();
        }

        @Override
        public @Nullable TreeChanges openChanges(Subtree tree) {
            int key = references.findContentKey(tree.handle());
            if (key == DeltaSource.NO_BASE || tree.parents().contains(key)) {
                return null;
            }
            List<byte[]> parents = readParentTrees(tree.parents());
            parents.addAll(tree.reconstructedParents());
            return new TreeChanges(readTree(key), parents, references.getObjectFormat());
        }

        @Override
        public @Nullable Subtree visitChange(Subtree tree, TreeChanges changes) {
            TreeCursor cursor = changes.getEntry();
            for (Defect defect : reservedEntries.findDefects(cursor)) {
                defects.forObject(OBJ_TREE, references.getId(tree.handle())).accept(defect);
            }
            if (cursor.isGitlink()) {
                return null;
            }
            int child = references.getHandle(cursor.getId(), cursor.isTree() ? OBJ_TREE : OBJ_BLOB);
            introduced.add(child);
            boolean isNewSubtree = cursor.isTree() && nextLevelHandles.add(child);
            reserveMemory(introduced.size(), levelSize + nextLevelHandles.size());
            return isNewSubtree ? createSubtree(child, changes) : null;
        }
    }
}
