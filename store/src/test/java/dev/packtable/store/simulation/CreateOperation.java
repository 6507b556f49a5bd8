package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.util.List;
import java.util.Optional;

/** Creates an empty repository in a new pool. */
final class CreateOperation extends Operation {
    private final RepositorySettings settings;

    CreateOperation(ClientContext context, RepositoryName name) {
        super(context, name);
        settings = SettingsChange.createRandom(random, null).apply(RepositorySettings.createDefault(name));
    }

    @Override
    Optional<RepositoryName> findNewName() {
        return Optional.of(name);
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of();
    }

    @Override
    void execute(RepositoryStore store) {
        checkAcknowledged(store.create(settings, graph.getFormat(), null));
    }

    @Override
    void checkEffect(Transition transition) {
        ModelRepository created = transition.after();
        checkInvariant(
                transition.isCreation()
                        && created.settings().equals(settings)
                        && created.refs().isEmpty()
                        && created.refLog().isEmpty(),
                "creating %s caused %s",
                settings,
                transition);
    }
}
