package dev.packtable.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Option;

/** Where a command indexes the packs of a backup. */
final class ScratchOptions {
    @Option(
            names = "--scratch-dir",
            paramLabel = "DIR",
            defaultValue = "${env:TMPDIR:-/tmp}",
            description = "Holds a copy of each pool in progress. Default: the variable TMPDIR, or /tmp.")
    private Path parentDirectory;

    /** Returns a private directory, which is deleted when the command exits or is interrupted. */
    Path createScratchDirectory() throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "packtable-backup-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> FileUtils.deleteQuietly(directory.toFile())));
        return directory;
    }
}
