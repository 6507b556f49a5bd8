package dev.packtable.chaos.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.testkit.pack.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A directory of a {@link GeneratedCommit}. Immutable, so commits share the directories that they do not change. */
final class GeneratedTree {
    static final GeneratedTree EMPTY = new GeneratedTree(new TreeMap<>(), new TreeMap<>());

    final RawObject object;
    final SortedMap<String, GeneratedTree> directories;
    final SortedMap<String, RawObject> files;

    /** Every name in {@code directories} must sort before those in {@code files}. */
    private GeneratedTree(SortedMap<String, GeneratedTree> directories, SortedMap<String, RawObject> files) {
        this.directories = Collections.unmodifiableSortedMap(directories);
        this.files = Collections.unmodifiableSortedMap(files);
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        directories.forEach(
                (name, directory) -> TreeEntry.append(entries, TreeEntry.TREE_MODE, name, directory.object.id));
        files.forEach((name, blob) -> TreeEntry.append(entries, TreeEntry.FILE_MODE, name, blob.id));
        object = new RawObject(OBJ_TREE, entries.toByteArray());
    }

    GeneratedTree withDirectory(String name, GeneratedTree directory) {
        SortedMap<String, GeneratedTree> newDirectories = new TreeMap<>(directories);
        newDirectories.put(name, directory);
        return new GeneratedTree(newDirectories, files);
    }

    /**
     * Returns this tree with new content at each of {@code paths}.
     *
     * @param generator maps a path's previous blob, or null, to its new content
     * @param newObjects receives each new blob and tree, children first
     */
    GeneratedTree withFiles(
            Collection<String> paths,
            Function<@Nullable RawObject, byte[]> generator,
            List<GeneratedCommit.NewObject> newObjects) {
        SortedMap<String, GeneratedTree> newDirectories = new TreeMap<>(directories);
        SortedMap<String, RawObject> newFiles = new TreeMap<>(files);
        Map<String, List<String>> pathsByDirectory = new TreeMap<>();
        for (String path : paths) {
            String[] parts = path.split("/", 2);
            if (parts.length == 2) {
                pathsByDirectory
                        .computeIfAbsent(parts[0], _ -> new ArrayList<>())
                        .add(parts[1]);
            } else {
                RawObject blob = new RawObject(OBJ_BLOB, generator.apply(files.get(path)));
                newObjects.add(new GeneratedCommit.NewObject(blob, newFiles.put(path, blob)));
            }
        }
        pathsByDirectory.forEach((name, subpaths) -> newDirectories.put(
                name, directories.getOrDefault(name, EMPTY).withFiles(subpaths, generator, newObjects)));
        GeneratedTree tree = new GeneratedTree(newDirectories, newFiles);
        newObjects.add(new GeneratedCommit.NewObject(tree.object, this == EMPTY ? null : object));
        return tree;
    }

    /** Returns the blobs at every depth, by path. */
    SortedMap<String, RawObject> listFiles() {
        SortedMap<String, RawObject> blobsByPath = new TreeMap<>(files);
        directories.forEach((name, directory) ->
                directory.listFiles().forEach((path, blob) -> blobsByPath.put(name + "/" + path, blob)));
        return blobsByPath;
    }
}
