package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;

/** Deletes a repository. */
final class DeleteOperation extends Operation {
    DeleteOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) {
        store.delete(name);
        checkHasTakenEffect();
    }

    @Override
    void checkEffect(Transition transition) {
        checkInvariant(
                transition.isDeletion() && transition.before().getName().equals(name),
                "deleting %s caused %s",
                name,
                transition);
        recordOutcome(Coverage.Outcome.REPOSITORY_DELETED);
    }
}
