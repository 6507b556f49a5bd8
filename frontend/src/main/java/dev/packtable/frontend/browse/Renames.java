package dev.packtable.frontend.browse;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.api.errors.CanceledException;
import org.eclipse.jgit.diff.DiffConfig;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.RenameDetector;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Pairs deleted and added files in git's three passes: equal content, then equal names, then the highest similarity, as
 * JGit scores it. Bounds the last pass, which is quadratic in the number of files. Serves one call. Not thread-safe.
 */
final class Renames {
    /** As in git, the search for an equal name ends after this many deleted files with equal content. */
    private static final int MAX_EXACT_CANDIDATE_COUNT = 100;

    /** JGit hashes each added file again for each deleted one. */
    private static final long MAX_HASHED_BYTES = 256 << 20;

    /** A larger file is renamed only if it is unchanged. */
    private static final int MAX_FILE_BYTES = 1 << 20;

    private static final int MIN_SIMILARITY_PERCENT = 50;
    private static final int MIN_EQUAL_NAME_SIMILARITY_PERCENT = 75;
    private static final int MAX_INEXACT_FILE_COUNT = 1_000;

    private final StoreObjectReader reader;
    private final Map<String, PathChange> renamesByNewPath = new HashMap<>();

    /** The files that are in no rename yet, by path. */
    private final Map<String, TreeEntry> deletions = new LinkedHashMap<>();

    private final Map<String, TreeEntry> additions = new LinkedHashMap<>();

    private Renames(StoreObjectReader reader, List<PathChange> changes) {
        this.reader = reader;
        for (PathChange change : changes) {
            if (change.isDeletion()) {
                deletions.put(change.oldPath(), change.oldEntry());
            } else if (change.isAddition()) {
                additions.put(change.newPath(), change.newEntry());
            }
        }
    }

    /** Returns {@code changes} in order, with one rename in place of each deletion and addition that form one. */
    static List<PathChange> detectRenames(StoreObjectReader reader, List<PathChange> changes) throws IOException {
        Renames renames = new Renames(reader, changes);
        renames.pairEqualFiles();
        if (renames.shouldCompareContent()) {
            renames.pairEqualNames();
            renames.pairSimilarFiles(renames.deletions, renames.additions, MIN_SIMILARITY_PERCENT);
        }
        return changes.stream()
                .filter(change -> !change.isDeletion() || renames.deletions.containsKey(change.oldPath()))
                .map(change -> renames.renamesByNewPath.getOrDefault(change.newPath(), change))
                .toList();
    }

    /** Each added file takes the first equal file of its name, or else the first of any name. JGit compares directories. */
    private void pairEqualFiles() {
        Map<TreeEntry, SequencedSet<String>> oldPathsByContent = new HashMap<>();
        deletions.forEach((path, entry) -> oldPathsByContent
                .computeIfAbsent(clearExecutableBit(entry), _ -> new LinkedHashSet<>())
                .add(path));
        new LinkedHashMap<>(additions).forEach((newPath, entry) -> {
            SequencedSet<String> oldPaths = oldPathsByContent.get(clearExecutableBit(entry));
            if (oldPaths != null && !oldPaths.isEmpty()) {
                String name = TreePaths.getName(newPath);
                String oldPath = oldPaths.stream()
                        .limit(MAX_EXACT_CANDIDATE_COUNT)
                        .filter(path -> TreePaths.getName(path).equals(name))
                        .findFirst()
                        .orElse(oldPaths.getFirst());
                oldPaths.remove(oldPath);
                addRename(oldPath, newPath, /* similarityPercent= */ 100);
            }
        });
    }

    private boolean shouldCompareContent() {
        List<ObjectId> oldIds = listBlobIds(deletions);
        List<ObjectId> newIds = listBlobIds(additions);
        if (oldIds.isEmpty()
                || newIds.isEmpty()
                || Math.max(deletions.size(), additions.size()) > MAX_INEXACT_FILE_COUNT) {
            return false;
        }
        reader.prefetchObjects(Stream.concat(newIds.stream(), oldIds.stream()));
        long addedBytes = newIds.stream()
                .mapToLong(id -> Math.min(MAX_FILE_BYTES, reader.getObject(id).getSize()))
                .sum();
        return oldIds.size() * addedBytes <= MAX_HASHED_BYTES;
    }

    /** A file that keeps a unique name is renamed even if another file is more similar to it. */
    private void pairEqualNames() throws IOException {
        Map<String, Map<String, TreeEntry>> additionsByName = groupByName(additions);
        for (var oldFiles : groupByName(deletions).entrySet()) {
            Map<String, TreeEntry> newFiles = additionsByName.getOrDefault(oldFiles.getKey(), Map.of());
            if (oldFiles.getValue().size() == 1 && newFiles.size() == 1) {
                pairSimilarFiles(oldFiles.getValue(), newFiles, MIN_EQUAL_NAME_SIMILARITY_PERCENT);
            }
        }
    }

    private void pairSimilarFiles(
            Map<String, TreeEntry> oldFiles, Map<String, TreeEntry> newFiles, int minSimilarityPercent)
            throws IOException {
        reader.reserveWorkingMemory((long) Long.BYTES * oldFiles.size() * newFiles.size());
        RenameDetector detector = new RenameDetector(reader, new Config().get(DiffConfig.KEY));
        detector.setBigFileThreshold(MAX_FILE_BYTES);
        detector.setRenameScore(minSimilarityPercent);
        detector.setRenameLimit(0);
        oldFiles.forEach((path, entry) -> detector.add(new Candidate(new PathChange(path, entry, TreeEntry.ABSENT))));
        newFiles.forEach((path, entry) -> detector.add(new Candidate(new PathChange(path, TreeEntry.ABSENT, entry))));
        List<DiffEntry> pairs;
        try {
            pairs = new ArrayList<>(detector.compute(reader, NullProgressMonitor.INSTANCE));
        } catch (CanceledException e) {
            throw new IllegalStateException("NullProgressMonitor never cancels", e);
        }
        pairs.sort(Comparator.comparingInt(DiffEntry::getScore).reversed());
        for (DiffEntry pair : pairs) {
            // JGit reports further matches of a deleted file as copies. For git they are additions.
            if (deletions.containsKey(pair.getOldPath()) && additions.containsKey(pair.getNewPath())) {
                addRename(pair.getOldPath(), pair.getNewPath(), pair.getScore());
            }
        }
    }

    private void addRename(String oldPath, String newPath, int similarityPercent) {
        TreeEntry oldEntry = requireNonNull(deletions.remove(oldPath));
        TreeEntry newEntry = requireNonNull(additions.remove(newPath));
        renamesByNewPath.put(newPath, new PathChange(oldPath, oldEntry, newPath, newEntry, similarityPercent));
    }

    private static TreeEntry clearExecutableBit(TreeEntry entry) {
        return new TreeEntry(entry.mode() & FileMode.TYPE_MASK, entry.id());
    }

    private static Map<String, Map<String, TreeEntry>> groupByName(Map<String, TreeEntry> files) {
        return files.entrySet().stream()
                .collect(Collectors.groupingBy(
                        file -> TreePaths.getName(file.getKey()),
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    private static List<ObjectId> listBlobIds(Map<String, TreeEntry> files) {
        return files.values().stream()
                .filter(TreeEntry::isBlob)
                .map(TreeEntry::id)
                .toList();
    }

    /** An addition or deletion in JGit's terms. */
    private static final class Candidate extends DiffEntry {
        Candidate(PathChange change) {
            changeType = change.isAddition() ? DiffEntry.ChangeType.ADD : DiffEntry.ChangeType.DELETE;
            oldPath = change.isAddition() ? DEV_NULL : change.oldPath();
            newPath = change.isDeletion() ? DEV_NULL : change.newPath();
            oldMode = FileMode.fromBits(change.oldEntry().mode());
            newMode = FileMode.fromBits(change.newEntry().mode());
            oldId = AbbreviatedObjectId.fromObjectId(change.oldEntry().id());
            newId = AbbreviatedObjectId.fromObjectId(change.newEntry().id());
        }
    }
}
