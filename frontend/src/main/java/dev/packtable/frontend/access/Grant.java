package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.GrantIssuance;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a caller may do: whatever one of its scopes allows.
 *
 * @param subject who the caller is, in the forge's own terms
 * @param quarantineId names the pending push whose objects the pre-receive callback may read
 * @param excludesPublic whether even a public repository is unreadable outside the scopes
 * @param nameBinding is null if an exact name matches whichever repository has it
 */
public record Grant(
        String subject,
        List<Scope> scopes,
        @Nullable String quarantineId,
        boolean excludesPublic,
        @Nullable NameBinding nameBinding) {
    /** The HTTP request header with the argument of {@link #restrictToRepository}. */
    public static final String REPOSITORY_ID_HEADER = "Packtable-Repository-Id";

    private static final int MAX_SUBJECT_LENGTH = 255;
    private static final int MAX_SCOPE_COUNT = 100;
    private static final String NAME_REUSE_HINT = "; if another repository has had this name, grant id:ID instead";

    public static final Grant ANONYMOUS = new Grant("anonymous", Permission.READ, List.of());
    static final Grant CLUSTER_ADMIN = new Grant("admin", Permission.ADMIN, List.of("*"));

    /** Decides which of the repositories that have had an exact name it matches. */
    @FunctionalInterface
    public interface NameBinding {
        boolean accepts(Repository repository);

        /** Makes {@link #accepts} true for {@code repository}, if the binding outlives the request. */
        default void addRepository(Repository repository) {}
    }

    private record IssuanceBinding(GrantIssuance issuance) implements NameBinding {
        @Override
        public boolean accepts(Repository repository) {
            return repository.acceptsNameGrant(issuance);
        }

        @Override
        public void addRepository(Repository repository) {
            repository.admitNameGrant(issuance);
        }
    }

    public Grant {
        if (subject.isEmpty() || subject.length() > MAX_SUBJECT_LENGTH) {
            throw new InvalidRequestException("subject must have 1 to " + MAX_SUBJECT_LENGTH + " characters");
        }
        // An unpaired surrogate becomes "?", since neither a limit's path nor a usage report can hold one.
        subject = new String(subject.getBytes(UTF_8), UTF_8);
        if (scopes.size() > MAX_SCOPE_COUNT) {
            throw new InvalidRequestException("grants must have at most " + MAX_SCOPE_COUNT + " elements");
        }
        scopes = List.copyOf(scopes);
        Scope.checkPatternCount(
                scopes.stream().mapToInt(scope -> scope.repositories().size()).sum());
        RefPatterns.checkCount(scopes.stream()
                .map(Scope::refs)
                .filter(RefPatterns::isLimited)
                .mapToInt(refs -> refs.getPatterns().size())
                .sum());
    }

    public Grant(String subject, List<Scope> scopes) {
        this(subject, scopes, null, /* excludesPublic= */ false, null);
    }

    public Grant(String subject, Permission permission, List<String> repositories) {
        this(subject, permission, repositories, null);
    }

    public Grant(String subject, Permission permission, List<String> repositories, @Nullable String quarantineId) {
        this(
                subject,
                List.of(new Scope(permission, repositories, RefPatterns.UNLIMITED)),
                quarantineId,
                /* excludesPublic= */ false,
                null);
    }

    /** Returns whether a name pattern gives {@code required} on {@code name} itself. Check an existing repository with the overload. */
    public boolean allows(Permission required, RepositoryName name) {
        return scopes.stream()
                .anyMatch(scope ->
                        scope.hasPermission(required) && (scope.matchesWildcard(name) || scope.matchesExactName(name)));
    }

    /** {@link Permission#WRITE} may cover only some refs, which {@link PushAuthorizer} enforces. */
    public boolean allows(Permission required, Repository repository) {
        return hasScope(repository, scope -> scope.hasPermission(required));
    }

    public boolean canRead(Repository repository) {
        return (repository.getSettings().isPublic() && !excludesPublic) || allows(Permission.READ, repository);
    }

    /** Returns whether the caller is an admin of {@code repository} or of some of its refs. */
    boolean isRefAdmin(Repository repository) {
        return hasScope(repository, scope -> scope.hasRefPermission(Permission.ADMIN));
    }

    /** Returns the refs of {@code repository} on which the caller has {@code required}. */
    RefPatterns getRefPatterns(Permission required, Repository repository) {
        return RefPatterns.union(scopes.stream()
                .filter(scope -> scope.hasRefPermission(required) && matches(scope, repository))
                .map(Scope::refs)
                .toList());
    }

    private boolean hasScope(Repository repository, Predicate<Scope> filter) {
        return scopes.stream().anyMatch(scope -> filter.test(scope) && matches(scope, repository));
    }

    private boolean matches(Scope scope, Repository repository) {
        RepositoryName name = repository.getSettings().name();
        return scope.matchesId(repository)
                || scope.matchesWildcard(name)
                || (scope.matchesExactName(name) && (nameBinding == null || nameBinding.accepts(repository)));
    }

    /** Lets an exact name of this grant match {@code repository}, even if another repository has had that name. */
    public void bindRepository(Repository repository) {
        if (isBound(repository.getSettings().name()) && nameBinding != null) {
            nameBinding.addRepository(repository);
        }
    }

    /** Returns whether the grant may refuse a repository called {@code name}, because another one has had that name. */
    public boolean isBound(RepositoryName name) {
        return nameBinding != null
                && scopes.stream().anyMatch(scope -> scope.matchesExactName(name) && !scope.matchesWildcard(name));
    }

    /** Returns this grant without the repositories that may have taken one of its exact names from another after {@code issuance}. */
    public Grant bindNames(GrantIssuance issuance) {
        return bindNames(new IssuanceBinding(issuance));
    }

    Grant bindNames(NameBinding binding) {
        return listExactNames().isEmpty() ? this : new Grant(subject, scopes, quarantineId, excludesPublic, binding);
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
        Scope scope = new Scope(Permission.ADMIN, List.of(Scope.ID_PREFIX + repositoryId), RefPatterns.UNLIMITED);
        return new Grant(subject, List.of(scope), quarantineId, /* excludesPublic= */ true, null);
    }

    public List<String> listNamePatterns() {
        return listNamePatterns(Permission.READ);
    }

    public List<String> listNamePatterns(Permission required) {
        return streamNamePatterns(required).toList();
    }

    public List<String> listExactNames() {
        return streamNamePatterns(Permission.READ)
                .filter(pattern -> !pattern.endsWith("*"))
                .toList();
    }

    private Stream<String> streamNamePatterns(Permission required) {
        return scopes.stream()
                .filter(scope -> scope.hasPermission(required))
                .flatMap(scope -> scope.repositories().stream())
                .filter(pattern -> !pattern.startsWith(Scope.ID_PREFIX))
                .distinct();
    }

    /**
     * Throws if no repository of that name could be allowed, which needs no storage read. The caller must then pass the
     * repository that it acts on to {@link #requirePermission(Permission, Repository)}.
     */
    public void precheckPermission(Permission required, RepositoryName name) {
        if (scopes.stream().noneMatch(scope -> scope.hasPermission(required) && scope.hasIdPattern())) {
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
            throw createDenial(required, name, allows(required, name) ? NAME_REUSE_HINT : "");
        }
    }

    /** Throws unless a name pattern allows {@code required}. The error does not depend on whether the repository exists. */
    public void requirePermission(Permission required, RepositoryName name) {
        if (!allows(required, name)) {
            throw createDenial(required, name, "");
        }
    }

    /** Returns the error for a repository that is missing or unreadable. It depends only on the grant and {@code name}. */
    RepositoryNotFoundException explainNotFound(RepositoryName name) {
        return new RepositoryNotFoundException(name, isBound(name) ? NAME_REUSE_HINT : "");
    }

    public boolean isClusterAdmin() {
        return scopes.stream()
                .anyMatch(scope -> scope.hasPermission(Permission.ADMIN)
                        && scope.repositories().contains("*"));
    }

    public void requireClusterAdmin() {
        if (!isClusterAdmin()) {
            throw createDenial("admin permission on *" + describeRefLimit(Permission.ADMIN));
        }
    }

    public void requireAuthenticated() {
        if (equals(ANONYMOUS)) {
            throw new ProblemException(Problem.UNAUTHORIZED, "authentication required");
        }
    }

    private ProblemException createDenial(Permission required, RepositoryName name, String hint) {
        return createDenial(required.name().toLowerCase(Locale.ROOT) + " permission on " + name
                + describeRefLimit(required) + hint);
    }

    private String describeRefLimit(Permission required) {
        return scopes.stream().anyMatch(scope -> scope.hasRefPermission(required) && !scope.hasPermission(required))
                ? ", from a grant without refs"
                : "";
    }

    private ProblemException createDenial(String requirement) {
        requireAuthenticated();
        return new ProblemException(Problem.FORBIDDEN, "this request needs " + requirement);
    }
}
