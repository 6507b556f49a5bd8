package dev.packtable.cli.admin;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.packtable.cli.config.Durations;
import dev.packtable.cli.support.CommandException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a repository's {@code retention_seconds} and {@code expires_at}. */
final class LifetimeOptions {
    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "How long it and its lost history can be restored, or default for retention_period.")
    private @Nullable String retention;

    @Option(names = "--expires-at", paramLabel = "TIME", description = "Delete it at this RFC 3339 time, or never.")
    private @Nullable String expiresAt;

    /** Returns the fields of a request's body. */
    Map<String, Object> toFields() {
        Map<String, Object> fields = new HashMap<>();
        if (retention != null) {
            fields.put("retention_seconds", retention.equals("default") ? NullNode.instance : parseSeconds(retention));
        }
        if (expiresAt != null) {
            fields.put("expires_at", expiresAt.equals("never") ? NullNode.instance : expiresAt);
        }
        return fields;
    }

    private static long parseSeconds(String duration) {
        try {
            return Math.ceilDiv(Durations.parse(duration).toMillis(), 1000);
        } catch (IllegalArgumentException e) {
            throw new CommandException("--retention: " + e.getMessage());
        }
    }
}
