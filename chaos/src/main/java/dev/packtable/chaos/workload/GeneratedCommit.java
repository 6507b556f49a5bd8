package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.chaos.record.RefChange;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A commit or merge that changes one to three files, up to two directories deep. Immutable. Each object that it
 * introduces is unique, so a repository reaches such an object only if it reaches the commit.
 */
public final class GeneratedCommit {
    /** Occurs verbatim in the pack entry of each large blob, so that a fault can find chunk bytes. */
    public static final String CHUNK_MARKER = "packtable-chaos-marker";

    public static final int DEFAULT_TEXT_BLOB_BYTES = 1024;

    static final int MIN_LARGE_BLOB_BYTES = 140 << 10;

    /** The parent of root commits. Its ID is the zero ID. */
    static final GeneratedCommit NONE = new GeneratedCommit();

    private static final int FILES_PER_DIRECTORY = 6;
    private static final int SUBDIRECTORY_COUNT = 2;
    private static final int MAX_DIRECTORY_DEPTH = 2;
    private static final int BLOBS_PER_LARGE_BLOB = 100;
    private static final int BLOBS_PER_HUGE_BLOB = 2000;
    private static final int MIN_HUGE_BLOB_BYTES = 1 << 20;

    /** {@code base} is the previous version of the same path. */
    record NewObject(RawObject object, @Nullable RawObject base) {}

    final String id;
    final List<GeneratedCommit> parents;
    final GeneratedTree tree;

    /** The commit time, which is later than that of every parent. */
    final Instant time;

    /** A blob is first, and the commit is last. */
    final List<NewObject> newObjects = new ArrayList<>();

    private GeneratedCommit() {
        id = RefChange.ZERO_ID;
        parents = List.of();
        tree = GeneratedTree.EMPTY;
        time = Instant.ofEpochSecond(1_700_000_000);
    }

    GeneratedCommit(GeneratedCommit parent, RandomGenerator random) {
        this(parent, NONE, DEFAULT_TEXT_BLOB_BYTES, random);
    }

    /** Creates a merge that takes one directory from {@code secondParent}, unless that is {@link #NONE}. */
    GeneratedCommit(GeneratedCommit parent, GeneratedCommit secondParent, int textBlobBytes, RandomGenerator random) {
        parents = Stream.of(parent, secondParent)
                .filter(commit -> commit != NONE)
                .distinct()
                .toList();
        time = Collections.max(List.of(parent.time, secondParent.time)).plusSeconds(random.nextInt(1, 1000));
        GeneratedTree mergedTree = parent.tree;
        if (!secondParent.tree.directories.isEmpty()) {
            var directory = ClientRound.selectElement(List.copyOf(secondParent.tree.directories.entrySet()), random);
            mergedTree = mergedTree.withDirectory(directory.getKey(), directory.getValue());
        }
        List<String> paths = Stream.generate(() -> generatePath(random))
                .limit(random.nextInt(1, 4))
                .distinct()
                .toList();
        tree = mergedTree.withFiles(paths, previous -> generateContent(previous, textBlobBytes, random), newObjects);
        // No commit has mergedTree, so it cannot be the delta base of the root tree.
        newObjects.set(newObjects.size() - 1, new NewObject(tree.object, parent == NONE ? null : parent.tree.object));
        RawObject commit = encodeCommit(tree.object, listParentIds(), time);
        newObjects.add(new NewObject(commit, null));
        id = commit.id.name();
    }

    GeneratedCommit getFirstParent() {
        return parents.isEmpty() ? NONE : parents.getFirst();
    }

    List<String> listParentIds() {
        return parents.stream().map(parent -> parent.id).toList();
    }

    /** Returns this commit and its ancestors, newest first. */
    Stream<GeneratedCommit> streamAncestry() {
        return listRange(List.of(this), List.of()).stream();
    }

    /** Returns the commits that {@code tips} reach and {@code bases} do not, newest first. */
    static List<GeneratedCommit> listRange(Collection<GeneratedCommit> tips, Collection<GeneratedCommit> bases) {
        Set<GeneratedCommit> visited = new HashSet<>(Set.of(NONE));
        visitAncestry(bases, visited);
        List<GeneratedCommit> range = visitAncestry(tips, visited);
        range.sort(Comparator.comparing(commit -> commit.time, Comparator.reverseOrder()));
        return range;
    }

    /** Adds the ancestry of {@code tips} to {@code visited}, and returns the commits that were not in it. */
    private static List<GeneratedCommit> visitAncestry(Collection<GeneratedCommit> tips, Set<GeneratedCommit> visited) {
        List<GeneratedCommit> commits = new ArrayList<>();
        for (Deque<GeneratedCommit> queue = new ArrayDeque<>(tips); !queue.isEmpty(); ) {
            GeneratedCommit commit = queue.remove();
            if (visited.add(commit)) {
                commits.add(commit);
                queue.addAll(commit.parents);
            }
        }
        return commits;
    }

    /** Returns incompressible bytes with {@link #CHUNK_MARKER} in the middle if they are too many to be stored inline. */
    static byte[] generateBinary(int sizeBytes, RandomGenerator random) {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        if (sizeBytes >= MIN_LARGE_BLOB_BYTES) {
            ByteBuffer.wrap(content).put(sizeBytes / 2, CHUNK_MARKER.getBytes(US_ASCII));
        }
        return content;
    }

    static RawObject encodeCommit(RawObject tree, List<String> parentIds, Instant time) {
        String identity = "Chaos <chaos@example.com> " + time.getEpochSecond() + " +0000";
        String parents = parentIds.stream().map(id -> "parent " + id + "\n").collect(Collectors.joining());
        String content =
                "tree " + tree.id.name() + "\n" + parents + "author " + identity + "\ncommitter " + identity + "\n\n";
        return new RawObject(OBJ_COMMIT, content.getBytes(US_ASCII));
    }

    private static String generatePath(RandomGenerator random) {
        return random.ints(random.nextInt(MAX_DIRECTORY_DEPTH + 1), 0, SUBDIRECTORY_COUNT)
                        .mapToObj(index -> "directory-" + index + "/")
                        .collect(Collectors.joining())
                + "file-" + random.nextInt(FILES_PER_DIRECTORY);
    }

    private static byte[] generateContent(@Nullable RawObject previous, int textBlobBytes, RandomGenerator random) {
        if (random.nextInt(BLOBS_PER_HUGE_BLOB) == 0) {
            return generateBinary(random.nextInt(MIN_HUGE_BLOB_BYTES, 3 * MIN_HUGE_BLOB_BYTES), random);
        }
        if (random.nextInt(BLOBS_PER_LARGE_BLOB) == 0) {
            return generateBinary(random.nextInt(MIN_LARGE_BLOB_BYTES, 2 * MIN_LARGE_BLOB_BYTES), random);
        }
        byte[] content = previous != null && previous.content.length == textBlobBytes
                ? previous.content.clone()
                : HexFormat.of()
                        .formatHex(generateBinary(textBlobBytes / 2, random))
                        .getBytes(US_ASCII);
        byte[] nonce = HexFormat.of().toHexDigits(random.nextLong()).getBytes(US_ASCII);
        return ByteBuffer.wrap(content)
                .put(random.nextInt(textBlobBytes - nonce.length), nonce)
                .array();
    }
}
