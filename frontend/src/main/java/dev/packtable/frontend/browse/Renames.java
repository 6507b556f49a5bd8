package dev.packtable.frontend.browse;

import dev.packtable.store.TreeEntry;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

/** JGit's rename detection with git's defaults. Bounds its memory and time, which are quadratic in the number of files. */
final class Renames {
    /** JGit allocates 8 bytes for each pair of a deleted and an added file with the same ID. */
    private static final long MAX_EXACT_PAIR_COUNT = 1_000_000;

    /** JGit hashes each added file again for each deleted one. */
    private static final long MAX_HASHED_BYTES = 256 << 20;

    /** A larger file is renamed only if it is unchanged. */
    private static final int MAX_FILE_BYTES = 1 << 20;

    private static final int MIN_SIMILARITY_PERCENT = 50;
    private static final int MAX_INEXACT_FILE_COUNT = 1_000;

    private Renames() {}

    /** Returns {@code changes} in order, with one rename in place of each deletion and addition that form one. */
    static List<PathChange> detectRenames(StoreObjectReader reader, List<PathChange> changes) throws IOException {
        Map<String, TreeEntry> deletions = new LinkedHashMap<>();
        Map<String, TreeEntry> additions = new LinkedHashMap<>();
        for (PathChange change : changes) {
            if (change.isDeletion()) {
                deletions.put(change.oldPath(), change.oldEntry());
            } else if (change.isAddition()) {
                additions.put(change.newPath(), change.newEntry());
            }
        }
        if (deletions.isEmpty() || additions.isEmpty()) {
            return changes;
        }
        Map<String, PathChange> renames = new HashMap<>();
        for (DiffEntry pair : findPairs(reader, deletions, additions)) {
            // JGit reports further matches of a deleted file as copies. For git they are additions.
            TreeEntry newEntry = additions.get(pair.getNewPath());
            TreeEntry oldEntry = newEntry == null ? null : deletions.remove(pair.getOldPath());
            if (oldEntry != null && newEntry != null) {
                renames.put(
                        pair.getNewPath(),
                        new PathChange(pair.getOldPath(), oldEntry, pair.getNewPath(), newEntry, pair.getScore()));
            }
        }
        return changes.stream()
                .filter(change -> !change.isDeletion() || deletions.containsKey(change.oldPath()))
                .map(change -> renames.getOrDefault(change.newPath(), change))
                .toList();
    }

    /** Returns the most similar pairs first. */
    private static List<DiffEntry> findPairs(
            StoreObjectReader reader, Map<String, TreeEntry> deletions, Map<String, TreeEntry> additions)
            throws IOException {
        var deletionCounts =
                deletions.values().stream().collect(Collectors.groupingBy(TreeEntry::id, Collectors.counting()));
        long exactPairCount = additions.values().stream()
                .mapToLong(entry -> deletionCounts.getOrDefault(entry.id(), 0L))
                .sum();
        if (exactPairCount > MAX_EXACT_PAIR_COUNT) {
            return List.of();
        }
        List<ObjectId> oldIds = listUnmatchedBlobs(deletions.values(), additions.values());
        List<ObjectId> newIds = listUnmatchedBlobs(additions.values(), deletions.values());
        reader.prefetchObjects(Stream.concat(newIds.stream(), oldIds.stream()));
        boolean comparesContent = !oldIds.isEmpty()
                && Math.max(oldIds.size(), newIds.size()) <= MAX_INEXACT_FILE_COUNT
                && oldIds.size()
                                * newIds.stream()
                                        .mapToLong(id -> Math.min(
                                                MAX_FILE_BYTES,
                                                reader.getObject(id).getSize()))
                                        .sum()
                        <= MAX_HASHED_BYTES;
        reader.reserveWorkingMemory(
                Long.BYTES * (exactPairCount + (comparesContent ? (long) oldIds.size() * newIds.size() : 0)));

        RenameDetector detector = new RenameDetector(reader, new Config().get(DiffConfig.KEY));
        detector.setBigFileThreshold(MAX_FILE_BYTES);
        detector.setRenameScore(MIN_SIMILARITY_PERCENT);
        detector.setRenameLimit(comparesContent ? 0 : -1);
        deletions.forEach((path, entry) -> detector.add(new Candidate(new PathChange(path, entry, TreeEntry.ABSENT))));
        additions.forEach((path, entry) -> detector.add(new Candidate(new PathChange(path, TreeEntry.ABSENT, entry))));
        try {
            return detector.compute(reader, NullProgressMonitor.INSTANCE).stream()
                    .sorted(Comparator.comparingInt(DiffEntry::getScore).reversed())
                    .toList();
        } catch (CanceledException e) {
            throw new IllegalStateException("NullProgressMonitor never cancels", e);
        }
    }

    private static List<ObjectId> listUnmatchedBlobs(Collection<TreeEntry> entries, Collection<TreeEntry> others) {
        Set<ObjectId> otherIds = others.stream().map(TreeEntry::id).collect(Collectors.toSet());
        return entries.stream()
                .filter(TreeEntry::isBlob)
                .map(TreeEntry::id)
                .filter(id -> !otherIds.contains(id))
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
