package dev.packtable.store.repository;

import dev.packtable.store.DeletedRepositories;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.proto.Deletion;
import dev.packtable.store.refs.RepositoryState;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adapts {@link Deleter} to the store's API. {@code restoredOpener} gets a deleted state after its restore, and the new name. */
record TableDeletedRepositories(
        Deleter deleter,
        Function<RepositoryState, Repository> repositoryFactory,
        BiFunction<RepositoryState, RepositoryName, Repository> restoredOpener)
        implements DeletedRepositories {
    @Override
    public List<Entry> list(String prefix, String after, int limit) {
        return deleter.streamRetained(prefix, after, limit)
                .limit(limit)
                .map(this::createEntry)
                .toList();
    }

    @Override
    public Optional<Repository> restore(String id, @Nullable RepositoryName name, Consumer<Repository> check) {
        return deleter.restore(id, name, state -> check.accept(repositoryFactory.apply(state)))
                .map(deleted -> restoredOpener.apply(
                        deleted,
                        Objects.requireNonNullElse(name, deleted.getSettings().name())));
    }

    @Override
    public boolean purge(String id, Consumer<Repository> check) {
        return deleter.purge(id, state -> check.accept(repositoryFactory.apply(state)));
    }

    private Entry createEntry(RepositoryState deleted) {
        Deletion deletion = deleted.getRecord().getDeletion();
        return new Entry(
                repositoryFactory.apply(deleted),
                Instant.ofEpochMilli(deletion.getEpochMillis()),
                DeletionIndex.getPosition(deleted, deletion));
    }
}
