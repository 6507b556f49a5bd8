package dev.packtable.cli.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A credential that is read from its own file, so that configuration files hold none. */
public record Secret(String value) {
    private static final int MIN_LENGTH = 32;

    static Secret read(Path file) {
        String value;
        try {
            value = Files.readString(file).strip();
        } catch (IOException e) {
            throw new IllegalArgumentException(file + " is not a readable text file", e);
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
