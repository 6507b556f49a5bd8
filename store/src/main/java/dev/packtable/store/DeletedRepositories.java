package dev.packtable.store;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deleted repositories whose retention has not ended. Thread-safe. A {@link Repository} that this passes to its caller
 * describes one for a check of access, and must not be served.
 */
public interface DeletedRepositories {
    /** {@code position} is the name, a space and a unique suffix. */
    record Entry(Repository repository, Instant deletedAt, String position) {}

    /** Returns, in order, the first {@code limit} entries whose position starts with {@code prefix} and sorts after {@code after}. */
    List<Entry> list(String prefix, String after, int limit);

    /**
     * Restores the repository with {@code id} in its pool, without its expiry time. Returns nothing if none is retained.
     *
     * @param name null for the name that it had
     * @param check gets the deleted repository before each attempt, and throws to refuse
     * @throws NameTakenException if another repository has the name
     */
    Optional<Repository> restore(String id, @Nullable RepositoryName name, Consumer<Repository> check);

    /** Ends the retention of the repository with {@code id}. Returns false if none is retained. */
    boolean purge(String id, Consumer<Repository> check);
}
