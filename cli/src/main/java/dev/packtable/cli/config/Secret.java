package dev.packtable.cli.config;

import dev.packtable.cli.support.TextFiles;
import java.io.IOException;
import java.nio.file.Path;

/** A credential that is read from its own file, so that configuration files hold none. */
public record Secret(String value) {
    private static final int MIN_LENGTH = 32;

    static Secret read(Path file) {
        String value;
        try {
            value = TextFiles.readString(file).strip();
        } catch (IOException e) {
            // The path is not quoted, since it may be the secret itself.
            throw new IllegalArgumentException("expected the path of a readable file that holds the secret", e);
        }
        if (value.length() < MIN_LENGTH) {
            throw new IllegalArgumentException(
                    file + " must hold at least " + MIN_LENGTH + " characters; create it with 'openssl rand -hex 32'");
        }
        return new Secret(value);
    }

    @Override
    public String toString() {
        return "Secret[redacted]";
    }
}
