package dev.packtable.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.bench.history.PlannedObject.Commit;
import dev.packtable.bench.history.PlannedObject.DirectoryHistory;
import dev.packtable.bench.history.PlannedObject.FileHistory;
import dev.packtable.bench.history.PlannedObject.Tag;
import dev.packtable.bench.history.PlannedObject.Tree;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each planned object its content, ID and pack entry. The newest version of a path is whole. */
final class HistoryEncoder {
    private static final long FIRST_EPOCH_SECOND = 1_100_000_000;
    private static final int SECONDS_PER_OBJECT = 30;

    /** Every 16th version skips 16 versions, and a chain has at most 35 skips: a depth of at most 15 + 35 = 50. */
    private static final int SKIP_DISTANCE = 16;

    private static final int VERSIONS_PER_WHOLE_OBJECT = SKIP_DISTANCE * 36;

    private HistoryEncoder() {}

    static void encodeObjects(HistoryPlan plan, RandomGenerator random) {
        plan.files.parallelStream().forEach(HistoryEncoder::encodeFile);
        TreeMap<Integer, List<DirectoryHistory>> directoriesByDepth = plan.directories.stream()
                .collect(
                        Collectors.groupingBy(directory -> directory.path().size(), TreeMap::new, Collectors.toList()));
        for (List<DirectoryHistory> level : directoriesByDepth.descendingMap().values()) {
            level.parallelStream()
                    .map(DirectoryHistory::versions)
                    .forEach(versions -> encodeVersions(OBJ_TREE, versions, i -> formatTree(versions.get(i))));
        }
        encodeCommits(plan.commits, random);
        plan.tags.forEach(tag -> tag.setEntry(PackEntry.encodeWhole(OBJ_TAG, formatTag(tag))));
    }

    private static void encodeFile(FileHistory file) {
        RandomGenerator random = new SplittableRandom(file.seed());
        SourceText text = new SourceText(random);
        int size = (int) Math.min(400_000, 200 + StrictMath.exp(random.nextGaussian(8.7, 1.1)));
        byte[][] contents = new byte[file.versions().size()][];
        for (int i = 0; i < contents.length; i++) {
            if (file.binary()) {
                contents[i] = new byte[size];
                random.nextBytes(contents[i]);
            } else {
                contents[i] = i == 0 ? text.createLines(size) : text.editContent(contents[i - 1]);
            }
        }
        encodeVersions(OBJ_BLOB, file.versions(), i -> contents[i]);
    }

    private static void encodeVersions(int type, List<? extends PlannedObject> versions, IntFunction<byte[]> contents) {
        IntStream.range(0, versions.size()).parallel().forEach(index -> {
            PlannedObject object = versions.get(index);
            int age = versions.size() - 1 - index;
            if (age % VERSIONS_PER_WHOLE_OBJECT == 0) {
                object.setEntry(PackEntry.encodeWhole(type, contents.apply(index)));
            } else {
                int baseIndex = index + (age % SKIP_DISTANCE == 0 ? SKIP_DISTANCE : 1);
                object.setEntry(PackEntry.encodeAgainst(type, contents.apply(index), contents.apply(baseIndex)));
                object.deltaBase = object.getEntry().isDelta() ? versions.get(baseIndex) : null;
            }
        });
    }

    /** A commit contains its parents' IDs, so hashing is sequential and only deflating is parallel. */
    private static void encodeCommits(List<Commit> commits, RandomGenerator random) {
        Map<Commit, ObjectId> ids = new HashMap<>();
        List<byte[]> contents = new ArrayList<>();
        for (Commit commit : commits) {
            List<ObjectId> parents = commit.parents.stream()
                    .map(parent -> requireNonNull(ids.get(parent)))
                    .toList();
            contents.add(SourceText.formatCommit(random, commit.tree.getId(), parents, getEpochSecond(commit)));
            ids.put(commit, PackEntry.hashObject(OBJ_COMMIT, contents.getLast()));
        }
        IntStream.range(0, commits.size())
                .parallel()
                .forEach(i -> commits.get(i).setEntry(PackEntry.encodeWhole(OBJ_COMMIT, contents.get(i))));
    }

    private static byte[] formatTree(Tree tree) {
        ByteArrayOutputStream content = new ByteArrayOutputStream(tree.names.length * 64);
        for (int i = 0; i < tree.names.length; i++) {
            String name = tree.names[i];
            if (tree.children[i] instanceof Tree subtree) {
                TreeEntry.append(content, TreeEntry.TREE_MODE, name.substring(0, name.length() - 1), subtree.getId());
            } else {
                TreeEntry.append(content, TreeEntry.FILE_MODE, name, tree.children[i].getId());
            }
        }
        return content.toByteArray();
    }

    private static byte[] formatTag(Tag tag) {
        return ("object " + tag.target.getId().name() + "\ntype commit\ntag " + tag.name + "\ntagger "
                        + SourceText.formatIdentity(0) + " " + getEpochSecond(tag) + " +0000\n\nRelease " + tag.name
                        + "\n")
                .getBytes(US_ASCII);
    }

    private static long getEpochSecond(PlannedObject object) {
        return FIRST_EPOCH_SECOND + (long) object.serial * SECONDS_PER_OBJECT;
    }
}
