package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.jspecify.annotations.Nullable;

/** Reads one repository's commits, trees and blobs for one request. Revisions and paths are byte strings. Not thread-safe. */
public final class RepositoryBrowser {
    private final Repository repository;
    private final VisibleRefs refs;
    private final StoreObjectReader reader;
    private final RevWalk walk;

    /** {@code memoryReserver} is told of the bytes that the request keeps on the heap, and throws to refuse them. */
    public RepositoryBrowser(Repository repository, Grant grant, IntConsumer memoryReserver) {
        this.repository = repository;
        refs = new VisibleRefs(repository, grant);
        reader = new StoreObjectReader(repository, memoryReserver);
        walk = new RevWalk(reader);
    }

    /** Returns the commit that a full object ID or a ref name leads to. */
    public RevCommit resolveCommit(String revision) throws IOException {
        Optional<ObjectId> id = ObjectId.isId(revision)
                ? Optional.of(ObjectId.fromString(revision))
                        .filter(candidate -> reader.findObject(candidate).isPresent())
                : refs.expandName(revision).stream().findFirst().map(Ref::id);
        if (id.isPresent() && walk.peel(walk.parseAny(id.get())) instanceof RevCommit commit) {
            return commit;
        }
        throw createNotFound(ObjectId.isId(revision) || id.isPresent() ? "commit" : "ref", revision);
    }

    public CommitInfo describeCommit(ObjectId id) throws IOException {
        return CommitInfo.from(walk.parseCommit(id));
    }

    /** Returns a part of the history of {@code start}, newest first. */
    public List<CommitInfo> listCommits(RevCommit start, int skipCount, int limit) throws IOException {
        List<ObjectId> ids = repository.listAncestors(start.copy(), skipCount, limit);
        reader.prefetchObjects(ids.stream());
        List<CommitInfo> commits = new ArrayList<>();
        for (ObjectId id : ids) {
            commits.add(describeCommit(id));
        }
        return commits;
    }

    /** Returns a part of the directory at {@code path}, in Git's order. The root's path is empty. */
    public List<TreeEntry> listTree(RevCommit commit, String path, int skipCount, int limit) throws IOException {
        CanonicalTreeParser parser = new CanonicalTreeParser(null, reader, resolvePath(commit, path, OBJ_TREE));
        for (int i = 0; i < skipCount && !parser.eof(); i++) {
            parser.next(1);
        }
        List<TreeEntry> entries = new ArrayList<>();
        for (; entries.size() < limit && !parser.eof(); parser.next(1)) {
            FileMode mode = parser.getEntryFileMode();
            entries.add(new TreeEntry(
                    Latin1Strings.toText(getEntryName(parser)),
                    TreeEntry.formatMode(mode.getBits()),
                    Constants.typeString(mode.getObjectType()),
                    parser.getEntryObjectId().name()));
        }
        return entries;
    }

    public GitObject getBlob(RevCommit commit, String path) throws IOException {
        return reader.findObject(resolvePath(commit, path, OBJ_BLOB)).orElseThrow();
    }

    /** Compares {@code commit} with {@code base}, or with an empty tree if {@code base} is null. */
    public TreeDiff computeDiff(@Nullable ObjectId base, RevCommit commit) throws IOException {
        return new TreeDiff(reader, base == null ? null : walk.parseCommit(base).getTree(), commit.getTree());
    }

    public void writeArchive(RevCommit commit, ArchiveFormat format, String directoryName, OutputStream output)
            throws IOException {
        new ArchiveWriter(reader, commit, directoryName).writeArchive(format, output);
    }

    private ObjectId resolvePath(RevCommit commit, String path, int expectedType) throws IOException {
        ObjectId id = commit.getTree();
        int type = OBJ_TREE;
        for (String name : path.isEmpty() ? new String[0] : path.split("/", -1)) {
            CanonicalTreeParser parser =
                    type == OBJ_TREE ? new CanonicalTreeParser(null, reader, id) : new CanonicalTreeParser();
            while (!parser.eof() && !getEntryName(parser).equals(name)) {
                parser.next(1);
            }
            if (parser.eof()) {
                throw createNotFound("path", path);
            }
            id = parser.getEntryObjectId();
            type = parser.getEntryFileMode().getObjectType();
        }
        if (type != expectedType) {
            throw createNotFound(Constants.typeString(expectedType), path);
        }
        return id;
    }

    private static String getEntryName(CanonicalTreeParser parser) {
        return new String(parser.getEntryPathBuffer(), 0, parser.getEntryPathLength(), ISO_8859_1);
    }

    private static ProblemException createNotFound(String kind, String name) {
        return new ProblemException(Problem.NOT_FOUND, kind + " '" + Latin1Strings.toText(name) + "' not found");
    }
}
