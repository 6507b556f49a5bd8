package dev.packtable.frontend.browse;

import static dev.packtable.frontend.browse.RepositoryBrowser.getRoot;

import dev.packtable.frontend.browse.TreeMerger.Result;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.History;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Merges, squashes or rebases one commit into another. Each method returns the new tip, which is {@code target} itself
 * if there is nothing to add. Not thread-safe.
 */
public final class BranchMerger {
    private static final int MAX_REBASED_COMMIT_COUNT = 1_000;
    private static final int MAX_BASE_MERGE_COUNT = 100;

    private final RepositoryBrowser browser;
    private final History history;
    private final CommitWriter writer;
    private final List<ObjectId> storedHeads;
    private final LineDiffer differ;
    private final Map<ObjectId, List<PathChange>> changesByCommit = new HashMap<>();
    private int baseMergeCount;

    /**
     * {@code storedHeads} together reach all stored ancestors of the target. They are just the target, unless this request has
     * created that, which a rebase does not support.
     */
    public BranchMerger(RepositoryBrowser browser, CommitWriter writer, List<ObjectId> storedHeads) {
        this.storedHeads = storedHeads;
        this.browser = browser;
        this.writer = writer;
        history = browser.getHistory();
        differ = new LineDiffer(browser.getReader());
    }

    /** As {@code git merge --no-ff}. */
    public Commit merge(Commit target, Commit topic, String message) throws IOException, MergeConflictException {
        List<ObjectId> bases = findBases(topic);
        return bases.contains(topic.getId())
                ? target
                : writer.createCommit(mergeCommits(bases, target, topic), List.of(target, topic), message);
    }

    /** As {@code git merge --squash}. */
    public Commit squash(Commit target, Commit topic, String message) throws IOException, MergeConflictException {
        TreeEntry root = mergeCommits(findBases(topic), target, topic);
        return hasSameFiles(root, getRoot(target)) ? target : writer.createCommit(root, List.of(target), message);
    }

    /** As {@code git rebase TARGET TOPIC}: drops merges, and the commits whose change {@code target} already has. */
    public Commit rebase(Commit target, Commit topic) throws IOException, MergeConflictException {
        var _ = findBases(topic);
        PatchMatcher patches = new PatchMatcher(browser.getReader(), differ, readAttributes(topic));
        Commit tip = target;
        for (Commit commit : listRebasedCommits(target, topic)) {
            if (isAlreadyApplied(commit, target, topic, patches)) {
                continue;
            }
            if (commit.getParentIds().equals(List.of(tip.getId()))) {
                tip = commit;
                continue;
            }
            TreeEntry base = readParentRoot(commit);
            Result result =
                    mergeTrees(Result.ofTree(base), Result.ofTree(getRoot(tip)), getRoot(commit), readAttributes(tip));
            TreeEntry root = requireClean(result, "commit " + commit.getId().name());
            if (!hasSameFiles(root, getRoot(tip)) || base.equals(getRoot(commit))) {
                tip = writer.copyCommit(commit, root, tip);
            }
        }
        return tip;
    }

    /** A merge writes canonical modes, so its tree can have another ID than an old tree with the same files. */
    private boolean hasSameFiles(TreeEntry root, TreeEntry otherRoot) {
        return root.equals(otherRoot)
                || TreeMerger.listChanges(browser.getReader(), otherRoot, root).isEmpty();
    }

    private List<ObjectId> findBases(Commit topic) throws MergeConflictException {
        List<ObjectId> bases = history.findMergeBases(topic.getId(), storedHeads);
        if (bases.isEmpty()) {
            throw new MergeConflictException("the commits have no common ancestor", List.of());
        }
        return bases;
    }

    private TreeEntry mergeCommits(List<ObjectId> bases, Commit target, Commit topic)
            throws IOException, MergeConflictException {
        MergeAttributes attributes = readAttributes(target);
        Result base = mergeBases(bases, attributes);
        return requireClean(mergeTrees(base, Result.ofTree(getRoot(target)), getRoot(topic), attributes), "the merge");
    }

    /** Merges several bases into one tree, oldest first, as git does after criss-cross merges. */
    private Result mergeBases(List<ObjectId> bases, MergeAttributes attributes)
            throws IOException, MergeConflictException {
        if (bases.size() <= 1) {
            return Result.ofTree(bases.isEmpty() ? TreeEntry.ABSENT : browser.readRoot(bases.getFirst()));
        }
        if (++baseMergeCount > MAX_BASE_MERGE_COUNT) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE,
                    "the commits have over " + MAX_BASE_MERGE_COUNT + " criss-cross merge bases");
        }
        List<ObjectId> older = bases.subList(1, bases.size());
        Result result = mergeTrees(
                mergeBases(history.findMergeBases(bases.getFirst(), older), attributes),
                mergeBases(older, attributes),
                browser.readRoot(bases.getFirst()),
                attributes);
        if (!result.pathConflicts().isEmpty()) {
            throw new MergeConflictException("the merge bases have conflicts", new TreeSet<>(result.pathConflicts()));
        }
        return result;
    }

    /**
     * {@code base} and {@code ours} can be merged bases, whose content is unknown where they have conflicts. Such a path
     * remains a conflict unless both sides have the same known file. If a tree lacks it, it could be part of any rename.
     */
    private Result mergeTrees(Result base, Result ours, TreeEntry theirs, MergeAttributes attributes)
            throws IOException {
        Result result =
                new TreeMerger(browser.getReader(), differ, attributes).mergeTrees(base.root(), ours.root(), theirs);
        Set<String> unknownPaths = computeUnion(base.contentConflicts(), ours.contentConflicts());
        TreeReader trees = new TreeReader(browser.getReader());
        Map<String, TreeEntry> baseEntries = trees.findEntries(base.root(), unknownPaths);
        Map<String, TreeEntry> ourEntries = trees.findEntries(ours.root(), unknownPaths);
        Map<String, TreeEntry> theirEntries = trees.findEntries(theirs, unknownPaths);
        Set<String> contentConflicts = new HashSet<>(result.contentConflicts());
        Set<String> pathConflicts = new HashSet<>(result.pathConflicts());
        for (String path : unknownPaths) {
            TreeEntry ourEntry = ourEntries.getOrDefault(path, TreeEntry.ABSENT);
            TreeEntry theirEntry = theirEntries.getOrDefault(path, TreeEntry.ABSENT);
            if (Stream.of(baseEntries.getOrDefault(path, TreeEntry.ABSENT), ourEntry, theirEntry)
                    .anyMatch(entry -> entry.isAbsent() || entry.isTree())) {
                pathConflicts.add(path);
            } else if (ours.contentConflicts().contains(path) || !ourEntry.equals(theirEntry)) {
                contentConflicts.add(path);
            }
        }
        return new Result(result.root(), contentConflicts, pathConflicts);
    }

    private MergeAttributes readAttributes(Commit commit) {
        return new MergeAttributes(browser.getReader(), getRoot(commit));
    }

    private static TreeEntry requireClean(Result result, String subject) throws MergeConflictException {
        Set<String> conflicts = computeUnion(result.contentConflicts(), result.pathConflicts());
        if (!conflicts.isEmpty()) {
            throw new MergeConflictException(subject + " has conflicts", conflicts);
        }
        return result.root();
    }

    private static Set<String> computeUnion(Set<String> paths, Set<String> otherPaths) {
        Set<String> union = new TreeSet<>(paths);
        union.addAll(otherPaths);
        return union;
    }

    private List<Commit> listRebasedCommits(Commit target, Commit topic) throws IOException {
        List<ObjectId> ids = history.streamCommits(topic.getId(), target.getId(), "")
                .limit(MAX_REBASED_COMMIT_COUNT + 1)
                .toList();
        if (ids.size() > MAX_REBASED_COMMIT_COUNT) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "a rebase may have at most " + MAX_REBASED_COMMIT_COUNT + " commits");
        }
        browser.prefetchObjects(ids.stream());
        List<Commit> commits = new ArrayList<>();
        addAncestorsFirst(topic.getId(), new HashSet<>(ids), commits);
        return commits.stream()
                .filter(commit -> commit.getParentIds().size() <= 1)
                .toList();
    }

    private void addAncestorsFirst(ObjectId id, Set<ObjectId> remaining, List<Commit> commits) throws IOException {
        if (remaining.remove(id)) {
            Commit commit = browser.readCommit(id);
            for (ObjectId parent : commit.getParentIds()) {
                addAncestorsFirst(parent, remaining, commits);
            }
            commits.add(commit);
        }
    }

    /** Returns whether a commit that only {@code target} reaches has the same patch. It must change the same paths. */
    private boolean isAlreadyApplied(Commit commit, Commit target, Commit topic, PatchMatcher patches)
            throws IOException, MergeConflictException {
        List<String> paths = listPaths(commit.getId());
        if (paths.isEmpty()) {
            return false;
        }
        for (ObjectId candidate : history.streamFullHistory(target.getId(), topic.getId(), paths.getFirst())
                .toList()) {
            if (paths.equals(listPaths(candidate))
                    && patches.hasSamePatches(listChanges(commit.getId()), listChanges(candidate))) {
                return true;
            }
        }
        return false;
    }

    private List<String> listPaths(ObjectId commitId) throws IOException {
        return listChanges(commitId).stream().map(PathChange::newPath).toList();
    }

    /** Returns no changes for a merge. */
    private List<PathChange> listChanges(ObjectId commitId) throws IOException {
        List<PathChange> changes = changesByCommit.get(commitId);
        if (changes == null) {
            Commit commit = browser.readCommit(commitId);
            changes = commit.getParentIds().size() > 1
                    ? List.of()
                    : TreeMerger.listChanges(browser.getReader(), readParentRoot(commit), getRoot(commit));
            RequestMemory.reserveMemory(
                    changes.stream().mapToLong(PathChange::getSizeBytes).sum());
            changesByCommit.put(commitId, changes);
        }
        return changes;
    }

    private TreeEntry readParentRoot(Commit commit) throws IOException {
        return commit.getParentIds().isEmpty()
                ? TreeEntry.ABSENT
                : browser.readRoot(commit.getParentIds().getFirst());
    }
}
