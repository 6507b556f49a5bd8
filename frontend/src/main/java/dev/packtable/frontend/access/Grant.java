package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a caller may do.
 *
 * @param subject who the caller is, in the forge's own terms
 * @param repositories the scope, as patterns: {@code owner/name}, {@code owner/*} (at every depth) or {@code *}
 * @param quarantineId names the pending push whose objects the pre-receive callback may read
 */
public record Grant(
        String subject,
        Permission permission,
        List<String> repositories,
        @Nullable String quarantineId) {
    private static final int MAX_SUBJECT_LENGTH = 255;
    private static final int MAX_PATTERN_COUNT = 1_000;

    public static final Grant ANONYMOUS = new Grant("anonymous", Permission.READ, List.of());
    static final Grant CLUSTER_ADMIN = new Grant("admin", Permission.ADMIN, List.of("*"));

    public Grant {
        if (subject.isEmpty() || subject.length() > MAX_SUBJECT_LENGTH) {
            throw new InvalidRequestException("subject must have 1 to " + MAX_SUBJECT_LENGTH + " characters");
        }
        if (repositories.size() > MAX_PATTERN_COUNT) {
            throw new InvalidRequestException("repositories must have at most " + MAX_PATTERN_COUNT + " patterns");
        }
        repositories = List.copyOf(repositories);
        repositories.forEach(Grant::checkPattern);
    }

    public Grant(String subject, Permission permission, List<String> repositories) {
        this(subject, permission, repositories, null);
    }

    public boolean allows(Permission required, RepositoryName name) {
        return permission.compareTo(required) >= 0
                && repositories.stream().anyMatch(pattern -> matchesPattern(pattern, name.value()));
    }

    public boolean canRead(RepositorySettings repository) {
        return repository.isPublic() || allows(Permission.READ, repository.name());
    }

    /** Throws unless {@link #allows}. The error does not depend on whether the repository exists. */
    public void requirePermission(Permission required, RepositoryName name) {
        if (!allows(required, name)) {
            throw createDenial(required.name().toLowerCase(Locale.ROOT) + " permission on " + name);
        }
    }

    public boolean isClusterAdmin() {
        return permission == Permission.ADMIN && repositories.contains("*");
    }

    public void requireClusterAdmin() {
        if (!isClusterAdmin()) {
            throw createDenial("admin permission on *");
        }
    }

    public void requireAuthenticated() {
        if (equals(ANONYMOUS)) {
            throw new ProblemException(Problem.UNAUTHORIZED, "authentication required");
        }
    }

    private ProblemException createDenial(String requirement) {
        requireAuthenticated();
        return new ProblemException(Problem.FORBIDDEN, "this request needs " + requirement);
    }

    private static boolean matchesPattern(String pattern, String name) {
        return pattern.endsWith("*") ? name.regionMatches(0, pattern, 0, pattern.length() - 1) : name.equals(pattern);
    }

    private static void checkPattern(String pattern) {
        try {
            var _ = new RepositoryName(pattern.equals("*") ? "owner/name" : pattern.replaceFirst("/\\*\\z", "/x"));
        } catch (InvalidRequestException e) {
            throw new InvalidRequestException(
                    "repository pattern '" + pattern + "' is not OWNER/NAME, OWNER/* or *", e);
        }
    }
}
