package dev.packtable.store;

import java.util.Map;

/** The caller's veto over a push. */
@FunctionalInterface
public interface PushPolicy {
    PushPolicy ALLOW_ALL = _ -> Map.of();

    /**
     * Returns the reason for each rejected command, by ref name. It runs after the store's own checks, and runs again
     * only if {@link PendingPush#quarantine} has thrown.
     */
    Map<String, String> findRejections(PendingPush push);

    /** Throws if the pusher has lost its access. It runs just before each attempt to commit. */
    default void checkAccess() {}

    /** Returns whether the pusher may read the source of {@link Repository#pushFrom} even if that is private. */
    default boolean canReadPrivateSource() {
        return false;
    }
}
