package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Creates the trees that result from setting and deleting files. Serves one call. Not thread-safe. */
final class TreeEditor {
    private final StoreObjectReader reader;
    private final TreeReader trees;
    private final Consumer<String> collisionHandler;

    /** The edits of each directory by name. A directory sorts before those below it. */
    private final NavigableMap<String, Map<String, TreeEntry>> editsByDirectory = new TreeMap<>();

    /** {@code collisionHandler} gets each path that would be both a file and a directory. The directory is kept. */
    TreeEditor(StoreObjectReader reader, Consumer<String> collisionHandler) {
        this.reader = reader;
        this.collisionHandler = collisionHandler;
        trees = new TreeReader(reader);
    }

    /** {@code files} has the new entry of each path, or {@link TreeEntry#ABSENT}. An emptied directory is removed. */
    TreeEntry applyEdits(TreeEntry root, Map<String, TreeEntry> files) {
        editsByDirectory.put("", new HashMap<>());
        files.forEach((path, entry) -> addEdit(path, "", entry));
        Map<String, TreeEntry> directories = trees.findEntries(root, editsByDirectory.keySet());
        while (true) {
            var next = editsByDirectory.pollLastEntry();
            byte[] tree = formatTree(
                    next.getKey(), directories.getOrDefault(next.getKey(), TreeEntry.ABSENT), next.getValue());
            if (next.getKey().isEmpty()) {
                return TreeEntry.ofTree(reader.createObject(OBJ_TREE, tree));
            }
            addEdit(
                    next.getKey(),
                    "/",
                    tree.length == 0 ? TreeEntry.ABSENT : TreeEntry.ofTree(reader.createObject(OBJ_TREE, tree)));
        }
    }

    /** The name of a directory has a slash as its suffix, which gives Git's order. */
    private void addEdit(String path, String nameSuffix, TreeEntry entry) {
        editsByDirectory
                .computeIfAbsent(TreePaths.getParent(path), _ -> new HashMap<>())
                .put(TreePaths.getName(path) + nameSuffix, entry);
    }

    private byte[] formatTree(String path, TreeEntry oldTree, Map<String, TreeEntry> edits) {
        SortedMap<String, TreeEntry> entries = new TreeMap<>(edits);
        trees.streamEntries(oldTree).forEach(child -> {
            entries.putIfAbsent(child.getKey() + (child.getValue().isTree() ? "/" : ""), child.getValue());
            reader.reserveWorkingMemory((long) TreeReader.PATH_OVERHEAD_BYTES * entries.size());
        });
        entries.values().removeIf(TreeEntry::isAbsent);
        ByteArrayOutputStream tree = new ByteArrayOutputStream();
        entries.forEach((name, entry) -> {
            if (entries.containsKey(name + "/")) {
                collisionHandler.accept(TreePaths.joinPath(path, name));
            } else {
                tree.writeBytes((Integer.toOctalString(entry.mode()) + ' ' + name.replace("/", "") + '\0')
                        .getBytes(ISO_8859_1));
                tree.writeBytes(entry.id().toByteArray());
            }
        });
        return tree.toByteArray();
    }
}
