package dev.packtable.cluster;

import dev.packtable.cluster.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a corrupt store under another name for as long as it may hold the last copy of something. */
final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
    private static final String SUFFIX = ".corrupt";

    private Quarantine() {}

    static void addStore(Path directory) throws IOException {
        if (Files.exists(directory)) {
            Path target = directory.resolveSibling(directory.getFileName() + SUFFIX);
            LOG.warn("moving the corrupt store to {}", target);
            Directories.deleteRecursively(target);
            Files.move(directory, target);
        }
    }

    /**
     * Deletes each store whose replacement is complete or might not fit into {@code spareBytes}. The caller must know that
     * other nodes have all of its data.
     */
    static void deleteStores(Path dataDirectory, boolean rebuilt, long spareBytes) throws IOException {
        for (String name : List.of("raft", "content")) {
            Path directory = dataDirectory.resolve(name + SUFFIX);
            if (Files.exists(directory) && (rebuilt || sumFileSizes(directory) > spareBytes)) {
                LOG.warn("deleting the corrupt store {}, since other nodes have its data", directory);
                Directories.deleteRecursively(directory);
            }
        }
    }

    private static long sumFileSizes(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile)
                    .mapToLong(path -> path.toFile().length())
                    .sum();
        }
    }
}
