package dev.packtable.store.simulation;

import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import java.util.List;

/** Ends the retention of a deleted repository. */
final class PurgeOperation extends Operation {
    private final String id;

    PurgeOperation(ClientContext context, String id) {
        super(context, context.model().listNames().getFirst());
        this.id = id;
    }

    @Override
    List<RepositoryName> listRequiredNames() {
        return List.of();
    }

    @Override
    void execute(RepositoryStore store) {
        context.retention().recordEnding(this);
        if (store.getDeleted().purge(id, _ -> {})) {
            context.retention().recordPurge(id);
            recordOutcome(Coverage.Outcome.REPOSITORY_PURGED);
        }
    }
}
