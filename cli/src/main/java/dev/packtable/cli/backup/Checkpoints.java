package dev.packtable.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The pools that an unfinished {@code create} has copied, from which the next one resumes. Losing one only costs time. A
 * full backup has checkpoints of its own, because it must not build on older packs.
 */
record Checkpoints(Path directory, boolean isFull) {
    /** Returns the manifest of each pool, by pool ID. */
    Map<String, DataFile> readAll() throws IOException {
        Map<String, DataFile> manifests = new HashMap<>();
        for (String name : BackupDirectory.listFileNames(directory)) {
            if (name.endsWith(getSuffix())) {
                DataFile.tryParse(Files.readString(directory.resolve(name), ISO_8859_1))
                        .ifPresent(manifest -> manifests.put(name.replace(getSuffix(), ""), manifest));
            }
        }
        return manifests;
    }

    void addPool(String poolId, DataFile manifest) throws IOException {
        Files.writeString(directory.resolve(poolId + getSuffix()), manifest.toString());
    }

    private String getSuffix() {
        return isFull ? ".full" : ".incremental";
    }
}
