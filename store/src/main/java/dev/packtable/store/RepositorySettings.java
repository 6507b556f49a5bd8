package dev.packtable.store;

import static org.eclipse.jgit.lib.Constants.R_HEADS;

import dev.packtable.table.UnavailableException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an owner can change about a repository.
 *
 * @param chosenDefaultBranch the branch that HEAD names, as a byte string without {@code refs/heads/}; null to let the
 *     first push of a branch choose it
 * @param hiddenRefPrefixes the store leaves these refs out of forks; the front end hides them from clients
 * @param protectedRefPrefixes only an admin may update these refs, or hidden ones
 * @param maxSizeBytes the limit of {@link Repository#findSizeBytes}, or 0 for none
 * @param isUnconfirmed whether a tablet recovery may have undone a change of these settings, and no admin has confirmed them
 *     since. Every ref then counts as hidden.
 */
public record RepositorySettings(
        RepositoryName name,
        @Nullable String chosenDefaultBranch,
        boolean isPublic,
        boolean allowForcePush,
        List<String> hiddenRefPrefixes,
        List<String> protectedRefPrefixes,
        long maxSizeBytes,
        boolean isUnconfirmed,
        Lifetime lifetime) {
    public RepositorySettings(
            RepositoryName name,
            @Nullable String chosenDefaultBranch,
            boolean isPublic,
            boolean allowForcePush,
            List<String> hiddenRefPrefixes,
            List<String> protectedRefPrefixes,
            long maxSizeBytes) {
        this(
                name,
                chosenDefaultBranch,
                isPublic,
                allowForcePush,
                hiddenRefPrefixes,
                protectedRefPrefixes,
                maxSizeBytes,
                /* isUnconfirmed= */ false,
                Lifetime.DEFAULT);
    }

    public RepositorySettings(
            RepositoryName name,
            @Nullable String chosenDefaultBranch,
            boolean isPublic,
            boolean allowForcePush,
            List<String> hiddenRefPrefixes,
            List<String> protectedRefPrefixes) {
        this(name, chosenDefaultBranch, isPublic, allowForcePush, hiddenRefPrefixes, protectedRefPrefixes, 0);
    }

    public static RepositorySettings createDefault(RepositoryName name) {
        return new RepositorySettings(name, null, false, false, List.of(), List.of());
    }

    public RepositorySettings withLifetime(Lifetime newLifetime) {
        return new RepositorySettings(
                name,
                chosenDefaultBranch,
                isPublic,
                allowForcePush,
                hiddenRefPrefixes,
                protectedRefPrefixes,
                maxSizeBytes,
                isUnconfirmed,
                newLifetime);
    }

    public String defaultBranch() {
        return Objects.requireNonNullElse(chosenDefaultBranch, "main");
    }

    public String getHeadTarget() {
        return R_HEADS + defaultBranch();
    }

    /** Returns whether only an admin may send {@code command}. Creating {@code a} would block the prefix {@code a/b}. */
    public boolean isRestricted(RefCommand command) {
        return isUnconfirmed
                || Stream.concat(hiddenRefPrefixes.stream(), protectedRefPrefixes.stream())
                        .anyMatch(prefix -> command.name().startsWith(prefix)
                                || (command.isCreate() && prefix.startsWith(command.name() + '/')));
    }

    public boolean isHidden(String refName) {
        return isUnconfirmed || hasHiddenPrefix(refName);
    }

    /** Returns whether {@link #isHidden} is true for any name. */
    public boolean mayHideRefs() {
        return isUnconfirmed || !hiddenRefPrefixes.isEmpty();
    }

    public boolean hasHiddenPrefix(String refName) {
        return !hiddenRefPrefixes.isEmpty() && hiddenRefPrefixes.stream().anyMatch(refName::startsWith);
    }

    /** Refuses a request that must omit hidden refs. An answer without any ref would make mirrors delete theirs. */
    public void checkConfirmed() {
        if (isUnconfirmed) {
            throw new UnavailableException(
                    "an admin must confirm the settings of " + name + " after a tablet recovery");
        }
    }
}
