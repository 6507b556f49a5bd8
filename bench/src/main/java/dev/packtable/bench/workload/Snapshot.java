package dev.packtable.bench.workload;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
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

        private Node(@Nullable Node parent, int idOffset, ObjectId id, ObjectReader reader) throws IOException {
            this.parent = parent;
            this.idOffset = idOffset;
            this.id = id;
            this.content = reader.open(id).getCachedBytes();
        }
    }

    record Directory(Node tree, List<Node> files) {}

    static Snapshot loadSnapshot(Path gitDirectory, ObjectId commitId) throws IOException {
        try (FileRepository repository = new FileRepository(gitDirectory.toFile());
                ObjectReader reader = repository.newObjectReader()) {
            RevCommit commit = repository.parseCommit(commitId);
            List<Directory> directories = new ArrayList<>();
            Map<ObjectId, Integer> pathCounts = new HashMap<>();
            loadDirectory(reader, new Node(null, 0, commit.getTree().copy(), reader), 0, directories, pathCounts);
            // Every file under a repeated tree is itself repeated.
            directories.forEach(
                    directory -> directory.files().removeIf(file -> pathCounts.getOrDefault(file.id, 0) > 1));
            directories.removeIf(directory -> directory.files().isEmpty());
            if (directories.isEmpty()) {
                throw new IOException(
                        "the default branch of " + gitDirectory + " has no text file that pushes could edit");
            }
            return new Snapshot(commit.getCommitTime(), directories);
        }
    }

    private static void loadDirectory(
            ObjectReader reader, Node tree, int depth, List<Directory> directories, Map<ObjectId, Integer> pathCounts)
            throws IOException {
        List<Node> files = new ArrayList<>();
        CanonicalTreeParser entry = new CanonicalTreeParser();
        for (entry.reset(tree.content); !entry.eof(); entry.next(1)) {
            ObjectId id = entry.getEntryObjectId();
            pathCounts.merge(id, 1, Integer::sum);
            if (FileMode.TREE.equals(entry.getEntryRawMode())) {
                loadDirectory(reader, new Node(tree, entry.idOffset(), id, reader), depth + 1, directories, pathCounts);
            } else if (FileMode.REGULAR_FILE.equals(entry.getEntryRawMode())
                    && reader.getObjectSize(id, OBJ_BLOB) <= MAX_FILE_BYTES) {
                files.add(new Node(tree, entry.idOffset(), id, reader));
            }
        }
        files.removeIf(file -> depth > MAX_DIRECTORY_DEPTH || RawText.isBinary(file.content));
        directories.add(new Directory(tree, files));
    }
}
