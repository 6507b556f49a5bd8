package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.TreeEntry;
import java.util.List;
import java.util.TreeMap;
import org.eclipse.jgit.attributes.Attributes;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** The attributes that {@code git merge} reads from a work tree in which {@code root} is checked out. Not thread-safe. */
final class MergeAttributes {
    private record DirectoryStack(String directory, AttributeStack stack) {}

    private final StoreObjectReader reader;
    private final TreeEntry root;
    private @Nullable DirectoryStack cached;

    MergeAttributes(StoreObjectReader reader, TreeEntry root) {
        this.reader = reader;
        this.root = root;
    }

    /** The {@code union} driver, and one that is not configured, give the text driver's result where that is clean. */
    boolean allowsTextMerge(String path) {
        Attributes attributes = getAttributes(path);
        return !attributes.isUnset(Constants.ATTR_MERGE)
                && !Constants.ATTR_BUILTIN_BINARY_MERGER.equals(attributes.getValue(Constants.ATTR_MERGE));
    }

    /** Returns whether a diff or rename detection treats {@code blob} as binary. */
    boolean isBinary(String path, GitObject blob) {
        Attributes attributes = getAttributes(path);
        return attributes.isUnset(Constants.ATTR_DIFF)
                || (!attributes.isSet(Constants.ATTR_DIFF) && LineDiffer.isBinary(blob));
    }

    private Attributes getAttributes(String path) {
        String directory = TreePaths.getParent(path);
        if (cached == null || !cached.directory().equals(directory)) {
            AttributeStack stack = new AttributeStack(reader);
            new TreeMap<>(new TreeReader(reader).findEntries(root, List.of(directory))).forEach(stack::enterDirectory);
            cached = new DirectoryStack(directory, stack);
        }
        return cached.stack().getAttributes(path, /* isDirectory= */ false);
    }
}
