package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.Lifetime;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import java.util.List;
import java.util.Optional;

/** Lists the deleted repositories, and restores one under {@code name}. */
final class RestoreOperation extends Operation {
    private final String id;

    RestoreOperation(ClientContext context, String id, RepositoryName name) {
        super(context, name);
        this.id = id;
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
        boolean isListed = store.getDeleted().list("", "", Integer.MAX_VALUE).stream()
                .anyMatch(entry -> entry.repository().getId().equals(id));
        checkInvariant(
                isListed || !context.retention().mustRetain(id, getStartNanos()),
                "the retained repository %s is not listed",
                id);
        Optional<Repository> restored = store.getDeleted().restore(id, name, _ -> {});
        restored.ifPresent(this::checkAcknowledged);
        checkInvariant(
                restored.isPresent() || !context.retention().mustRetain(id, getStartNanos()),
                "the retained repository %s cannot be restored",
                id);
    }

    @Override
    void checkEffect(Transition transition) {
        RetentionModel.Deletion deletion = context.retention()
                .findDeletion(id)
                .filter(found -> found.maxEndNanos() >= getStartNanos())
                .orElseThrow(() -> new Violation("P6: the retention of " + id + " had ended: " + transition, null));
        ModelRepository deleted = deletion.repository();
        RepositorySettings settings = SettingsChange.ofName(name)
                .apply(deleted.settings())
                .withLifetime(new Lifetime(deleted.settings().lifetime().retentionPeriod(), null));
        ModelRepository expected = new ModelRepository(id, deleted.pool(), settings, deleted.refs(), deleted.refLog());
        checkInvariant(
                transition.isCreation() && transition.after().equals(expected),
                "a restore caused %s, expected %s",
                transition,
                expected);
        recordOutcome(Coverage.Outcome.REPOSITORY_RESTORED);
    }
}
