package dev.packtable.store;

import java.time.Instant;
import java.util.List;

/**
 * One change of a repository.
 *
 * @param subject who pushed; empty unless the type is {@link Type#REF_UPDATE}, as {@code commands} is
 */
public record Event(
        Type type, String repositoryId, RepositoryName name, Instant time, String subject, List<RefCommand> commands) {
    /** The names are stored. */
    public enum Type {
        CREATE,
        UPDATE,
        DELETE,
        REF_UPDATE,
        /** Undoes a {@link #DELETE}. Since cluster version 4. */
        RESTORE
    }
}
