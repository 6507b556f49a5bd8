package dev.packtable.store;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All repositories of a cluster. Thread-safe. Each change is visible to every instance once its method returns. */
public interface RepositoryStore extends AutoCloseable {
    /**
     * Returns the current state of a repository, normally with one linearizable read. Open it again for each request.
     *
     * @throws RepositoryNotFoundException here and in every other method, if the repository does not exist
     */
    Repository open(RepositoryName name);

    /** Like {@link #open(RepositoryName)}. {@code listsRefs} tells that the caller lists the refs next, which can save a round trip. */
    Repository open(RepositoryName name, boolean listsRefs);

    /** Returns the pool that {@code name} leads to or recently led to, with at most one read. It is a hint, and grants nothing. */
    OptionalLong findLikelyPoolId(RepositoryName name);

    /**
     * Returns the format of the repository that has {@code name}, usually without a read, or any format if there is none. It is
     * right unless a clock runs at the wrong rate, so the caller must check it against the repository before it changes anything.
     */
    ObjectFormat getLikelyObjectFormat(RepositoryName name);

    /**
     * Creates an empty SHA-1 repository in a new pool.
     *
     * @throws NameTakenException here and in every other method, if the new name is in use
     */
    default Repository create(RepositorySettings settings) {
        return create(settings, ObjectFormat.SHA_1, null);
    }

    /**
     * Creates a repository. A {@code restoredId} becomes its ID, unless another repository has that.
     *
     * @throws InvalidRequestException if {@code format} is SHA-256 and the cluster version is below 4
     */
    Repository create(RepositorySettings settings, ObjectFormat format, @Nullable String restoredId);

    /** Creates a private repository in the pool of {@code parent}, with its branches, tags and default branch. */
    default Repository fork(RepositoryName parent, RepositoryName name) {
        return fork(parent, name, _ -> {}, settings -> settings);
    }

    /**
     * Forks, and applies {@code change} to the fork's initial settings in the same write.
     *
     * @param parentCheck gets the parent with the settings that it has at that write, and throws to refuse the fork
     */
    default Repository fork(
            RepositoryName parent,
            RepositoryName name,
            Consumer<Repository> parentCheck,
            UnaryOperator<RepositorySettings> change) {
        return fork(parent, name, parentCheck, change, null);
    }

    /** Forks, with a {@code restoredId} as in {@link #create(RepositorySettings, ObjectFormat, String)}. */
    Repository fork(
            RepositoryName parent,
            RepositoryName name,
            Consumer<Repository> parentCheck,
            UnaryOperator<RepositorySettings> change,
            @Nullable String restoredId);

    default Repository updateSettings(RepositoryName name, UnaryOperator<RepositorySettings> change) {
        return updateSettings(name, _ -> {}, change);
    }

    /**
     * Changes settings, the name included. {@code check} and {@code change} run again after a conflict.
     *
     * @param check here and in the methods below, gets the repository that would be affected, and throws to refuse
     */
    Repository updateSettings(
            RepositoryName name, Consumer<Repository> check, UnaryOperator<RepositorySettings> change);

    default void delete(RepositoryName name) {
        delete(name, _ -> {});
    }

    /** Deletes a repository, which {@link #getDeleted} retains for its retention period. */
    void delete(RepositoryName name, Consumer<Repository> check);

    DeletedRepositories getDeleted();

    /** Returns, in order, the first {@code limit} names that start with {@code prefix} and sort after {@code after}. */
    List<Repository> list(String prefix, String after, int limit);

    /**
     * Returns up to {@code limit} changes of any repositories, without waiting for new ones. Every change whose method has
     * returned appears, in order for each repository.
     *
     * @param cursor from an earlier page, empty to start at the oldest retained event, or {@link EventPage#END_CURSOR}
     * @throws InvalidRequestException if events after {@code cursor} are no longer retained
     */
    default EventPage readEvents(String cursor, int limit) {
        return readEvents(cursor, limit, /* isPassive= */ false);
    }

    /**
     * If {@code isPassive}, the caller does not count as the feed's foremost reader, and does not get the ref updates whose
     * publication would expire that reader's cursor. It gets all other events.
     */
    EventPage readEvents(String cursor, int limit, boolean isPassive);

    /**
     * Returns a cheap test for whether a change since this call may have events. It also turns true after some seconds, since a
     * front end can fail between a change and its signal.
     */
    BooleanSupplier watchEvents();

    /**
     * Reads the feed as a passive reader that needs only the pools.
     *
     * @param cursor from an earlier page of this method, or {@link EventPage#END_CURSOR}
     * @throws InvalidRequestException before cluster version 4, or if {@code cursor} has expired or predates any tablet recovery
     */
    PoolChangePage readPoolChanges(String cursor, int limit);

    /** Returns a reader of a whole pool, which need not exist. Reads nothing. */
    PoolReader openPool(long poolId);

    default MaintenanceReport runMaintenance(
            RepositoryName name, Set<MaintenanceTask> tasks, ProgressListener progress) {
        return runMaintenance(name, _ -> {}, tasks, progress);
    }

    default MaintenanceReport runMaintenance(
            RepositoryName name, Consumer<Repository> check, Set<MaintenanceTask> tasks, ProgressListener progress) {
        return runMaintenance(name, check, tasks, /* endsPoolRetention= */ true, progress);
    }

    /**
     * Runs {@code tasks} on the repository's pool, and returns when they are done.
     *
     * @param endsPoolRetention whether a GC among them ends all retention in the pool, or only that of this repository
     */
    MaintenanceReport runMaintenance(
            RepositoryName name,
            Consumer<Repository> check,
            Set<MaintenanceTask> tasks,
            boolean endsPoolRetention,
            ProgressListener progress);

    /** Stops background maintenance. */
    @Override
    void close();

    /** Returns the heap that this store, and the requests that use it, reserve from. */
    MemoryPool getMemory();
}
