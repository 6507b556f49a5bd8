package dev.packtable.cli.config;

import java.nio.file.Files;
import java.nio.file.Path;

/** A file that is checked when the configuration is read, so that the error names its key. */
public record ReadableFile(Path path) {
    public ReadableFile {
        if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            throw new IllegalArgumentException(path + " is not a readable file");
        }
    }
}
