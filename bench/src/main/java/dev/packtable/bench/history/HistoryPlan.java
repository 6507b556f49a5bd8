package dev.packtable.bench.history;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.history.PlannedObject.Blob;
import dev.packtable.bench.history.PlannedObject.Commit;
import dev.packtable.bench.history.PlannedObject.DirectoryHistory;
import dev.packtable.bench.history.PlannedObject.FileHistory;
import dev.packtable.bench.history.PlannedObject.Tag;
import dev.packtable.bench.history.PlannedObject.Tree;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The object graph of a history, without content: a mainline that merges topic branches, each of which works in one
 * directory of a skewed distribution. Releases are tagged, and the last ones have stable branches.
 */
final class HistoryPlan {
    private static final int OBJECTS_PER_INITIAL_FILE = 200;
    private static final int INITIAL_FILES_PER_DIRECTORY = 8;
    private static final int MAX_DIRECTORY_DEPTH = 9;
    private static final int STABLE_BRANCH_COUNT = 4;

    /** Never renamed or deleted, so that no merge leaves a directory empty. */
    private static final String PERMANENT_FILE = "Makefile";

    final List<Commit> commits = new ArrayList<>();
    final List<Tag> tags = new ArrayList<>();
    final List<FileHistory> files = new ArrayList<>();
    final List<DirectoryHistory> directories = new ArrayList<>();
    final Map<String, Commit> branches = new TreeMap<>();
    int objectCount;

    private final RandomGenerator random;
    private final List<Commit> mainline = new ArrayList<>();
    private final Long2ObjectOpenHashMap<Tree> treesByFingerprint = new Long2ObjectOpenHashMap<>();

    HistoryPlan(int targetObjectCount, RandomGenerator random) {
        this.random = random;
        mainline.add(addCommit(createInitialTree(8 + targetObjectCount / OBJECTS_PER_INITIAL_FILE), List.of()));
        int releaseCount = 2 + (int) Math.sqrt(targetObjectCount) / 8;
        for (int release = 1; release <= releaseCount; release++) {
            while (objectCount < (long) targetObjectCount * release / (releaseCount + 1)) {
                extendMainline();
            }
            addRelease(release / 10 + "." + release % 10, release > releaseCount - STABLE_BRANCH_COUNT);
        }
        do {
            extendMainline();
        } while (objectCount < targetObjectCount);
        branches.put("main", mainline.getLast());
    }

    private Tree createInitialTree(int fileCount) {
        Tree root = createDirectory(List.of());
        int directoryCount = 2 + fileCount / INITIAL_FILES_PER_DIRECTORY;
        for (int i = 0; i < directoryCount; i++) {
            List<String> parent = i < Math.min(12, directoryCount / 3) ? List.of() : pickDirectory();
            List<String> path = new ArrayList<>(parent.subList(0, Math.min(parent.size(), MAX_DIRECTORY_DEPTH - 1)));
            path.add(SourceText.joinWords(random, 1, "") + i + "/");
            root = root.withEntry(path.subList(0, path.size() - 1), path.getLast(), createDirectory(path));
        }
        // The busiest directories must not be the shallowest ones.
        Collections.shuffle(directories, random);
        for (int i = 0; i < fileCount; i++) {
            root = addFile(
                    root, directories.get(random.nextInt(directories.size())).path());
        }
        return root;
    }

    private Tree createDirectory(List<String> path) {
        directories.add(new DirectoryHistory(path, new ArrayList<>()));
        return new Tree(directories.getLast(), new String[] {PERMANENT_FILE}, new PlannedObject[] {createFile(false)});
    }

    private Blob createFile(boolean binary) {
        files.add(new FileHistory(random.nextLong(), binary, new ArrayList<>()));
        return new Blob(files.getLast());
    }

    private Tree addFile(Tree root, List<String> path) {
        Blob blob = createFile(random.nextInt(100) == 0);
        return root.withEntry(path, createFileName(blob.file), blob);
    }

    private String createFileName(FileHistory file) {
        return SourceText.joinWords(random, 2, "_") + (file.binary() ? ".bin" : random.nextInt(3) == 0 ? ".h" : ".c");
    }

    private List<String> pickDirectory() {
        return directories.get(pickSkewedIndex(directories.size())).path();
    }

    private int pickSkewedIndex(int bound) {
        double uniform = random.nextDouble();
        return (int) (uniform * uniform * bound);
    }

    private void extendMainline() {
        Commit tip = mainline.getLast();
        if (random.nextInt(3) == 0) {
            mainline.add(addSeries(tip, 1));
            return;
        }
        Commit base = mainline.get(mainline.size() - 1 - random.nextInt(Math.min(mainline.size(), 40)));
        Commit topic = addSeries(base, 1 + (int) (random.nextExponential() * 8));
        mainline.add(addCommit(tip.tree.mergeChanges(base.tree, topic.tree), List.of(tip, topic)));
    }

    private void addRelease(String version, boolean hasStableBranch) {
        Tag tag = new Tag("v" + version, mainline.getLast());
        tag.serial = ++objectCount;
        tags.add(tag);
        if (hasStableBranch) {
            branches.put("stable/" + version, addSeries(tag.target, 1 + Math.min(40, objectCount / 2000)));
        }
    }

    private Commit addSeries(Commit base, int commitCount) {
        List<String> topicPath = pickDirectory();
        Commit tip = base;
        for (int i = 0; i < commitCount; i++) {
            Tree root = tip.tree;
            for (int changeCount = 1 + (int) (random.nextExponential() * 1.9); changeCount > 0; changeCount--) {
                root = changeFile(root, random.nextInt(10) == 0 ? pickDirectory() : topicPath);
            }
            tip = addCommit(root, List.of(tip));
        }
        return tip;
    }

    /** Of 1,000 changes, 18 add a file, 3 delete one, 6 rename one, and the rest edit one. */
    private Tree changeFile(Tree root, List<String> path) {
        Tree directory = root.getSubtree(path);
        String picked = directory.names[random.nextInt(directory.names.length)];
        String name = picked.endsWith("/") ? PERMANENT_FILE : picked;
        Blob blob = (Blob) requireNonNull(directory.findChild(name));
        int choice = random.nextInt(1000);
        if (choice < 18) {
            return addFile(root, path);
        }
        if (choice < 27 && !name.equals(PERMANENT_FILE)) {
            Tree removed = root.withEntry(path, name, null);
            return choice < 21 ? removed : removed.withEntry(pickDirectory(), createFileName(blob.file), blob);
        }
        return root.withEntry(path, name, new Blob(blob.file));
    }

    private Commit addCommit(Tree root, List<Commit> parents) {
        Commit commit = new Commit(internTree(root), parents);
        commit.serial = ++objectCount;
        commits.add(commit);
        return commit;
    }

    /** Registers the new objects under {@code tree}, and returns the one instance that has its entries. */
    private Tree internTree(Tree tree) {
        if (tree.serial != 0) {
            return tree;
        }
        long fingerprint = 0;
        for (int i = 0; i < tree.children.length; i++) {
            if (tree.children[i] instanceof Tree subtree) {
                tree.children[i] = internTree(subtree);
            } else if (tree.children[i] instanceof Blob blob && blob.serial == 0) {
                blob.serial = ++objectCount;
                blob.file.versions().add(blob);
            }
            fingerprint = HashCommon.murmurHash3(
                    fingerprint + ((long) tree.names[i].hashCode() << 32) + tree.children[i].serial);
        }
        Tree existing = treesByFingerprint.putIfAbsent(fingerprint, tree);
        if (existing != null) {
            return existing;
        }
        tree.serial = ++objectCount;
        tree.directory.versions().add(tree);
        return tree;
    }
}
