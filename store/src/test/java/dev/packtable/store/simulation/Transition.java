package dev.packtable.store.simulation;

import dev.packtable.store.RepositoryName;
import org.jspecify.annotations.Nullable;

/** The effect of one metadata write on one repository. It creates one if {@code before} is null, and deletes one if {@code after} is. */
record Transition(
        @Nullable ModelRepository before, @Nullable ModelRepository after) {
    boolean isCreation() {
        return before == null;
    }

    boolean isDeletion() {
        return after == null;
    }

    ObjectSet computeGainedObjects() {
        return isDeletion()
                ? ObjectSet.EMPTY
                : after.computeReachable().subtract(isCreation() ? ObjectSet.EMPTY : before.computeReachable());
    }

    boolean changesOnlyPool() {
        return !isCreation()
                && !isDeletion()
                && after.equals(new ModelRepository(
                        before.id(), after.pool(), before.settings(), before.refs(), before.refLog()));
    }

    boolean isUpdateOf(RepositoryName name) {
        return !isCreation() && !isDeletion() && before.getName().equals(name);
    }
}
