package dev.packtable.frontend.browse;

import dev.packtable.store.TreeEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** An entry of a {@link FileWalker}, with its index in {@code parent}. The first node's name is the path of the walk. */
record TreeNode(@Nullable TreeNode parent, int index, String name, TreeEntry entry) {
    String getPath() {
        Deque<String> names = new ArrayDeque<>();
        for (TreeNode node = this; node != null && !node.name.isEmpty(); node = node.parent) {
            names.addFirst(node.name);
        }
        return String.join("/", names);
    }

    /** Unlike a path, the indexes are short, and also identify an entry of an unsorted tree. */
    String getPosition() {
        Deque<String> indexes = new ArrayDeque<>();
        for (TreeNode node = this; node != null; node = node.parent) {
            indexes.addFirst(Integer.toString(node.index));
        }
        return String.join(".", indexes);
    }
}
