package dev.packtable.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A monotonic clock and one logical thread. Tasks run one at a time, and {@link #execute} preserves their order. */
public interface Scheduler extends Executor {
    /** A task that has been scheduled. */
    interface Timer {
        Timer NONE = () -> {};

        void cancel();
    }

    long getNanoTime();

    /** Returns the CPU time of this scheduler's thread, or 0 if it is not measured. Must be called on that thread. */
    default long getCpuNanos() {
        return 0;
    }

    /** Must be called on this scheduler's thread, unlike {@link #execute}. */
    Timer schedule(Duration delay, Runnable task);

    /** Sets the one action that runs if this scheduler's thread is interrupted, and so drops its tasks. */
    default void setInterruptAction(Runnable action) {}

    /** Runs {@code task} now, and again each {@code period} for as long as this scheduler runs. */
    default void repeat(Duration period, Runnable task) {
        schedule(period, () -> repeat(period, task));
        task.run();
    }

    default CompletableFuture<Done> sleep(Duration delay) {
        CompletableFuture<Done> elapsed = new CompletableFuture<>();
        schedule(delay, () -> elapsed.complete(Done.DONE));
        return elapsed;
    }

    default boolean hasElapsed(long startNanos, Duration duration) {
        return getNanoTime() - startNanos >= duration.toNanos();
    }

    /** Runs one of the callbacks on this scheduler when {@code future} completes. */
    default <T> void onCompletion(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        Futures.onCompletion(
                future,
                value -> execute(() -> onSuccess.accept(value)),
                failure -> execute(() -> onFailure.accept(failure)));
    }

    /** Like {@link #onCompletion}, for a future that is not expected to fail. A failure is logged. */
    default <T> void onSuccess(CompletableFuture<T> future, Consumer<T> onSuccess) {
        Futures.onSuccess(future, value -> execute(() -> onSuccess.accept(value)));
    }
}
