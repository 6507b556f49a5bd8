package dev.packtable.store.graph;

import dev.packtable.store.format.TreeChanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The store's traversal of trees. It goes level by level, so a level costs one batch of reads, and only two levels are in memory.
 * {@code T} names a tree, since those of a push or a compaction have no object numbers yet. The visitor avoids repeated visits.
 */
public final class TreeLevels {
    /** Reads trees, and chooses their subtrees to visit. */
    public interface BatchVisitor<T> {
        /** {@code trees} are on the level {@code depth}, which is 0 for the roots. The visitor may reorder them. */
        void visitBatch(List<T> trees, int depth, List<T> nextLevel);
    }

    /** Visits the entries that trees do not share with their previous versions. */
    public interface ChangeVisitor<T> {
        /** Loads what {@link #openChanges} needs for all {@code trees} of the level {@code depth}. It may reorder them. */
        void startLevel(List<T> trees, int depth);

        /** Returns null to skip {@code tree}. */
        @Nullable
        TreeChanges openChanges(T tree);

        /** Visits the current entry of {@code changes}, and returns the subtree to visit on the next level, if any. */
        @Nullable
        T visitChange(T tree, TreeChanges changes);
    }

    private TreeLevels() {}

    /** Visits the first {@code levelCount} levels, in batches of up to {@code batchSize} trees. */
    static <T> void visitLevels(List<T> roots, int levelCount, int batchSize, BatchVisitor<T> visitor) {
        List<T> level = new ArrayList<>(roots);
        for (int depth = 0; depth < levelCount && !level.isEmpty(); depth++) {
            List<T> nextLevel = new ArrayList<>();
            for (int start = 0, end; start < level.size(); start = end) {
                end = start + Math.min(level.size() - start, batchSize);
                visitor.visitBatch(level.subList(start, end), depth, nextLevel);
            }
            level = nextLevel;
        }
    }

    public static <T> void visitChanges(List<T> roots, ChangeVisitor<T> visitor) {
        visitLevels(roots, Integer.MAX_VALUE, Integer.MAX_VALUE, (trees, depth, nextLevel) -> {
            visitor.startLevel(trees, depth);
            for (T tree : trees) {
                for (TreeChanges changes = visitor.openChanges(tree); changes != null && changes.advance(); ) {
                    T subtree = visitor.visitChange(tree, changes);
                    if (subtree != null) {
                        nextLevel.add(subtree);
                    }
                }
            }
        });
    }
}
