package dev.packtable.store.support;

import static java.util.Objects.requireNonNull;

import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs single tasks on platform threads. A virtual thread is never preempted, so computing on one starves others. */
public final class Tasks {
    private static final Executor PLATFORM_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("store-task-", 0).factory());

    private Tasks() {}

    /** Starts {@code task}. The caller bounds the number of its tasks. */
    public static <T> Future<T> start(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        PLATFORM_THREADS.execute(future);
        return future;
    }

    /** Runs {@code task} to its end, even if the caller is interrupted, and throws what it threw. */
    public static <T> T callOnPlatformThread(Callable<T> task) throws IOException {
        FutureTask<T> future = new FutureTask<>(task);
        runBoth(() -> {}, future);
        try {
            return getResult(future);
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    /** Runs {@code first} on this thread and {@code second} on another. Both have ended when this returns or throws. */
    public static void runBoth(Runnable first, Runnable second) {
        CompletableFuture<?> other = CompletableFuture.runAsync(second, PLATFORM_THREADS);
        try {
            first.run();
        } finally {
            other.handle((_, _) -> true).join();
        }
        getResult(other);
    }

    /** Returns the result of {@code future}, or throws its exception unwrapped. */
    public static <T> T getResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw toUnchecked(requireNonNull(e.getCause()));
        } catch (InterruptedException e) {
            throw toUnchecked(e);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw toUnchecked(e);
        }
    }

    static RuntimeException toUnchecked(Throwable cause) {
        return switch (cause) {
            case Error error -> throw error;
            case RuntimeException unchecked -> unchecked;
            case IOException io -> new UncheckedIOException(io);
            case InterruptedException interrupted -> {
                Thread.currentThread().interrupt();
                yield new UnavailableException("the request was cancelled", interrupted);
            }
            default -> new IllegalStateException(cause);
        };
    }
}
