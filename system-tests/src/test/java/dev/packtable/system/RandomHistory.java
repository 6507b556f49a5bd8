package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A small history that grows at random. It has what makes object selection hard: merges, several roots, skewed dates,
 * reverted and copied content, moved directories, and tags of every type of object.
 */
final class RandomHistory {
    private static final List<String> DIRECTORIES = List.of("", "a/", "a/b/", "a/b/c/", "d/", "d/e/");
    private static final int SECONDS_PER_COMMIT = 100;
    private static final int MAX_BRANCH_COUNT = 6;

    private record Revision(RawObject commit, SortedMap<String, RawObject> files) {}

    private final Random random;
    private final List<Revision> revisions = new ArrayList<>();
    private final List<RawObject> blobs = new ArrayList<>(List.of(createBlob("")));
    private final SortedMap<String, Revision> branches = new TreeMap<>();
    private final SortedMap<String, RawObject> tags = new TreeMap<>();

    RandomHistory(Random random) {
        this.random = random;
        addCommit("main", List.of());
    }

    void grow(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            String branch = random.nextInt(3) == 0 ? "main" : pickBranch();
            int choice = random.nextInt(100);
            if (choice < 10 && branches.size() < MAX_BRANCH_COUNT) {
                addCommit("branch-" + branches.size(), choice < 2 ? List.of() : List.of(pickFrom(revisions)));
            } else if (choice < 30) {
                Stream<Revision> merged =
                        Stream.generate(() -> branches.get(pickBranch())).limit(1 + random.nextInt(3));
                addCommit(
                        branch,
                        Stream.concat(Stream.of(branches.get(branch)), merged)
                                .distinct()
                                .toList());
            } else if (choice < 40) {
                addTag();
            } else if (choice < 43) {
                // A force push, which leaves objects in the pool that the repository no longer reaches.
                addCommit(branch, List.of(pickFrom(revisions)));
            } else {
                addCommit(branch, List.of(branches.get(branch)));
            }
        }
    }

    Map<String, RawObject> getRefs() {
        Map<String, RawObject> refs = new TreeMap<>();
        branches.forEach((name, revision) -> refs.put(R_HEADS + name, revision.commit()));
        tags.forEach((name, target) -> refs.put(R_TAGS + name, target));
        return refs;
    }

    String pickBranch() {
        return pickFrom(branches.keySet());
    }

    long pickTime() {
        return GitObjects.START_TIME + (long) random.nextInt(revisions.size()) * SECONDS_PER_COMMIT;
    }

    private void addCommit(String branch, List<Revision> parents) {
        SortedMap<String, RawObject> files = new TreeMap<>();
        parents.forEach(parent -> parent.files()
                .forEach((path, blob) ->
                        files.merge(path, blob, (ours, theirs) -> random.nextBoolean() ? ours : theirs)));
        for (int editCount = parents.isEmpty() ? 8 : random.nextInt(4); editCount > 0; editCount--) {
            editFiles(files);
        }
        int skewSeconds = random.nextInt(10) == 0 ? random.nextInt(-4 * SECONDS_PER_COMMIT, 4 * SECONDS_PER_COMMIT) : 0;
        long time = GitObjects.START_TIME + (long) revisions.size() * SECONDS_PER_COMMIT + skewSeconds;
        revisions.add(new Revision(
                createCommit(
                        createTree(files),
                        parents.stream().map(Revision::commit).toList(),
                        time),
                files));
        branches.put(branch, revisions.getLast());
    }

    private void editFiles(SortedMap<String, RawObject> files) {
        String newPath = pickFrom(DIRECTORIES) + "file-" + random.nextInt(4);
        String existingPath = files.isEmpty() ? newPath : pickFrom(files.keySet());
        switch (random.nextInt(12)) {
            case 0 -> files.remove(existingPath);
            case 1, 2 -> files.put(newPath, pickFrom(blobs));
            case 3 -> moveDirectory(files, pickFrom(DIRECTORIES.subList(1, DIRECTORIES.size())), pickFrom(DIRECTORIES));
            case 4 -> {
                files.clear();
                files.putAll(
                        revisions.isEmpty() ? Map.of() : pickFrom(revisions).files());
            }
            case 5, 6, 7 -> appendLines(files, newPath);
            default -> appendLines(files, existingPath);
        }
        // Git treats the empty tree as present in every repository, which would blur what was transferred.
        if (files.isEmpty()) {
            appendLines(files, newPath);
        }
    }

    private static void moveDirectory(SortedMap<String, RawObject> files, String from, String to) {
        SortedMap<String, RawObject> directory = files.subMap(from, from + Character.MAX_VALUE);
        SortedMap<String, RawObject> moved = new TreeMap<>(directory);
        directory.clear();
        moved.forEach((path, blob) -> files.put(to + path.substring(from.length()), blob));
    }

    private void appendLines(Map<String, RawObject> files, String path) {
        String content = files.containsKey(path) ? new String(files.get(path).getContent(), ISO_8859_1) : "";
        blobs.add(createBlob(content
                + random.longs(1 + random.nextInt(8))
                        .mapToObj(value -> "line " + value + "\n")
                        .collect(Collectors.joining())));
        files.put(path, blobs.getLast());
    }

    private void addTag() {
        String name = "tag-" + tags.size();
        RawObject target = switch (random.nextInt(10)) {
            case 0 -> pickFrom(blobs);
            case 1 -> createTree(pickFrom(revisions).files());
            case 2 -> createTag("inner-" + name, pickFrom(revisions).commit());
            default -> pickFrom(revisions).commit();
        };
        tags.put(name, random.nextInt(3) == 0 ? target : createTag(name, target));
    }

    private <T> T pickFrom(Collection<T> values) {
        return List.copyOf(values).get(random.nextInt(values.size()));
    }
}
