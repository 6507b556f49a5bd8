package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GitObject;
import dev.packtable.store.History;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Ref;
import dev.packtable.store.Repository;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/** Reads one repository's commits, trees and blobs for one request. Revisions and paths are byte strings. Not thread-safe. */
public final class RepositoryBrowser {
    private static final int MAX_DIFF_PATH_COUNT = 10_000;
    private static final int MIN_ABBREVIATION_LENGTH = 4;

    /** {@code patches} computes each patch as it is consumed, so that only one is in memory. */
    public record Diff(Stream<FilePatch> patches, boolean isTruncated) {}

    private final Repository repository;
    private final VisibleRefs refs;
    private final StoreObjectReader reader;
    private final TreeReader trees;
    private final History history;
    private final RevWalk walk;

    public RepositoryBrowser(Repository repository, Grant grant) {
        this(repository, repository, new VisibleRefs(repository, grant));
    }

    private RepositoryBrowser(Repository repository, Repository source, VisibleRefs refs) {
        this.repository = repository;
        this.refs = refs;
        history = repository.openHistory(source);
        reader = new StoreObjectReader(
                source.getVersion().equals(repository.getVersion())
                        ? List.of(repository)
                        : List.of(repository, source));
        trees = new TreeReader(reader);
        walk = new RevWalk(reader);
    }

    /** Returns a browser that also reads the objects of {@code source}, which must be in the same pool. */
    public RepositoryBrowser combineWith(RepositoryBrowser source) {
        return new RepositoryBrowser(repository, source.repository, refs);
    }

    public Repository getRepository() {
        return repository;
    }

    public History getHistory() {
        return history;
    }

    /** Returns the commit that a full object ID, a ref name or an abbreviated ID leads to, in that precedence. */
    public RevCommit resolveCommit(String revision) throws IOException {
        Optional<ObjectId> refTarget = ObjectId.isId(revision)
                ? Optional.empty()
                : refs.expandName(revision).stream().findFirst().map(Ref::id);
        Optional<ObjectId> id = refTarget.or(() -> findId(revision, type -> type == OBJ_COMMIT || type == OBJ_TAG));
        if (id.isPresent() && walk.peel(walk.parseAny(id.get())) instanceof RevCommit commit) {
            return commit;
        }
        throw createNotFound(ObjectId.isId(revision) || id.isPresent() ? "commit" : "ref", revision);
    }

    public CommitInfo describeCommit(ObjectId id) throws IOException {
        return CommitInfo.from(readCommit(id));
    }

    /** Returns a part of {@link History#streamCommits}. */
    public List<CommitInfo> listCommits(
            RevCommit tip, @Nullable ObjectId excluded, String path, int skipCount, int limit) throws IOException {
        List<ObjectId> ids = history.streamCommits(tip, excluded, path)
                .skip(skipCount)
                .limit(limit)
                .toList();
        reader.prefetchObjects(ids.stream());
        List<CommitInfo> commits = new ArrayList<>();
        for (ObjectId id : ids) {
            commits.add(describeCommit(id));
        }
        return commits;
    }

    /** Returns a part of the directory at {@code path}, in Git's order. The root's path is empty. */
    public List<Map.Entry<String, TreeEntry>> listTree(RevCommit commit, String path, int skipCount, int limit) {
        TreeEntry tree = trees.findEntry(getRoot(commit), path);
        if (!tree.isTree()) {
            throw createNotFound(tree.isAbsent() ? "path" : "tree", path);
        }
        return trees.streamEntries(tree).skip(skipCount).limit(limit).toList();
    }

    public ObjectId resolveBlob(RevCommit commit, String path) {
        TreeEntry entry = trees.findEntry(getRoot(commit), path);
        if (!entry.isBlob()) {
            throw createNotFound(entry.isAbsent() ? "path" : "blob", path);
        }
        return entry.id();
    }

    /** Returns the object that a full or abbreviated ID names. */
    public ObjectId resolveId(String text) {
        return findId(text, _ -> true).orElseThrow(() -> createNotFound("object", text));
    }

    public GitObject getObject(ObjectId id) {
        return reader.findObject(id).orElseThrow(() -> createNotFound("object", id.name()));
    }

    /** Looks up objects in one batch, for later calls of {@link #getObject} in the same order. */
    public void prefetchObjects(Stream<ObjectId> ids) {
        reader.prefetchObjects(ids);
    }

    /** Compares {@code commit} with {@code base}, or with an empty tree if {@code base} is null. */
    public Diff computeDiff(@Nullable ObjectId base, RevCommit commit) throws IOException {
        TreeEntry oldRoot = base == null ? TreeEntry.ABSENT : readRoot(base);
        TreeDiff diff = TreeDiff.compute(reader, oldRoot, getRoot(commit), MAX_DIFF_PATH_COUNT);
        reader.prefetchObjects(diff.changes().stream()
                .flatMap(PathChange::streamEntries)
                .filter(TreeEntry::isBlob)
                .map(TreeEntry::id));
        return new Diff(
                Renames.detectRenames(reader, diff.changes()).stream()
                        .map(new PatchFormatter(reader, new LineDiffer(reader))::formatPatch),
                diff.isTruncated());
    }

    public void writeArchive(RevCommit commit, ArchiveFormat format, String directoryName, OutputStream output)
            throws IOException {
        CommitFormat commitFormat = new CommitFormat(this, CommitInfo.from(commit));
        new ArchiveWriter(reader, commit, commitFormat, directoryName).writeArchive(format, output);
    }

    RevCommit readCommit(ObjectId id) throws IOException {
        return walk.parseCommit(id);
    }

    TreeEntry readRoot(ObjectId commitId) throws IOException {
        return getRoot(readCommit(commitId));
    }

    StoreObjectReader getReader() {
        return reader;
    }

    public VisibleRefs getRefs() {
        return refs;
    }

    static TreeEntry getRoot(RevCommit commit) {
        return TreeEntry.ofTree(commit.getTree());
    }

    private Optional<ObjectId> findId(String text, IntPredicate isExpectedType) {
        if (ObjectId.isId(text)) {
            return Optional.of(ObjectId.fromString(text))
                    .filter(id -> reader.findObject(id).isPresent());
        }
        if (text.length() < MIN_ABBREVIATION_LENGTH || !AbbreviatedObjectId.isId(text)) {
            return Optional.empty();
        }
        AbbreviatedObjectId prefix = AbbreviatedObjectId.fromString(text);
        // Unlike a full ID, an abbreviation can be guessed.
        Map<ObjectId, Integer> typesById =
                refs.isFiltered() ? history.findVisibleByPrefix(prefix) : history.findByPrefix(prefix);
        List<ObjectId> matches = typesById.entrySet().stream()
                .filter(match -> isExpectedType.test(match.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (matches.size() > 1) {
            throw new InvalidRequestException("the abbreviated ID " + text + " is ambiguous");
        }
        return matches.stream().findFirst();
    }

    private static ProblemException createNotFound(String kind, String name) {
        return new ProblemException(Problem.NOT_FOUND, kind + " '" + Latin1Strings.toText(name) + "' not found");
    }
}
