package dev.packtable.store;

/** Receives the progress of long work. It is called often and from any thread, so it must not block or throw. */
@FunctionalInterface
public interface ProgressListener {
    ProgressListener NONE = (_, _, _) -> {};

    void onProgress(String phase, long completedCount, long totalCount);

    /** Receives one line for the user about work that succeeded. */
    default void onWarning(String message) {}
}
