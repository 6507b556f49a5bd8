package dev.packtable.frontend.browse;

import static dev.packtable.frontend.browse.RepositoryBrowser.getRoot;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.History;
import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * Merges, squashes or rebases one commit into another. Each method returns the new tip, which is {@code target} itself
 * if there is nothing to add. Not thread-safe.
 */
public final class BranchMerger {
    private static final int MAX_REBASED_COMMIT_COUNT = 1_000;
    private static final int MAX_BASE_MERGE_COUNT = 100;

    /** The parts of a patch that git's patch ID ignores: blob IDs, line numbers and white space. */
    private static final Pattern PATCH_POSITIONS = Pattern.compile("(?md)^(index|@@) .*|\\s");

    private final RepositoryBrowser browser;
    private final History history;
    private final CommitWriter writer;
    private final LineDiffer differ;
    private final Map<ObjectId, List<PathChange>> changesByCommit = new HashMap<>();
    private int baseMergeCount;

    public BranchMerger(RepositoryBrowser browser, CommitWriter writer) {
        this.browser = browser;
        this.writer = writer;
        history = browser.getHistory();
        differ = new LineDiffer(browser.getReader());
    }

    /** As {@code git merge --no-ff}. */
    public RevCommit merge(RevCommit target, RevCommit topic, String message)
            throws IOException, MergeConflictException {
        List<ObjectId> bases = findBases(target, topic);
        return bases.contains(topic)
                ? target
                : writer.createCommit(mergeCommits(bases, target, topic), List.of(target, topic), message);
    }

    /** As {@code git merge --squash}. */
    public RevCommit squash(RevCommit target, RevCommit topic, String message)
            throws IOException, MergeConflictException {
        TreeEntry root = mergeCommits(findBases(target, topic), target, topic);
        return root.equals(getRoot(target)) ? target : writer.createCommit(root, List.of(target), message);
    }

    /** As {@code git rebase TARGET TOPIC}: drops merges, and the commits whose change {@code target} already has. */
    public RevCommit rebase(RevCommit target, RevCommit topic) throws IOException, MergeConflictException {
        var _ = findBases(target, topic);
        RevCommit tip = target;
        for (RevCommit commit : listRebasedCommits(target, topic)) {
            if (isAlreadyApplied(commit, target, topic)) {
                continue;
            }
            if (commit.getParentCount() == 1 && commit.getParent(0).equals(tip)) {
                tip = commit;
                continue;
            }
            TreeEntry base = readParentRoot(commit);
            TreeEntry root = requireClean(mergeTrees(base, getRoot(tip), getRoot(commit)), "commit " + commit.name());
            if (!root.equals(getRoot(tip)) || base.equals(getRoot(commit))) {
                tip = writer.copyCommit(commit, root, tip);
            }
        }
        return tip;
    }

    private List<ObjectId> findBases(RevCommit target, RevCommit topic) throws MergeConflictException {
        List<ObjectId> bases = history.findMergeBases(topic, List.of(target));
        if (bases.isEmpty()) {
            throw new MergeConflictException("the commits have no common ancestor", List.of());
        }
        return bases;
    }

    private TreeEntry mergeCommits(List<ObjectId> bases, RevCommit target, RevCommit topic)
            throws IOException, MergeConflictException {
        return requireClean(mergeTrees(mergeBases(bases), getRoot(target), getRoot(topic)), "the merge");
    }

    /** Merges several bases into one tree, oldest first, as git does after criss-cross merges. */
    private TreeEntry mergeBases(List<ObjectId> bases) throws IOException {
        if (bases.size() <= 1) {
            return bases.isEmpty() ? TreeEntry.ABSENT : browser.readRoot(bases.getFirst());
        }
        if (++baseMergeCount > MAX_BASE_MERGE_COUNT) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE,
                    "the commits have over " + MAX_BASE_MERGE_COUNT + " criss-cross merge bases");
        }
        List<ObjectId> older = bases.subList(1, bases.size());
        return mergeTrees(
                        mergeBases(history.findMergeBases(bases.getFirst(), older)),
                        mergeBases(older),
                        browser.readRoot(bases.getFirst()))
                .root();
    }

    private TreeMerger.Result mergeTrees(TreeEntry base, TreeEntry ours, TreeEntry theirs) throws IOException {
        return new TreeMerger(browser.getReader(), differ).mergeTrees(base, ours, theirs);
    }

    private static TreeEntry requireClean(TreeMerger.Result result, String subject) throws MergeConflictException {
        if (!result.conflicts().isEmpty()) {
            throw new MergeConflictException(subject + " has conflicts", result.conflicts());
        }
        return result.root();
    }

    private List<RevCommit> listRebasedCommits(RevCommit target, RevCommit topic) throws IOException {
        List<ObjectId> ids = history.streamCommits(topic, target, "")
                .limit(MAX_REBASED_COMMIT_COUNT + 1)
                .toList();
        if (ids.size() > MAX_REBASED_COMMIT_COUNT) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "a rebase may have at most " + MAX_REBASED_COMMIT_COUNT + " commits");
        }
        browser.prefetchObjects(ids.stream());
        List<RevCommit> commits = new ArrayList<>();
        addAncestorsFirst(topic, new HashSet<>(ids), commits);
        return commits.stream().filter(commit -> commit.getParentCount() <= 1).toList();
    }

    private void addAncestorsFirst(ObjectId id, Set<ObjectId> remaining, List<RevCommit> commits) throws IOException {
        if (remaining.remove(id)) {
            RevCommit commit = browser.readCommit(id);
            for (RevCommit parent : commit.getParents()) {
                addAncestorsFirst(parent, remaining, commits);
            }
            commits.add(commit);
        }
    }

    /** Returns whether a commit that only {@code target} reaches has the same patch. It must change the same paths. */
    private boolean isAlreadyApplied(RevCommit commit, RevCommit target, RevCommit topic) throws IOException {
        List<String> paths = listPaths(commit);
        if (paths.isEmpty()) {
            return false;
        }
        for (ObjectId candidate :
                history.streamCommits(target, topic, paths.getFirst()).toList()) {
            if (paths.equals(listPaths(candidate)) && hasSamePatches(listChanges(commit), listChanges(candidate))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasSamePatches(List<PathChange> changes, List<PathChange> otherChanges) {
        PatchFormatter formatter = new PatchFormatter(browser.getReader(), differ);
        Function<PathChange, String> formatContent = change -> {
            FilePatch patch = formatter.formatPatch(change);
            return patch.isBinary()
                    ? patch.text()
                    : PATCH_POSITIONS.matcher(patch.text()).replaceAll("");
        };
        return IntStream.range(0, changes.size())
                .allMatch(i -> formatContent.apply(changes.get(i)).equals(formatContent.apply(otherChanges.get(i))));
    }

    private List<String> listPaths(ObjectId commitId) throws IOException {
        return listChanges(commitId).stream().map(PathChange::newPath).toList();
    }

    /** Returns no changes for a merge. */
    private List<PathChange> listChanges(ObjectId commitId) throws IOException {
        List<PathChange> changes = changesByCommit.get(commitId);
        if (changes == null) {
            RevCommit commit = browser.readCommit(commitId);
            changes = commit.getParentCount() > 1
                    ? List.of()
                    : TreeMerger.listChanges(browser.getReader(), readParentRoot(commit), getRoot(commit));
            browser.getReader()
                    .getBudget()
                    .reserveMemory(
                            changes.stream().mapToLong(PathChange::getSizeBytes).sum());
            changesByCommit.put(commitId, changes);
        }
        return changes;
    }

    private TreeEntry readParentRoot(RevCommit commit) throws IOException {
        return commit.getParentCount() == 0 ? TreeEntry.ABSENT : browser.readRoot(commit.getParent(0));
    }
}
