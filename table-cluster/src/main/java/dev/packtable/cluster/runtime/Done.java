package dev.packtable.cluster.runtime;

import java.util.concurrent.CompletableFuture;

/** The result of a future that has no value. Unlike {@link Void}, it needs no null. */
public enum Done {
    DONE;

    public static CompletableFuture<Done> asFuture() {
        return CompletableFuture.completedFuture(DONE);
    }
}
