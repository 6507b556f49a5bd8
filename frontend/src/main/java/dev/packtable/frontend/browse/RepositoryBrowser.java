package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.AbbreviatedObjectId;
import dev.packtable.store.BulkReader;
import dev.packtable.store.GitObject;
import dev.packtable.store.History;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one repository's commits, trees and blobs for one request. Revisions and paths are byte strings. Not thread-safe. */
public final class RepositoryBrowser {
    private static final int MIN_ABBREVIATION_LENGTH = 4;

    private final Repository repository;
    private final VisibleRefs refs;
    private final StoreObjectReader reader;
    private final TreeReader trees;
    private final History history;

    private final BulkReader bulkReader;
    private Workers workers;

    /** The reader reserves memory for one decoded copy of a commit, however often a response has it. */
    private final Map<ObjectId, CommitInfo> commitInfos = new HashMap<>();

    private final Map<ObjectId, Commit> commits = new HashMap<>();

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
        bulkReader = repository.openBulkReader();
        workers = new Workers(bulkReader, Runnable::run);
    }

    /** Sets what runs a task of a parallel read on the calling thread, with a CPU permit. */
    public void setCpuLimiter(Executor cpuLimiter) {
        workers = new Workers(bulkReader, cpuLimiter);
        reader.setWorkers(workers);
    }

    /** Saves a cold front end round trips, before a request that reads many objects. */
    public void loadMetadata() {
        bulkReader.loadMetadata();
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
    public Commit resolveCommit(String revision) throws IOException {
        return readCommit(resolveRevision(revision, type -> type == OBJ_COMMIT));
    }

    /** Like {@link #resolveCommit}, and also accepts a tree or a tag of one. An abbreviated ID never means a tree. */
    public ObjectId resolveCommitOrTree(String revision) throws IOException {
        return resolveRevision(revision, type -> type == OBJ_COMMIT || type == OBJ_TREE);
    }

    /** Returns the objects that those of {@code revisions} that exist lead to, after all tags. It reads them in one batch. */
    public Map<String, ObjectId> findTargets(List<String> revisions) throws IOException {
        Map<String, ObjectId> targets = new LinkedHashMap<>();
        for (String revision : new LinkedHashSet<>(revisions)) {
            findRevisionId(revision).ifPresent(id -> targets.put(revision, id));
        }
        reader.prefetchObjects(targets.values().stream());
        targets.values().removeIf(id -> reader.findObject(id).isEmpty());
        for (Map.Entry<String, ObjectId> target : targets.entrySet()) {
            if (getObject(target.getValue()).getType() == OBJ_TAG) {
                target.setValue(peelTag(target.getValue()));
            }
        }
        return targets;
    }

    public CommitInfo describeCommit(ObjectId id) throws IOException {
        Commit commit = readCommit(id);
        return commitInfos.computeIfAbsent(id, _ -> CommitInfo.from(commit));
    }

    /** Returns null if the reachable object {@code id} is not a commit. */
    public @Nullable CommitInfo findCommitInfo(ObjectId id) throws IOException {
        return reader.getObject(id).getType() == OBJ_COMMIT ? describeCommit(id) : null;
    }

    /** Returns a page of the directory at {@code path} by name, in Git's order. The root's path and the first position are empty. */
    public ListingPage<Map.Entry<String, TreeEntry>> listDirectory(
            TreeEntry root, String path, String position, int pageSize) {
        int skipCount = position.isEmpty() ? 0 : Integer.parseInt(position);
        var entries = trees.streamEntries(resolveTree(root, path))
                .skip(skipCount)
                .limit(pageSize + 1L)
                .toList();
        return entries.size() > pageSize
                ? new ListingPage<>(entries.subList(0, pageSize), Integer.toString(skipCount + pageSize))
                : new ListingPage<>(entries, null);
    }

    /** Returns the entry at each of {@code paths} below the root with the same index, with one batch for each level. */
    public List<TreeEntry> findEntries(List<TreeEntry> roots, List<String> paths) {
        return trees.findEntries(roots, paths);
    }

    /** {@code revisionId} is a commit or tree. */
    public ObjectId resolveBlob(ObjectId revisionId, String path) throws IOException {
        TreeEntry entry = trees.findEntry(readRoot(revisionId), path);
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

    /** Reads the directories above {@code paths} in {@code commit}, with one batch per level. */
    public void prefetchDirectories(Commit commit, List<String> paths) {
        var _ = new TreeReader(reader).findEntries(getRoot(commit), paths);
    }

    /** Returns up to {@code maxPathCount} of the files that differ between two commits. */
    public List<String> listChangedPaths(ObjectId oldId, Commit commit, int maxPathCount) throws IOException {
        return TreeDiff.compute(reader, readRoot(oldId), getRoot(commit), maxPathCount).changes().stream()
                .map(PathChange::newPath)
                .toList();
    }

    public void writeArchive(Commit commit, ArchiveFormat format, String directoryName, OutputStream output)
            throws IOException {
        CommitFormat commitFormat = new CommitFormat(this, CommitInfo.from(commit));
        new ArchiveWriter(reader, commit, commitFormat, directoryName).writeArchive(format, output);
    }

    Commit readCommit(ObjectId id) throws IOException {
        return commits.computeIfAbsent(id, _ -> new Commit(id, reader.readRetainedContent(id, OBJ_COMMIT)));
    }

    /** Returns the tree of a commit, a tree itself, or an absent entry for a blob. */
    public TreeEntry readRoot(ObjectId id) throws IOException {
        return switch (reader.getObject(id).getType()) {
            case OBJ_COMMIT -> getRoot(readCommit(id));
            case OBJ_TREE -> TreeEntry.ofTree(id);
            default -> TreeEntry.ABSENT;
        };
    }

    BulkReader getBulkReader() {
        return bulkReader;
    }

    Workers getWorkers() {
        return workers;
    }

    StoreObjectReader getReader() {
        return reader;
    }

    public VisibleRefs getRefs() {
        return refs;
    }

    static TreeEntry getRoot(Commit commit) {
        return TreeEntry.ofTree(commit.getTreeId());
    }

    private ObjectId peelTag(ObjectId tagId) {
        ObjectId id = tagId;
        for (GitObject object = getObject(id); object.getType() == OBJ_TAG; object = reader.getObject(id)) {
            RequestCancellation.checkCancelled();
            id = id.getFormat().parseId(reader.readContent(object), "object ".length());
        }
        return id;
    }

    private ObjectId resolveRevision(String revision, IntPredicate isExpectedType) throws IOException {
        ObjectId id = findTargets(List.of(revision)).get(revision);
        if (id == null || !isExpectedType.test(getObject(id).getType())) {
            throw createNotFound(
                    repository.getObjectFormat().isId(revision) || id != null ? "commit" : "ref", revision);
        }
        return id;
    }

    /** Does not check that the repository reaches a full ID. */
    private Optional<ObjectId> findRevisionId(String revision) {
        return repository.getObjectFormat().isId(revision)
                ? Optional.of(ObjectId.fromString(revision))
                : refs.expandName(revision).stream()
                        .findFirst()
                        .map(ref -> requireNonNullElse(ref.peeledId(), ref.id()))
                        .or(() -> findId(revision, type -> type == OBJ_COMMIT || type == OBJ_TAG));
    }

    TreeEntry resolveTree(TreeEntry root, String path) {
        TreeEntry tree = trees.findEntry(root, path);
        if (!tree.isTree()) {
            throw createNotFound(tree.isAbsent() ? "path" : "tree", path);
        }
        return tree;
    }

    private Optional<ObjectId> findId(String text, IntPredicate isExpectedType) {
        if (repository.getObjectFormat().isId(text)) {
            return Optional.of(ObjectId.fromString(text))
                    .filter(id -> reader.findObject(id).isPresent());
        }
        if (text.length() < MIN_ABBREVIATION_LENGTH || !AbbreviatedObjectId.isId(text, repository.getObjectFormat())) {
            return Optional.empty();
        }
        AbbreviatedObjectId prefix = new AbbreviatedObjectId(text);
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
