package dev.packtable.bench.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.bench.history.SourceText;
import dev.packtable.bench.workload.Snapshot.Directory;
import dev.packtable.bench.workload.Snapshot.Node;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The edits of one branch on top of a snapshot. A branch works in a few directories of its own. Not thread-safe. */
final class WorkTree {
    private static final int DIRECTORY_COUNT = 32;
    private static final int MAX_FILES_PER_COMMIT = 3;
    static final int MAX_OBJECTS_PER_CHANGE = MAX_FILES_PER_COMMIT + Snapshot.MAX_DIRECTORY_DEPTH + 1;

    /** Thousands of branches cannot each keep their edited files, so they keep the seeds of the last few edits. */
    private static final int MAX_EDIT_SEEDS = 4;

    interface ObjectListener {
        void onReplaced(int type, Version oldVersion, Version newVersion);
    }

    record Version(ObjectId id, byte[] content) {}

    private record EditedFile(ObjectId id, byte[] checkpoint, long[] editSeeds) {}

    private final List<Directory> directories;
    private final Map<Node, Version> trees = new HashMap<>();
    private final Map<Node, EditedFile> files = new HashMap<>();

    WorkTree(Snapshot snapshot, RandomGenerator random) {
        List<Directory> all = snapshot.directories();
        directories =
                random.ints(DIRECTORY_COUNT, 0, all.size()).mapToObj(all::get).toList();
    }

    /** Edits up to three files of one directory, and returns the new root tree. Every new object is unique. */
    ObjectId applyChange(RandomGenerator random, ObjectListener listener) {
        Directory directory = directories.get(random.nextInt(1 + random.nextInt(DIRECTORY_COUNT)));
        int fileCount = Math.min(directory.files().size(), 1 + random.nextInt(MAX_FILES_PER_COMMIT));
        int firstIndex = random.nextInt(directory.files().size());
        Map<Node, ObjectId> changedChildren = new HashMap<>();
        for (int i = 0; i < fileCount; i++) {
            Node file =
                    directory.files().get((firstIndex + i) % directory.files().size());
            changedChildren.put(file, editFile(file, random.nextLong(), listener));
        }
        return updateTrees(directory.tree(), changedChildren, listener);
    }

    private ObjectId updateTrees(Node tree, Map<Node, ObjectId> changedChildren, ObjectListener listener) {
        Version oldVersion = trees.getOrDefault(tree, new Version(tree.id, tree.content));
        byte[] content = oldVersion.content().clone();
        changedChildren.forEach((child, id) -> id.copyRawTo(content, child.idOffset));
        Version newVersion = new Version(PackEntry.hashObject(OBJ_TREE, content), content);
        trees.put(tree, newVersion);
        listener.onReplaced(OBJ_TREE, oldVersion, newVersion);
        return tree.parent == null
                ? newVersion.id()
                : updateTrees(tree.parent, Map.of(tree, newVersion.id()), listener);
    }

    private ObjectId editFile(Node file, long editSeed, ObjectListener listener) {
        EditedFile state = files.getOrDefault(file, new EditedFile(file.id, file.content, new long[0]));
        byte[] oldContent = state.checkpoint();
        for (long seed : state.editSeeds()) {
            oldContent = applyEdit(oldContent, seed);
        }
        byte[] content = applyEdit(oldContent, editSeed);
        ObjectId id = PackEntry.hashObject(OBJ_BLOB, content);
        long[] seeds = Arrays.copyOf(state.editSeeds(), state.editSeeds().length + 1);
        seeds[seeds.length - 1] = editSeed;
        files.put(
                file,
                seeds.length > MAX_EDIT_SEEDS
                        ? new EditedFile(id, content, new long[0])
                        : new EditedFile(id, state.checkpoint(), seeds));
        listener.onReplaced(OBJ_BLOB, new Version(state.id(), oldContent), new Version(id, content));
        return id;
    }

    private static byte[] applyEdit(byte[] content, long seed) {
        return new SourceText(new SplittableRandom(seed)).editContent(content);
    }
}
