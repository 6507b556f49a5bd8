package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.ObjectFormat;
import java.util.Optional;

/** A commit's signature header and the rest of the commit, as {@code git verify-commit} separates them. Both are byte strings. */
record CommitSignature(String signature, String payload) {
    private static final String HEADER_PREFIX = "gpgsig";

    /** The payload also lacks the signatures for other object formats. */
    static Optional<CommitSignature> parse(byte[] rawCommit, ObjectFormat format) {
        String header = HEADER_PREFIX + (format == ObjectFormat.SHA_1 ? " " : "-" + format.getName() + " ");
        String commit = new String(rawCommit, ISO_8859_1);
        if (!commit.contains("\n" + header)) {
            return Optional.empty();
        }
        StringBuilder signature = new StringBuilder();
        StringBuilder payload = new StringBuilder();
        int start = 0;
        for (int headerStart = 0; start < commit.length() && commit.charAt(start) != '\n'; ) {
            int lineFeed = commit.indexOf('\n', start);
            int end = lineFeed < 0 ? commit.length() : lineFeed + 1;
            headerStart = commit.charAt(start) == ' ' ? headerStart : start;
            if (commit.startsWith(header, headerStart)) {
                signature.append(commit, start + (start == headerStart ? header.length() : 1), end);
            } else if (!commit.startsWith(HEADER_PREFIX, headerStart)) {
                payload.append(commit, start, end);
            }
            start = end;
        }
        return signature.isEmpty()
                ? Optional.empty()
                : Optional.of(new CommitSignature(signature.toString(), payload + commit.substring(start)));
    }
}
