package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.TreeEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link FileWalker}: the one at {@code index} of {@code tree}, which is the content of {@code parent}. The first node
 * has {@code depth} 0, and its name is the path of the walk.
 */
record TreeNode(@Nullable TreeNode parent, ParsedTree tree, int index, int depth) {
    TreeEntry getEntry() {
        return tree.getEntry(index);
    }

    int getNameLength() {
        return tree.getNameEnd(index) - tree.getNameStart(index);
    }

    void copyNameTo(byte[] bytes, int offset) {
        System.arraycopy(tree.getContent(), tree.getNameStart(index), bytes, offset, getNameLength());
    }

    String getPath() {
        Deque<String> names = new ArrayDeque<>();
        for (TreeNode node = this; node != null && node.getNameLength() > 0; node = node.parent) {
            names.addFirst(new String(
                    node.tree.getContent(), node.tree.getNameStart(node.index), node.getNameLength(), ISO_8859_1));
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
