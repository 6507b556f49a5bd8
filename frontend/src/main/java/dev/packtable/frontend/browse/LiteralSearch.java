package dev.packtable.frontend.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.RequestCancellation;
import io.netty.buffer.search.AbstractSearchProcessorFactory;
import io.netty.buffer.search.SearchProcessor;
import io.netty.buffer.search.SearchProcessorFactory;

/**
 * Searches byte strings for a literal, in time linear in their length. Immutable and thread-safe.
 *
 * <p>{@link String#indexOf(String)} is vectorized, but can compare all of the literal at each offset, and has no safepoint: one
 * long call blocks every thread of the JVM at the next GC. So it gets only a prefix of the literal and a window of the text.
 * From the first occurrence of that prefix, the Knuth-Morris-Pratt algorithm continues.
 */
final class LiteralSearch {
    /** The offsets that are tried between two checks for cancellation. */
    static final int WINDOW_LENGTH = 32 << 10;

    private static final int MAX_PREFIX_LENGTH = 16;

    private final int literalLength;
    private final String prefix;
    private final SearchProcessorFactory automaton;

    LiteralSearch(String literal) {
        literalLength = literal.length();
        prefix = literal.substring(0, Math.min(literalLength, MAX_PREFIX_LENGTH));
        automaton = AbstractSearchProcessorFactory.newKmpSearchProcessorFactory(literal.getBytes(ISO_8859_1));
    }

    /** Returns the first offset of the literal from {@code start}, or else the length of {@code text}. */
    int findOffset(String text, int start) {
        int prefixOffset = findPrefix(text, start);
        if (literalLength == prefix.length()) {
            return prefixOffset;
        }
        SearchProcessor processor = automaton.newSearchProcessor();
        for (int offset = prefixOffset; offset < text.length(); offset++) {
            if (offset % WINDOW_LENGTH == WINDOW_LENGTH - 1) {
                RequestCancellation.checkCancelled();
            }
            if (completesLiteral(processor, text.charAt(offset))) {
                return offset + 1 - literalLength;
            }
        }
        return text.length();
    }

    /** The literal must not be empty. */
    boolean occursIn(String text) {
        return findOffset(text, 0) < text.length();
    }

    private static boolean completesLiteral(SearchProcessor processor, char character) {
        try {
            return !processor.process((byte) character);
        } catch (Exception e) {
            throw new IllegalStateException("the Knuth-Morris-Pratt processor failed", e);
        }
    }

    private int findPrefix(String text, int start) {
        for (int offset = start; offset < text.length(); offset += WINDOW_LENGTH) {
            if (offset > start) {
                RequestCancellation.checkCancelled();
            }
            int match = text.indexOf(prefix, offset, Math.min(text.length(), offset + WINDOW_LENGTH + prefix.length()));
            if (match >= 0) {
                return match;
            }
        }
        return text.length();
    }
}
