package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.Optional;

/** Changes the settings of a repository, and renames it if {@code newName} differs from {@code name}. */
final class UpdateOperation extends Operation {
    private final SettingsChange change;

    UpdateOperation(ClientContext context, RepositoryName name, RepositoryName newName) {
        this(context, name, SettingsChange.createRandom(context.random(), newName));
    }

    UpdateOperation(ClientContext context, RepositoryName name, SettingsChange change) {
        super(context, name);
        this.change = change;
    }

    @Override
    Optional<RepositoryName> findNewName() {
        return Optional.of(change.name()).filter(newName -> !newName.equals(name));
    }

    @Override
    void execute(RepositoryStore store) {
        Repository updated = store.updateSettings(name, change);
        // A change to the current values has no observable effect.
        if (listStates(name).stream()
                .map(ModelRepository::settings)
                .noneMatch(settings -> change.apply(settings).equals(settings))) {
            checkAcknowledged(updated);
        }
    }

    @Override
    void checkEffect(Transition transition) {
        ModelRepository before = transition.before();
        checkInvariant(
                transition.isUpdateOf(name)
                        && transition
                                .after()
                                .equals(new ModelRepository(
                                        before.id(),
                                        before.pool(),
                                        change.apply(before.settings()),
                                        before.refs(),
                                        before.refLog())),
                "applying %s to %s caused %s",
                change,
                name,
                transition);
        findNewName().ifPresent(_ -> recordOutcome(Coverage.Outcome.REPOSITORY_RENAMED));
    }
}
