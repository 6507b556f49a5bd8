package dev.packtable.store.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A thread that runs only when the {@link Scheduler} selects it. */
final class SimulatedThread {
    final int id;
    final SimulatedProcess process;

    /** The request that this thread works for; null for background work. */
    final @Nullable Operation operation;

    final Runnable body;
    final Semaphore runPermit = new Semaphore(0);
    final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    /** A wake-up that was scheduled at a lower count is obsolete. */
    long resumeCount;

    @Nullable
    Thread virtualThread;

    SimulatedThread(int id, SimulatedProcess process, @Nullable Operation operation, Runnable body) {
        this.id = id;
        this.process = process;
        this.operation = operation;
        this.body = body;
    }

    @Override
    public String toString() {
        return process.name + "/t" + id + (operation == null ? "" : "/" + operation.getLabel());
    }
}
