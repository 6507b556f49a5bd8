package dev.packtable.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.R_HEADS;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.request.Latin1Strings;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import org.eclipse.jgit.lib.Repository;

/** The default branch in a repository's settings. Each {@code char} of {@code name} is one byte. */
record DefaultBranch(String name) {
    static final String TEXT_FIELD = "default_branch";
    static final String BASE64_FIELD = "default_branch_base64";

    private static final int MAX_TEXT_BYTES = 1_000;
    private static final String PLACEHOLDER_PREFIX = "packtable-import-";

    static DefaultBranch parse(JsonNode settings) {
        return new DefaultBranch(
                settings.hasNonNull(BASE64_FIELD)
                        ? new String(
                                Base64.getDecoder()
                                        .decode(settings.get(BASE64_FIELD).asText()),
                                ISO_8859_1)
                        : Latin1Strings.fromText(settings.required(TEXT_FIELD).asText()));
    }

    /** Returns a branch that no repository has. While it is the default, a push can delete any branch. */
    static DefaultBranch createPlaceholder() {
        return new DefaultBranch(PLACEHOLDER_PREFIX + UUID.randomUUID());
    }

    boolean isPlaceholder() {
        return name.matches(PLACEHOLDER_PREFIX + "[0-9a-f-]{36}");
    }

    String getRefName() {
        return R_HEADS + name;
    }

    Map<String, String> toFields() {
        String text = Latin1Strings.toText(name);
        // Without the bytes, the API refuses what looks like a mistake.
        return Latin1Strings.isUtf8(name)
                        && name.length() <= MAX_TEXT_BYTES
                        && !name.startsWith(R_HEADS)
                        && Repository.isValidRefName(getRefName())
                ? Map.of(TEXT_FIELD, text)
                : Map.of(TEXT_FIELD, text, BASE64_FIELD, Base64.getEncoder().encodeToString(name.getBytes(ISO_8859_1)));
    }
}
