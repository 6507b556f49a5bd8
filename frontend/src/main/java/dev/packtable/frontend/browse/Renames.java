package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.eclipse.jgit.api.errors.CanceledException;
import org.eclipse.jgit.diff.DiffConfig;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.RenameDetector;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.NullProgressMonitor;

/** Bounds JGit's rename detection, whose memory and time are quadratic in the number of files. */
final class Renames {
    /** JGit allocates 8 bytes for each pair of a deleted and an added file with the same ID. */
    private static final long MAX_EXACT_PAIR_COUNT = 1_000_000;
    /** JGit hashes each added file again for each deleted one. */
    private static final long MAX_HASHED_BYTES = 256 << 20;

    private Renames() {}

    /** A file of over {@code maxTextBytes} is renamed only if it is unchanged. */
    static List<DiffEntry> detectRenames(StoreObjectReader reader, List<DiffEntry> changes, int maxTextBytes)
            throws IOException {
        var deletionCounts = selectChanges(changes, DiffEntry.ChangeType.DELETE).stream()
                .collect(Collectors.groupingBy(DiffEntry::getOldId, Collectors.counting()));
        var unmatchedDeletionCounts = new HashMap<>(deletionCounts);
        long exactPairCount = 0;
        long unmatchedBytes = 0;
        for (DiffEntry addition : selectChanges(changes, DiffEntry.ChangeType.ADD)) {
            long matchCount = deletionCounts.getOrDefault(addition.getNewId(), 0L);
            exactPairCount += matchCount;
            unmatchedDeletionCounts.remove(addition.getNewId());
            if (matchCount == 0 && addition.getNewMode().getObjectType() == OBJ_BLOB) {
                unmatchedBytes += Math.min(
                        maxTextBytes, reader.getObjectSize(addition.getNewId().toObjectId(), OBJ_BLOB));
            }
        }
        if (exactPairCount > MAX_EXACT_PAIR_COUNT) {
            return changes;
        }
        reader.reserveMemory(Long.BYTES * (int) exactPairCount);
        RenameDetector detector = new RenameDetector(reader, new Config().get(DiffConfig.KEY));
        detector.setBigFileThreshold(maxTextBytes);
        if (unmatchedDeletionCounts.values().stream().reduce(0L, Long::sum) * unmatchedBytes > MAX_HASHED_BYTES) {
            detector.setRenameLimit(-1);
        }
        detector.addAll(changes);
        try {
            return detector.compute(reader, NullProgressMonitor.INSTANCE);
        } catch (CanceledException e) {
            throw new IllegalStateException("NullProgressMonitor never cancels", e);
        }
    }

    private static List<DiffEntry> selectChanges(List<DiffEntry> changes, DiffEntry.ChangeType type) {
        return changes.stream().filter(change -> change.getChangeType() == type).toList();
    }
}
