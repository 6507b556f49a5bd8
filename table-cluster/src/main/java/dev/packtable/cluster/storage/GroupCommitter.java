package dev.packtable.cluster.storage;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.runtime.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread that commits all waiting items together, so that they share one fsync. After a failure it commits nothing. */
final class GroupCommitter<T> implements AutoCloseable {

    /** A null item stops the thread. */
    private record Submission<T>(@Nullable T item, CompletableFuture<Done> committed) {}

    private final BlockingQueue<Submission<T>> queue = new LinkedBlockingQueue<>();
    private final Consumer<List<T>> commitAction;
    private final CompletableFuture<Done> stopped = new CompletableFuture<>();
    private @Nullable Throwable failure;

    GroupCommitter(String threadName, Consumer<List<T>> commitAction) {
        this.commitAction = commitAction;
        Thread.ofPlatform().name(threadName).daemon().start(this::run);
    }

    CompletableFuture<Done> submit(T item) {
        CompletableFuture<Done> committed = new CompletableFuture<>();
        queue.add(new Submission<>(item, committed));
        return committed;
    }

    private void run() {
        try {
            boolean running = true;

            while (running) {
                List<Submission<T>> group = new ArrayList<>();
                group.add(queue.take());

                queue.drainTo(group);

                running = !group.removeIf(submission -> submission.item() == null);
                commit(group);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            stopped.complete(Done.DONE);
        }
    }

    private void commit(List<Submission<T>> group) {
        if (failure == null && !group.isEmpty()) {
            try {
                commitAction.accept(group.stream()
                        .map(submission -> requireNonNull(submission.item()))
                        .toList());
            } catch (RuntimeException | Error e) {
                failure = e;
            }
        }
        for (Submission<T> submission : group) {
            if (failure == null) {
                submission.committed().complete(Done.DONE);
            } else {
                submission.committed().completeExceptionally(failure);
            }
        }
    }

    /** Commits what has been submitted, and waits for the thread to end. */
    @Override
    public void close() {
        queue.add(new Submission<>(null, stopped));
        stopped.join();
    }
}
