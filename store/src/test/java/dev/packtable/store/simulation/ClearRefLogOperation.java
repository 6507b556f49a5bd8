package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.List;

/** Deletes all entries of a ref log. */
final class ClearRefLogOperation extends Operation {
    ClearRefLogOperation(ClientContext context, RepositoryName name) {
        super(context, name);
    }

    @Override
    void execute(RepositoryStore store) {
        context.retention().recordEnding(this);
        store.open(name).clearRefLog();
        checkInvariant(
                listStates(name).stream().anyMatch(state -> state.refLog().isEmpty()),
                "the ref log of %s was not cleared",
                name);
    }

    @Override
    void checkEffect(Transition transition) {
        ModelRepository before = transition.before();
        checkInvariant(
                transition.isUpdateOf(name)
                        && transition
                                .after()
                                .equals(new ModelRepository(
                                        before.id(), before.pool(), before.settings(), before.refs(), List.of())),
                "clearing the ref log of %s caused %s",
                name,
                transition);
    }
}
