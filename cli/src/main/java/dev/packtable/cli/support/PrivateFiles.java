package dev.packtable.cli.support;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates files and directories that only their owner can read. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates the missing directories of {@code path} with mode 0700. */
    public static Path createDirectories(Path path) throws IOException {
        return Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Replaces {@code file} atomically and durably. It gets mode 0600, like every temporary file. */
    public static void writeString(Path file, String content) throws IOException {
        Path parent = createDirectories(requireNonNull(file.getParent()));
        Path temporaryFile = Files.createTempFile(parent, null, null);
        Files.writeString(temporaryFile, content, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel channel = FileChannel.open(parent)) {
            channel.force(true);
        }
    }
}
