package dev.packtable.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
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

    public static void writeString(Path file, String content) throws IOException {
        writeBytes(file, content.getBytes(UTF_8));
    }

    /** Replaces {@code file} atomically and durably. It gets mode 0600, like every temporary file. */
    public static void writeBytes(Path file, byte[] content) throws IOException {
        Path parent = createDirectories(requireNonNull(file.getParent()));
        Path temporaryFile = Files.createTempFile(parent, null, null);
        Files.write(temporaryFile, content, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(parent);
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
