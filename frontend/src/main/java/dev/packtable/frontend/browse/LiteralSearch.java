package dev.packtable.frontend.browse;

import dev.packtable.store.RequestCancellation;

/**
 * Searches a user's text for a user's literal. {@link String#indexOf(String)} can compare all of the literal at each offset,
 * and has no safepoint, so one call on a long text would block every thread of the JVM from the next GC until it returns.
 */
final class LiteralSearch {
    /** The offsets that are tried between two checks for cancellation. */
    static final int WINDOW_LENGTH = 32 << 10;

    private LiteralSearch() {}

    /** Returns the first offset of {@code literal} from {@code start}, or else the length of {@code text}. */
    static int findOffset(String text, String literal, int start) {
        for (int offset = start; offset < text.length(); offset += WINDOW_LENGTH) {
            if (offset > start) {
                RequestCancellation.checkCancelled();
            }
            int match =
                    text.indexOf(literal, offset, Math.min(text.length(), offset + WINDOW_LENGTH + literal.length()));
            if (match >= 0) {
                return match;
            }
        }
        return text.length();
    }

    /** {@code literal} must not be empty. */
    static boolean containsLiteral(String text, String literal) {
        return findOffset(text, literal, 0) < text.length();
    }
}
