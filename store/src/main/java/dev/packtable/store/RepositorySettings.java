package dev.packtable.store;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
/**
 * What an owner can change about a repository.
 *
 * @param defaultBranch the branch that HEAD names, as a byte string without {@code refs/heads/}
 */
public record RepositorySettings(RepositoryName name, String defaultBranch, boolean isPublic, boolean allowForcePush) {
    public static RepositorySettings createDefault(RepositoryName name) {
        return new RepositorySettings(name, "main", false, false);
    }

    public String getHeadTarget() {
        return R_HEADS + defaultBranch;
    }
}
