package dev.packtable.frontend.access;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RepositoryStore;

/** Opens repositories on behalf of callers. Thread-safe. */
public final class RepositoryAccess {
    private final RepositoryStore store;

    public RepositoryAccess(RepositoryStore store) {
        this.store = store;
    }

    /** Opens a repository that is public or in the scope of {@code grant}. Any other looks like a missing one. */
    public Repository openReadable(Grant grant, RepositoryName name) {
        return openReadable(grant, name, /* listsRefs= */ false);
    }

    /** Like {@link #openReadable(Grant, RepositoryName)}, for a caller that lists the refs next. */
    public Repository openListable(Grant grant, RepositoryName name) {
        return openReadable(grant, name, /* listsRefs= */ true);
    }

    private Repository openReadable(Grant grant, RepositoryName name, boolean listsRefs) {
        try {
            Repository repository = store.open(name, listsRefs);
            if (grant.canRead(repository)) {
                ActiveRequest.recordRepository(repository);
                return repository;
            }
        } catch (RepositoryNotFoundException _) {
            // Answered below, exactly like a private repository.
        }
        grant.requireAuthenticated();
        throw grant.explainNotFound(name);
    }

    /** As {@link RepositoryStore#getLikelyObjectFormat}. It checks no grant, and any format but SHA-1 reveals a repository. */
    public ObjectFormat getLikelyObjectFormat(RepositoryName name) {
        return store.getLikelyObjectFormat(name);
    }

    /** Opens a repository on which {@code grant} has {@code permission}. Being public does not count as one. */
    public Repository openAuthorized(Grant grant, RepositoryName name, Permission permission) {
        grant.precheckPermission(permission, name);
        Repository repository = openReadable(grant, name);
        grant.requirePermission(permission, repository);
        return repository;
    }

    /** Like {@link #openReadable}, and also serves the pre-receive callback's token while its push is pending. */
    public Repository openBrowsable(Grant grant, RepositoryName name) {
        if (grant.quarantineId() == null) {
            return openReadable(grant, name);
        }
        return store.open(name)
                .openQuarantine(grant.quarantineId())
                .orElseThrow(() -> new RepositoryNotFoundException(name));
    }
}
