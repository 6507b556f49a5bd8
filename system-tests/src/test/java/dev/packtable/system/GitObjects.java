package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/** Builds Git objects. Each {@code char} of a string is one byte. */
final class GitObjects {
    static final long START_TIME = 1_700_000_000;

    private GitObjects() {}

    static RawObject createBlob(String content) {
        return new RawObject(OBJ_BLOB, content.getBytes(ISO_8859_1), List.of());
    }

    /** Returns an incompressible blob that depends only on {@code size}. */
    static RawObject createRandomBlob(int size) {
        byte[] content = new byte[size];
        new SplittableRandom(size).nextBytes(content);
        return new RawObject(OBJ_BLOB, content, List.of());
    }

    /** Returns the root tree of {@code objectByPath}, whose values are blobs or trees. */
    static RawObject createTree(Map<String, RawObject> objectByPath) {
        // Git sorts a subtree as if its name ended with a slash.
        SortedMap<String, RawObject> entries = new TreeMap<>();
        Map<String, Map<String, RawObject>> subtrees = new HashMap<>();
        objectByPath.forEach((path, object) -> {
            int restIndex = path.indexOf('/') + 1;
            if (restIndex == 0) {
                entries.put(object.getType() == OBJ_TREE ? path + "/" : path, object);
            } else {
                subtrees.computeIfAbsent(path.substring(0, restIndex), _ -> new HashMap<>())
                        .put(path.substring(restIndex), object);
            }
        });
        subtrees.forEach((name, children) -> entries.put(name, createTree(children)));
        StringBuilder content = new StringBuilder();
        entries.forEach((name, object) -> content.append(
                formatTreeEntry(name.endsWith("/") ? "40000" : "100644", name.replace("/", ""), object)));
        return createRawTree(content.toString(), entries.values().toArray(RawObject[]::new));
    }

    static String formatTreeEntry(String mode, String name, RawObject object) {
        return mode + " " + name + "\0" + new String(object.getRawId(), ISO_8859_1);
    }

    static RawObject createRawTree(String content, RawObject... references) {
        return new RawObject(OBJ_TREE, content.getBytes(ISO_8859_1), List.of(references));
    }

    /** Returns a commit of a tree, or of a tree that has one blob, named {@code file}. */
    static RawObject createCommit(RawObject treeOrBlob, RawObject... parents) {
        RawObject tree = treeOrBlob.getType() == OBJ_TREE ? treeOrBlob : createTree(Map.of("file", treeOrBlob));
        return createCommit(tree, List.of(parents), START_TIME);
    }

    static RawObject createCommit(RawObject tree, List<RawObject> parents, long epochSeconds) {
        String identity = formatIdentity(epochSeconds);
        return createRawCommit(tree, parents, "author " + identity + "\ncommitter " + identity + "\n\nChange files\n");
    }

    /** Returns a commit in which {@code remainder} follows the tree and parent headers. */
    static RawObject createRawCommit(RawObject tree, List<RawObject> parents, String remainder) {
        String parentLines = parents.stream()
                .map(parent -> "parent " + parent.getId() + "\n")
                .collect(Collectors.joining());
        byte[] content = ("tree " + tree.getId() + "\n" + parentLines + remainder).getBytes(ISO_8859_1);
        return new RawObject(
                OBJ_COMMIT,
                content,
                Stream.concat(Stream.of(tree), parents.stream()).toList());
    }

    /** Returns a linear history, oldest first. Commit {@code i} is made {@code i} seconds after {@link #START_TIME}. */
    static List<RawObject> createChain(String label, int commitCount, RawObject... parents) {
        List<RawObject> commits = new ArrayList<>();
        for (int index = 0; index < commitCount; index++) {
            RawObject tree = createTree(Map.of("directory/file", createBlob(label + " " + index + "\n")));
            commits.add(
                    createCommit(tree, index == 0 ? List.of(parents) : List.of(commits.getLast()), START_TIME + index));
        }
        return commits;
    }

    static RawObject createTag(String name, RawObject target) {
        return createTag(name, target, "tagger " + formatIdentity(START_TIME) + "\n");
    }

    static RawObject createTag(String name, RawObject target, String taggerLine) {
        String content = "object %s\ntype %s\ntag %s\n%s\nRelease\n"
                .formatted(target.getId(), Constants.typeString(target.getType()), name, taggerLine);
        return new RawObject(OBJ_TAG, content.getBytes(ISO_8859_1), List.of(target));
    }

    static String formatIdentity(long epochSeconds) {
        return "Test <test@example.com> " + epochSeconds + " +0000";
    }
}
