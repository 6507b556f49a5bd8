package dev.packtable.cli.backup;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Verifies the files of a streamed manifest, and skips those that it has verified recently. Not thread-safe. */
final class FileVerifier {
    private static final int MAX_RECENT_FILE_COUNT = 10_000;

    private final DataFiles files;

    /** The least recently used first. */
    private final SequencedSet<DataFile> recentFiles = new LinkedHashSet<>();

    FileVerifier(DataFiles files) {
        this.files = files;
    }

    /** Throws {@link DamagedBackupException} unless all of {@code candidates} are intact. */
    void verifyAll(Collection<DataFile> candidates) throws IOException {
        for (DataFile file : candidates) {
            if (!recentFiles.contains(file)) {
                files.verifyDigest(file);
            }
            recentFiles.addLast(file);
            if (recentFiles.size() > MAX_RECENT_FILE_COUNT) {
                recentFiles.removeFirst();
            }
        }
    }
}
