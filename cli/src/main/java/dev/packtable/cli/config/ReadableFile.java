package dev.packtable.cli.config;

import java.nio.file.Files;
import java.nio.file.Path;

/** A file that is checked when the configuration is read, so that the error names its key. */
public record ReadableFile(Path path) {
    public ReadableFile {
        if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            // The path is not quoted, since it may be a private key itself.
            throw new IllegalArgumentException("expected the path of a readable file");
        }
    }
}
