package dev.packtable.frontend.browse;

import dev.packtable.store.TreeEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An entry of a {@link FileWalker}, with its index in {@code parent}. The first node's name is the path of the walk. */
record TreeNode(@Nullable TreeNode parent, int index, String name, TreeEntry entry) {
    String getPath() {
        return joinLevels("/", TreeNode::name);
    }

    /** Unlike a path, the indexes are short, and also identify an entry of an unsorted tree. */
    String getPosition() {
        return joinLevels(".", node -> Integer.toString(node.index));
    }

    private String joinLevels(String delimiter, Function<TreeNode, String> getText) {
        Deque<String> levels = new ArrayDeque<>();
        for (TreeNode node = this; node != null; node = node.parent) {
            String text = getText.apply(node);
            if (!text.isEmpty()) {
                levels.addFirst(text);
            }
        }
        return String.join(delimiter, levels);
    }
}
