package dev.packtable.store;

import java.util.regex.Pattern;

/** A validated {@code owner/name}. Names are case-sensitive. */
public record RepositoryName(String value) {
    private static final String COMPONENT = "(?!\\.{1,2}(/|$))[A-Za-z0-9_.][A-Za-z0-9_.-]{0,99}";
    private static final Pattern SYNTAX = Pattern.compile(COMPONENT + "/" + COMPONENT);

    public RepositoryName {
        if (!SYNTAX.matcher(value).matches() || value.endsWith(".git")) {
            throw new InvalidRequestException(
                    "a repository name must be OWNER/NAME without a .git suffix; each part has"
                            + " 1 to 100 letters, digits, '.', '_' or '-', and does not start with '-'");
        }
    }

    @Override
    public String toString() {
        return value;
    }
}
