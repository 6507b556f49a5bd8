package dev.packtable.frontend.access;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import java.util.List;

/**
 * One permission on a set of repositories: an element of a token's {@code grants}.
 *
 * @param repositories patterns: {@code owner/name}, {@code owner/*} (at every depth), {@code *}, or {@code id:ID} for one
 *     repository under any name
 * @param refs the refs that the holder may change
 */
public record Scope(Permission permission, List<String> repositories, RefPatterns refs) {
    static final String ID_PREFIX = "id:";
    private static final int MAX_PATTERN_COUNT = 1_000;

    public Scope {
        checkPatternCount(repositories.size());
        repositories = List.copyOf(repositories);
        repositories.forEach(Scope::checkPattern);
    }

    /**
     * Returns whether the scope has {@code required}. A scope with limited refs never has {@link Permission#ADMIN} on a whole
     * repository, since a deletion, rename, fork, setting or GC affects other refs.
     */
    boolean hasPermission(Permission required) {
        return hasRefPermission(required) && (required != Permission.ADMIN || !refs.isLimited());
    }

    /** Returns whether the scope has {@code required} on its {@link #refs}. */
    boolean hasRefPermission(Permission required) {
        return permission.compareTo(required) >= 0;
    }

    public boolean hasIdPattern() {
        return repositories.stream().anyMatch(pattern -> pattern.startsWith(ID_PREFIX));
    }

    boolean matchesId(Repository repository) {
        return repositories.contains(ID_PREFIX + repository.getId());
    }

    boolean matchesExactName(RepositoryName name) {
        return repositories.contains(name.value());
    }

    boolean matchesWildcard(RepositoryName name) {
        return repositories.stream()
                .anyMatch(pattern ->
                        pattern.endsWith("*") && name.value().regionMatches(0, pattern, 0, pattern.length() - 1));
    }

    static void checkPatternCount(int patternCount) {
        if (patternCount > MAX_PATTERN_COUNT) {
            throw new InvalidRequestException("repositories must have at most " + MAX_PATTERN_COUNT + " patterns");
        }
    }

    private static void checkPattern(String pattern) {
        if (pattern.startsWith(ID_PREFIX) && Repository.isValidId(pattern.substring(ID_PREFIX.length()))) {
            return;
        }
        try {
            var _ = new RepositoryName(pattern.equals("*") ? "owner/name" : pattern.replaceFirst("/\\*\\z", "/x"));
        } catch (InvalidRequestException e) {
            throw new InvalidRequestException(
                    "repository pattern '" + pattern + "' is not OWNER/NAME, OWNER/*, * or id:ID", e);
        }
    }
}
