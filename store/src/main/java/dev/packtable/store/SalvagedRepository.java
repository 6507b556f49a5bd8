package dev.packtable.store;

import java.util.List;
import java.util.Set;

/**
 * What salvage changed in one repository.
 *
 * @param refUpdates the refs that were moved back or deleted, because their history could not be read in full
 */
public record SalvagedRepository(RepositoryName name, Set<Loss> losses, List<RefCommand> refUpdates) {
    /** Something other than objects that the repository had lost. */
    public enum Loss {
        /** No name led to the repository. It has one again. */
        NAME,
        /** Its ID, which a later repository has. It has a new one. */
        ID,
        /** The copy that a detach made of it, or part of that. It is as it was before the detach. */
        DETACH,
        /** The latest changes of its settings, if there were any. */
        SETTINGS,
        /** It was public, and is now private because of {@link #SETTINGS}. */
        PUBLIC_ACCESS,
        /** It allowed force pushes, and now refuses them because of {@link #SETTINGS}. */
        FORCE_PUSH,
        /** The object numbers of refs. They were found again, and those refs have kept their IDs. */
        OBJECT_NUMBERS,
        /** Stored refs. They were rebuilt from the ref log, which lacks the refs that a fork inherited. */
        REF_SNAPSHOT,
        /** Records of the ref log, which now has a gap. */
        REF_LOG
    }
}
