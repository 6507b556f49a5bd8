package dev.packtable.cluster.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Directory operations that survive a power loss. */
public final class Directories {
    private Directories() {}

    public static Path create(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = create(requireNonNull(directory.toAbsolutePath().getParent()));
            Files.createDirectories(directory);
            sync(parent);
        }
        return directory;
    }

    /** Makes the creation and deletion of the directory's entries durable. */
    public static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    public static void deleteRecursively(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
