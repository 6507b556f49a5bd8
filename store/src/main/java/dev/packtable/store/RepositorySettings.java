package dev.packtable.store;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import java.util.List;

/**
 * What an owner can change about a repository.
 *
 * @param defaultBranch the branch that HEAD names, as a byte string without {@code refs/heads/}
 * @param hiddenRefPrefixes the store leaves these refs out of forks; the front end hides them from clients
 * @param protectedRefPrefixes only an admin may update these refs, or hidden ones
 */
public record RepositorySettings(
        RepositoryName name,
        String defaultBranch,
        boolean isPublic,
        boolean allowForcePush,
        List<String> hiddenRefPrefixes,
        List<String> protectedRefPrefixes) {
    public static RepositorySettings createDefault(RepositoryName name) {
        return new RepositorySettings(name, "main", false, false, List.of(), List.of());
    }

    public String getHeadTarget() {
        return R_HEADS + defaultBranch;
    }

    /** Returns whether only an admin may update {@code refName}. */
    public boolean isRestricted(String refName) {
        return isHidden(refName) || protectedRefPrefixes.stream().anyMatch(refName::startsWith);
    }

    public boolean isHidden(String refName) {
        return !hiddenRefPrefixes.isEmpty() && hiddenRefPrefixes.stream().anyMatch(refName::startsWith);
    }
}
