package dev.packtable.store.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A fair lock that may be held across a call to a table. Thread-safe, and not reentrant. */
public final class Mutex {
    private final StoreRuntime runtime;
    private final AtomicReference<CompletableFuture<Boolean>> lastRelease =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    public Mutex(StoreRuntime runtime) {
        this.runtime = runtime;
    }

    public <T> T callLocked(Supplier<T> task) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try {
            Tasks.join(runtime, lastRelease.getAndSet(release));
            return task.get();
        } finally {
            release.complete(true);
        }
    }
}
