package dev.packtable.store;

import java.util.Map;

/** The caller's veto over a push. It runs once, after the store's own checks and before anything is published. */
@FunctionalInterface
public interface PushPolicy {
    PushPolicy ALLOW_ALL = _ -> Map.of();

    /** Returns the reason for each rejected command, by ref name. */
    Map<String, String> findRejections(PendingPush push);
}
