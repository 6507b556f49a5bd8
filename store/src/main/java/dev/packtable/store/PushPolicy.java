package dev.packtable.store;

import java.util.Map;
import java.util.Optional;

/** The caller's veto over a push. */
@FunctionalInterface
public interface PushPolicy {
    PushPolicy ALLOW_ALL = _ -> Map.of();

    /**
     * Returns the reason for each rejected command, by ref name. It runs after the store's own checks, and runs again
     * only if {@link PendingPush#quarantine} has thrown.
     */
    Map<String, String> findRejections(PendingPush push);

    /** Returns why the pusher may not change {@code refName}, if so. It runs before any other check, and may not read storage. */
    default Optional<String> findDenial(String refName) {
        return Optional.empty();
    }

    /** Returns whether a pushed branch may replace a default branch that nobody has chosen. */
    default boolean canChangeDefaultBranch() {
        return true;
    }

    /** Throws if the pusher has lost its access. It runs just before each attempt to commit. */
    default void checkAccess() {}

    /** Returns whether the pusher may read the source of {@link Repository#pushFrom} even if that is private. */
    default boolean canReadPrivateSource() {
        return false;
    }
}
