package dev.packtable.store.fsck;

import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the variables of a Git configuration file as git does: every occurrence, in order, up to the first syntax error.
 * JGit's {@code Config} returns none of a file that has an error, which would hide a value that git acts on.
 */
final class ConfigScanner {
    private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
    private static final String ESCAPE = "\\\\[\\ntbn\\\\\"]";
    private static final String QUOTED = "\"(?:[^\"\\\\\\n]|" + ESCAPE + ")*+\"";
    private static final String COMMENT = "[#;][^\\n]*+";
    private static final String SECTION =
            "\\[(?!])(?<section>[A-Za-z0-9.-]*+)(?:[ \\t\\r]++\"(?<subsection>(?:[^\"\\\\\\n]|\\\\[^\\n])*+)\")?]";
    private static final String VARIABLE =
            "(?<key>[A-Za-z][A-Za-z0-9-]*+)[ \\t]*+(?:=(?:[ \\t\\r]|\\\\\\n|\"(?:\\\\\\n)*+\")*+"
                    + "(?<value>(?:[ \\t\\r]*+(?:[^ \\t\\r\\n\"\\\\#;]|" + ESCAPE + "|" + QUOTED + "))*+)[ \\t\\r]*+(?:"
                    + COMMENT + ")?)?\\n";
    private static final Pattern TOKEN =
            Pattern.compile("\\G(?:[ \\t\\r\\n]++|" + COMMENT + "|" + SECTION + "|" + VARIABLE + ")");
    private static final Pattern QUOTE_OR_ESCAPE = Pattern.compile("\"|" + ESCAPE);

    private ConfigScanner() {}

    /** Passes each full variable name and its value, or an empty value, to {@code visitor} until that returns false. Each {@code char} is one byte. */
    static void scanVariables(String text, BiPredicate<String, String> visitor) {
        String lines = text.substring(text.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0)
                .replace("\r\n", "\n");
        String prefix = "";
        // The first added line feed can be escaped by a final backslash.
        for (Matcher token = TOKEN.matcher(lines + "\n\n"); token.find(); ) {
            if (token.group("section") != null) {
                String subsection = token.group("subsection");
                prefix = token.group("section").toLowerCase(Locale.ROOT) + "."
                        + (subsection == null ? "" : subsection.replaceAll("(?s)\\\\(.)", "$1") + ".");
            } else if (token.group("key") != null) {
                String value = token.group("value");
                if (!visitor.test(
                        prefix + token.group("key").toLowerCase(Locale.ROOT),
                        value == null ? "" : unescapeValue(value))) {
                    return;
                }
            }
        }
    }

    private static String unescapeValue(String value) {
        return QUOTE_OR_ESCAPE
                .matcher(value)
                .replaceAll(match -> match.group().equals("\"")
                        ? ""
                        : Matcher.quoteReplacement(match.group().translateEscapes()));
    }
}
