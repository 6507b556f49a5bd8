package dev.packtable.frontend.browse;

import dev.packtable.store.InvalidRequestException;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;

/** A pattern of a {@code .gitattributes} file. JGit's matcher can backtrack without bound; this one cannot. */
final class GlobPattern {
    private static final int MAX_STEP_COUNT = 1_000_000;
    private static final Pattern TOKEN = Pattern.compile(
            "(?<![^/])\\*{2,}/|/\\*{2,}$|\\*+|\\[[!^]?+]?+(?:\\[:\\w+:]|\\\\.|[^]])*+]|\\\\?.", Pattern.DOTALL);
    private static final Pattern CLASS_MEMBER = Pattern.compile("\\[:(\\w)(\\w+):]|\\\\?.", Pattern.DOTALL);

    private final Pattern regex;
    private final boolean isDirectoryOnly;
    private final boolean isNameOnly;

    GlobPattern(String glob) {
        isDirectoryOnly = glob.endsWith("/");
        String path = isDirectoryOnly ? glob.substring(0, glob.length() - 1) : glob;
        isNameOnly = !path.contains("/");
        String relativePath = path.startsWith("/") ? path.substring(1) : path;
        regex = compileRegex(
                relativePath.matches("\\*{2,}")
                        ? ".*"
                        : TOKEN.matcher(relativePath)
                                .results()
                                .map(token -> translateToken(token.group()))
                                .collect(Collectors.joining()));
    }

    /** {@code path} is relative to the directory of the {@code .gitattributes} file. */
    boolean matches(String path, boolean isDirectory) {
        return (isDirectory || !isDirectoryOnly)
                && regex.matcher(limitSteps(isNameOnly ? TreePaths.getName(path) : path))
                        .matches();
    }

    /** In a ref name a wildcard also matches a slash, so slashes become a character that no ref name has. */
    static GlobPattern forRefName(String glob) {
        return new GlobPattern(glob.replace('/', '~'));
    }

    boolean matchesRefName(String name) {
        return matches(name.replace('/', '~'), false);
    }

    /** As in git, a pattern with an invalid character class matches nothing. */
    private static Pattern compileRegex(String regex) {
        try {
            return Pattern.compile(regex, Pattern.DOTALL);
        } catch (PatternSyntaxException _) {
            return Pattern.compile("(?!)");
        }
    }

    private static String translateToken(String token) {
        return switch (token.charAt(0)) {
            case '*' -> token.endsWith("/") ? "(?:.*/)?" : "[^/]*";
            case '?' -> "[^/]";
            case '/' -> token.length() > 1 ? "/.*" : "/";
            case '[' -> token.length() > 1 ? translateClass(token) : quoteLast(token);
            default -> quoteLast(token);
        };
    }

    private static String translateClass(String token) {
        boolean isNegated = token.charAt(1) == '!' || token.charAt(1) == '^';
        return CLASS_MEMBER
                .matcher(token.substring(isNegated ? 2 : 1, token.length() - 1))
                .results()
                .map(member -> member.group(1) != null
                        ? "\\p{" + member.group(1).toUpperCase(Locale.ROOT)
                                + member.group(2).replace("digit", "Digit") + "}"
                        : member.group().equals("-") ? "-" : quoteLast(member.group()))
                .collect(Collectors.joining("", isNegated ? "(?!/)[^" : "(?!/)[", "]"));
    }

    private static String quoteLast(String token) {
        return "\\x%02x".formatted((int) token.charAt(token.length() - 1));
    }

    /** Ends a match that reads too many characters. */
    private static CharSequence limitSteps(String text) {
        int[] stepCount = {0};
        return new ObservedText(text, _ -> {
            if (++stepCount[0] > MAX_STEP_COUNT) {
                throw new InvalidRequestException(
                        "a .gitattributes pattern needs over " + MAX_STEP_COUNT + " steps for one path");
            }
        });
    }
}
