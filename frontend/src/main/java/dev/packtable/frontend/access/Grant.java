package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a caller may do.
 *
 * @param subject who the caller is, in the forge's own terms
 * @param repositories the scope, as patterns: {@code owner/name}, {@code owner/*} (at every depth), {@code *}, or
 *     {@code id:ID} for one repository under any name
 * @param quarantineId names the pending push whose objects the pre-receive callback may read
 * @param excludesPublic whether even a public repository is unreadable outside the scope
 * @param nameBinding is null if an exact name matches whichever repository has it
 */
public record Grant(
        String subject,
        Permission permission,
        List<String> repositories,
        @Nullable String quarantineId,
        boolean excludesPublic,
        NameHistory.@Nullable Binding nameBinding) {
    /** The HTTP request header with the argument of {@link #restrictToRepository}. */
    public static final String REPOSITORY_ID_HEADER = "Packtable-Repository-Id";

    private static final int MAX_SUBJECT_LENGTH = 255;
    private static final int MAX_PATTERN_COUNT = 1_000;
    private static final String ID_PREFIX = "id:";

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

    public Grant(String subject, Permission permission, List<String> repositories, @Nullable String quarantineId) {
        this(subject, permission, repositories, quarantineId, /* excludesPublic= */ false, null);
    }

    /** Returns whether a name pattern gives {@code required} on {@code name} itself. Check an existing repository with the overload. */
    public boolean allows(Permission required, RepositoryName name) {
        return permission.compareTo(required) >= 0
                && repositories.stream().anyMatch(pattern -> matchesPattern(pattern, name.value()));
    }

    public boolean allows(Permission required, Repository repository) {
        RepositoryName name = repository.getSettings().name();
        return (permission.compareTo(required) >= 0 && repositories.contains(ID_PREFIX + repository.getId()))
                || (allows(required, name)
                        && findNameBinding(name)
                                .map(binding -> binding.accepts(repository))
                                .orElse(true));
    }

    /** Returns the binding unless a wildcard pattern matches {@code name}. */
    Optional<NameHistory.Binding> findNameBinding(RepositoryName name) {
        return Optional.ofNullable(nameBinding)
                .filter(_ -> repositories.stream()
                        .noneMatch(pattern -> pattern.endsWith("*") && matchesPattern(pattern, name.value())));
    }

    boolean hasExactName() {
        return listNamePatterns().stream().anyMatch(pattern -> !pattern.endsWith("*"));
    }

    Grant bindNames(NameHistory.Binding binding) {
        return hasExactName()
                ? new Grant(subject, permission, repositories, quarantineId, excludesPublic, binding)
                : this;
    }

    public boolean canRead(Repository repository) {
        return (repository.getSettings().isPublic() && !excludesPublic) || allows(Permission.READ, repository);
    }

    /** Returns this grant for only the repository with {@code repositoryId}, or unchanged if that is null. */
    public Grant restrictToRepository(@Nullable String repositoryId) {
        if (repositoryId == null) {
            return this;
        }
        if (!Repository.isValidId(repositoryId)) {
            throw new InvalidRequestException(REPOSITORY_ID_HEADER + " must be 32 lower-case hexadecimal digits");
        }
        requireClusterAdmin();
        return new Grant(
                subject, permission, List.of(ID_PREFIX + repositoryId), quarantineId, /* excludesPublic= */ true, null);
    }

    public List<String> listNamePatterns() {
        return repositories.stream()
                .filter(pattern -> !pattern.startsWith(ID_PREFIX))
                .toList();
    }

    /**
     * Throws if no repository of that name could be allowed, which needs no storage read. The caller must then pass the
     * repository that it acts on to {@link #requirePermission(Permission, Repository)}.
     */
    public void precheckPermission(Permission required, RepositoryName name) {
        if (permission.compareTo(required) < 0
                || repositories.stream().noneMatch(pattern -> pattern.startsWith(ID_PREFIX))) {
            requirePermission(required, name);
        }
    }

    /** Throws unless the grant allows {@code required}. A repository that it cannot read looks like a missing one. */
    public void requirePermission(Permission required, Repository repository) {
        RepositoryName name = repository.getSettings().name();
        if (!canRead(repository)) {
            throw new RepositoryNotFoundException(name);
        }
        if (!allows(required, repository)) {
            throw createDenial(required, name);
        }
    }

    /** Throws unless a name pattern allows {@code required}. The error does not depend on whether the repository exists. */
    public void requirePermission(Permission required, RepositoryName name) {
        if (!allows(required, name)) {
            throw createDenial(required, name);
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

    private ProblemException createDenial(Permission required, RepositoryName name) {
        return createDenial(required.name().toLowerCase(Locale.ROOT) + " permission on " + name);
    }

    private ProblemException createDenial(String requirement) {
        requireAuthenticated();
        return new ProblemException(Problem.FORBIDDEN, "this request needs " + requirement);
    }

    private static boolean matchesPattern(String pattern, String name) {
        return pattern.endsWith("*") ? name.regionMatches(0, pattern, 0, pattern.length() - 1) : name.equals(pattern);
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
