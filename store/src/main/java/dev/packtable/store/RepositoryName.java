package dev.packtable.store;

import java.util.regex.Pattern;

/** A validated name of two or more levels, such as {@code owner/name} or {@code group/team/app}. Case-sensitive. */
public record RepositoryName(String value) {
    private static final int MAX_LENGTH = 255;
    private static final int MAX_LEVEL_LENGTH = 100;

    /** The Git URL of such a name would be a URL of the REST API. */
    private static final String RESERVED_PREFIX = "api/v1/";

    public static final String STAGING_PREFIX = "_import/";

    /** Two UUIDs. Any other name with the prefix is a user's. */
    private static final Pattern STAGING_SYNTAX = Pattern.compile(STAGING_PREFIX + "[0-9a-f-]{36}\\.[0-9a-f-]{36}");

    public RepositoryName {
        if (value.length() > MAX_LENGTH || !hasValidLevels(value) || value.endsWith(".git")) {
            throw new InvalidRequestException("a repository name must be OWNER/NAME or have more levels, with at most "
                    + MAX_LENGTH + " characters and no .git suffix; each level has 1 to 100 letters, digits, '.', '_'"
                    + " or '-', and does not start with '-'");
        }
        if (value.startsWith(RESERVED_PREFIX)) {
            throw new InvalidRequestException("a repository name must not start with " + RESERVED_PREFIX);
        }
    }

    /** A request validates its name several times, which with a regular expression took 1.5% of a push's CPU time. */
    private static boolean hasValidLevels(String value) {
        int levelCount = 0;
        for (int start = 0, end; start <= value.length(); start = end + 1, levelCount++) {
            end = start;
            while (end < value.length() && isLevelCharacter(value.charAt(end))) {
                end++;
            }
            int length = end - start;
            if (length == 0
                    || length > MAX_LEVEL_LENGTH
                    || (end < value.length() && value.charAt(end) != '/')
                    || value.charAt(start) == '-'
                    || value.regionMatches(start, "..", 0, length)) {
                return false;
            }
        }
        return levelCount >= 2;
    }

    private static boolean isLevelCharacter(char character) {
        return (character < 128 && Character.isLetterOrDigit(character)) || "_.-".indexOf(character) >= 0;
    }

    /** Parses a name that a repository is about to get. Only an existing name can have a level that ends in .git. */
    public static RepositoryName parseNew(String value) {
        if (value.contains(".git/")) {
            throw new InvalidRequestException("no level of a new repository name may end in .git");
        }
        return new RepositoryName(value);
    }

    /** Returns whether an import or restore is still filling this repository, and will then rename it. */
    public boolean isStaging() {
        return STAGING_SYNTAX.matcher(value).matches();
    }

    public String getLastLevel() {
        return value.substring(value.lastIndexOf('/') + 1);
    }

    @Override
    public String toString() {
        return value;
    }
}
