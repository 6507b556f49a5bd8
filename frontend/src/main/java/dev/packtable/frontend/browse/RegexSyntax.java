package dev.packtable.frontend.browse;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Derives bounds from the text of an RE2 expression, since RE2/J does not expose its syntax tree. */
final class RegexSyntax {
    private static final Pattern COUNTED_REPETITION = Pattern.compile("\\{(?:([0-9]{1,9}),)?([0-9]{1,9})?}");
    private static final Pattern CASE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*i");
    private static final Pattern TOKEN = Pattern.compile(
            String.join(
                    "|",
                    "(?<empty>\\\\Q\\\\E|\\(\\?[a-zA-Z-]*\\))",
                    "(?<repetition>[*+?]|\\{[0-9]+(?:,[0-9]*)?})",
                    "\\\\(?<escaped>\\p{Punct})",
                    "\\\\Q.*?(?:\\\\E|\\z)",
                    "\\\\(?:[pPx]\\{[^}]*}|[pP].|x..|[0-7]{1,3}|.)",
                    "\\[\\^?+]?+(?:\\[:\\^?[a-z]+:]|\\\\.|[^]])*+]",
                    "[()|.^$]",
                    "(?<plain>.)"),
            Pattern.DOTALL);

    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:x\\{0*(\\p{XDigit}{1,6})}|(.))", Pattern.DOTALL);
    private static final Pattern UNFOLDABLE =
            Pattern.compile("[\\x{1C80}-\\x{1C88}]|\\[.*[\\x00-\\x{1C7F}]-[^\\x00-\\x{1C88}]", Pattern.DOTALL);

    private RegexSyntax() {}

    /** Returns whether {@code regex} might name a character from U+1C80 to U+1C88. RE2/J 1.8 never finishes folding those. */
    static boolean hasUnfoldableCharacter(String regex) {
        String unescaped = ESCAPE.matcher(regex).replaceAll(escape -> {
            int codePoint =
                    escape.group(1) == null ? escape.group(2).codePointAt(0) : Integer.parseInt(escape.group(1), 16);
            return codePoint < 0x80 ? "a" : Character.toString(Math.min(codePoint, Character.MAX_CODE_POINT));
        });
        return UNFOLDABLE.matcher(unescaped).find();
    }

    /** Returns whether a part of {@code regex} might turn on case folding. */
    static boolean hasCaseFlag(String regex) {
        return CASE_FLAG.matcher(regex).find();
    }

    /** Returns an upper bound of the atoms of {@code regex} after its counted repetitions are expanded. */
    static double estimateExpandedSize(String regex) {
        double atomCount = regex.length();
        double factor = 1;
        for (Matcher repetition = COUNTED_REPETITION.matcher(regex); repetition.find(); ) {
            String maxCount = repetition.group(repetition.group(2) == null ? 1 : 2);
            int count = maxCount == null ? 1 : Math.max(1, Integer.parseInt(maxCount));
            // Only what ends like this can contain another repetition.
            if (regex.startsWith(")", repetition.start() - 1) || regex.startsWith("\\E", repetition.start() - 2)) {
                factor *= count;
            } else {
                atomCount += count;
            }
        }
        return atomCount * factor;
    }

    /**
     * Returns ASCII strings of which each match of the valid {@code regex} contains one. A string is empty if no such text is
     * known. With {@code ignoresCase}, a match can have it in another ASCII case.
     */
    static List<String> listRequiredLiterals(String regex, boolean ignoresCase) {
        // This is either the end of a range, or a hyphen before a named class.
        if (regex.contains("-[:")) {
            return List.of("");
        }
        List<String> literals = new ArrayList<>();
        String longest = "";
        StringBuilder run = new StringBuilder();
        int depth = 0;
        for (Matcher token = TOKEN.matcher(regex); token.find(); ) {
            String literal = token.group(token.group("plain") == null ? "escaped" : "plain");
            if (literal != null && depth == 0 && isExactAscii(literal.charAt(0), ignoresCase)) {
                run.append(literal);
            } else if (token.group("empty") == null) {
                int length = run.length() - (token.group("repetition") == null ? 0 : 1);
                longest = length > longest.length() ? run.substring(0, length) : longest;
                run.setLength(0);
                depth += token.group().equals("(") ? 1 : token.group().equals(")") ? -1 : 0;
                if (depth == 0 && token.group().equals("|")) {
                    literals.add(longest);
                    longest = "";
                }
            }
        }
        literals.add(run.length() > longest.length() ? run.toString() : longest);
        return literals;
    }

    /** Unicode folds K and S with characters that are not ASCII. */
    private static boolean isExactAscii(char character, boolean ignoresCase) {
        return character < 0x80 && !(ignoresCase && "KkSs".indexOf(character) >= 0);
    }
}
