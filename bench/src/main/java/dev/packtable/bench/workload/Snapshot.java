package dev.packtable.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.TreeEntry;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/**
 * The text files of one commit that pushes may edit. A file or tree that occurs at two paths is left out, so that an
 * edit always replaces exactly one object of the snapshot.
 *
 * @param directories the directories that have such a file
 */
public record Snapshot(long epochSecond, List<Directory> directories) {
    static final int MAX_DIRECTORY_DEPTH = 9;
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final int READ_BATCH_SIZE = 10_000;

    /**
     * A tree or blob, compared by identity.
     *
     * <p>{@code idOffset} is the offset of its ID in the content of {@code parent}.
     */
    static final class Node {
        final @Nullable Node parent;
        final int idOffset;
        final ObjectId id;
        final byte[] content;

        private Node(@Nullable Node parent, int idOffset, ObjectId id, Map<ObjectId, byte[]> contents) {
            this.parent = parent;
            this.idOffset = idOffset;
            this.id = id;
            this.content = requireNonNull(contents.get(id));
        }
    }

    record Directory(Node tree, List<Node> files) {}

    static Snapshot loadSnapshot(Subprocess git, ObjectId commitId) throws IOException {
        String[] commit =
                git.run("log", "-1", "--format=%T %ct", commitId.name()).strip().split(" ", 2);
        Map<ObjectId, byte[]> contents = readContents(git, commit[0]);
        List<Directory> directories = new ArrayList<>();
        Map<ObjectId, Integer> pathCounts = new HashMap<>();
        loadDirectory(
                contents, new Node(null, 0, ObjectId.fromString(commit[0]), contents), 0, directories, pathCounts);
        // Every file under a repeated tree is itself repeated.
        directories.forEach(directory -> directory.files().removeIf(file -> pathCounts.getOrDefault(file.id, 0) > 1));
        directories.removeIf(directory -> directory.files().isEmpty());
        if (directories.isEmpty()) {
            throw new IOException("commit " + commitId + " has no text file that pushes could edit");
        }
        return new Snapshot(Long.parseLong(commit[1]), directories);
    }

    /** Returns the trees and the small blobs that {@code treeId} reaches. */
    private static Map<ObjectId, byte[]> readContents(Subprocess git, String treeId) throws IOException {
        List<String> ids = git.run(
                        "rev-list",
                        "--objects",
                        "--no-object-names",
                        "--filter=blob:limit=" + (MAX_FILE_BYTES + 1),
                        treeId)
                .lines()
                .toList();
        Map<ObjectId, byte[]> contents = new HashMap<>();
        for (int start = 0; start < ids.size(); start += READ_BATCH_SIZE) {
            List<String> batch = ids.subList(start, Math.min(ids.size(), start + READ_BATCH_SIZE));
            byte[] output = git.withArguments("cat-file", "--batch=%(objectsize)", "--buffer")
                    .runWithInput(String.join("\n", batch).getBytes(US_ASCII));
            int offset = 0;
            for (String id : batch) {
                int contentOffset = RawParseUtils.nextLF(output, offset);
                int end = contentOffset + RawParseUtils.parseBase10(output, offset, null);
                contents.put(ObjectId.fromString(id), Arrays.copyOfRange(output, contentOffset, end));
                offset = end + 1;
            }
        }
        return contents;
    }

    private static void loadDirectory(
            Map<ObjectId, byte[]> contents,
            Node tree,
            int depth,
            List<Directory> directories,
            Map<ObjectId, Integer> pathCounts) {
        List<Node> files = new ArrayList<>();
        for (TreeEntry entry : TreeEntry.parseAll(tree.content)) {
            ObjectId id = entry.id();
            pathCounts.merge(id, 1, Integer::sum);
            if (entry.mode().endsWith(TreeEntry.TREE_MODE)) {
                loadDirectory(
                        contents, new Node(tree, entry.idOffset(), id, contents), depth + 1, directories, pathCounts);
            } else if (entry.mode().equals(TreeEntry.FILE_MODE) && contents.containsKey(id)) {
                files.add(new Node(tree, entry.idOffset(), id, contents));
            }
        }
        files.removeIf(file -> depth > MAX_DIRECTORY_DEPTH || RawText.isBinary(file.content));
        directories.add(new Directory(tree, files));
    }
}
