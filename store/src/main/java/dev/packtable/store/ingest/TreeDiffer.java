package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Limits;
import dev.packtable.store.format.TreeCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Finds the objects that a tree has and its parents' trees do not have at the same path. Not thread-safe. */
final class TreeDiffer {
    private final ObjectReferences references;
    private final ContentReader reader;
    private final ObjectRules rules = new ObjectRules();

    TreeDiffer(ObjectReferences references, ContentReader reader) {
        this.references = references;
        this.reader = reader;
    }

    /** Returns handles, that of {@code tree} included. {@code parentTreeKeys} are content keys. */
    int[] findIntroduced(int tree, IntList parentTreeKeys) {
        IntSet introduced = new IntOpenHashSet();
        introduced.add(tree);
        // A recursion would keep the trees of all levels in memory at once.
        Deque<Comparison> pending = new ArrayDeque<>(List.of(new Comparison(tree, parentTreeKeys, 0)));
        while (!pending.isEmpty()) {
            diffTree(pending.pop(), introduced, pending);
        }
        return introduced.toIntArray();
    }

    private void diffTree(Comparison comparison, IntSet introduced, Deque<Comparison> pending) {
        int tree = comparison.tree();
        IntList parentTreeKeys = comparison.parentTreeKeys();
        if (comparison.depth() > Limits.MAX_TREE_DEPTH) {
            throw new InvalidRequestException("trees are nested deeper than the limit of " + Limits.MAX_TREE_DEPTH);
        }
        int key = references.findContentKey(tree);
        if (key == DeltaSource.NO_BASE || parentTreeKeys.contains(key)) {
            return;
        }
        List<TreeCursor> parents = new ArrayList<>(parentTreeKeys.size());
        parentTreeKeys.forEach((int parentKey) -> {
            if (parentKey != DeltaSource.NO_BASE) {
                parents.add(new TreeCursor(reader.readBytes(parentKey)));
            }
        });
        for (TreeCursor cursor = new TreeCursor(reader.readBytes(key)); cursor.hasEntry(); cursor.advance()) {
            if (skipIfInherited(cursor, parents)) {
                continue;
            }
            rules.checkFileName(references.getId(tree), cursor.getName());
            if (!cursor.isGitlink()) {
                int child = references.getHandle(cursor.getId(), cursor.isTree() ? OBJ_TREE : OBJ_BLOB);
                if (introduced.add(child) && cursor.isTree()) {
                    pending.push(new Comparison(child, findParentSubtrees(cursor, parents), comparison.depth() + 1));
                }
            }
        }
    }

    /** Returns whether a parent has the same entry as {@code cursor}, and moves that parent past it. */
    private static boolean skipIfInherited(TreeCursor cursor, List<TreeCursor> parents) {
        for (int i = 0; i < parents.size(); i++) {
            TreeCursor parent = parents.get(i);
            if (parent.hasSameEntry(cursor) || (parent.seekTo(cursor) && parent.hasSameEntry(cursor))) {
                parent.advance();
                return true;
            }
        }
        return false;
    }

    private IntList findParentSubtrees(TreeCursor cursor, List<TreeCursor> parents) {
        IntList keys = new IntArrayList(parents.size());
        for (TreeCursor parent : parents) {
            if (parent.seekTo(cursor) && parent.isTree()) {
                keys.add(references.findContentKey(references.getHandle(parent.getId(), OBJ_TREE)));
            }
        }
        return keys;
    }

    private record Comparison(int tree, IntList parentTreeKeys, int depth) {}
}
