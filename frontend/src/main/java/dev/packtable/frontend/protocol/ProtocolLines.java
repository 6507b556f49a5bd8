package dev.packtable.frontend.protocol;

import dev.packtable.store.InvalidRequestException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses the values in protocol lines, and makes text safe to put in one. */
final class ProtocolLines {
    private static final int MAX_QUOTED_LENGTH = 100;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cntrl}");
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,18}");

    private ProtocolLines() {}

    /** Returns the text before the first space, or the whole line. */
    static String getKeyword(String line) {
        int spaceIndex = line.indexOf(' ');
        return spaceIndex < 0 ? line : line.substring(0, spaceIndex);
    }

    /** Returns the text after the first space, or an empty string. */
    static String getArgument(String line) {
        int spaceIndex = line.indexOf(' ');
        return spaceIndex < 0 ? "" : line.substring(spaceIndex + 1);
    }

    static long parseNumber(String name, String text, long min, long max) {
        long value = DECIMAL.matcher(text).matches() ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw createSyntaxError("invalid " + name, text);
        }
        return value;
    }

    /** Parses the capability list of protocol v0. */
    static Set<String> parseCapabilities(String text) {
        return new HashSet<>(Arrays.asList(text.split(" ", 64)));
    }

    static InvalidRequestException createSyntaxError(String description, String input) {
        return new InvalidRequestException(
                "protocol error: " + description + " '" + sanitizeMessage(input, MAX_QUOTED_LENGTH) + "'");
    }

    /** Returns one line without terminal escapes, truncated to {@code maxLength}. */
    static String sanitizeMessage(String text, int maxLength) {
        String truncated = text.length() > maxLength ? text.substring(0, maxLength - 3) + "..." : text;
        return CONTROL_CHARACTER.matcher(truncated).replaceAll(" ");
    }
}
