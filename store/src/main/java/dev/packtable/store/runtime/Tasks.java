package dev.packtable.store.runtime;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.RequestContext;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Starts single tasks, and waits for them. */
public final class Tasks {
    private Tasks() {}

    /** Starts a {@code task} that computes. The caller bounds the number of its tasks. */
    public static <T> CompletableFuture<T> start(StoreRuntime runtime, Callable<T> task) {
        return submit(runtime::startCpuTask, task);
    }

    /** Like {@link #start}, for a {@code task} that mostly waits. */
    public static <T> CompletableFuture<T> startIo(StoreRuntime runtime, Callable<T> task) {
        return submit(runtime::startIoTask, task);
    }

    /** Runs {@code first} on this thread and {@code second} on another. Both have ended when this returns or throws. */
    public static void runBoth(StoreRuntime runtime, Runnable first, Runnable second) {
        CompletableFuture<?> other = start(runtime, Executors.callable(second));
        try {
            first.run();
        } finally {
            join(runtime, other);
        }
        getResult(runtime, other);
    }

    /** Returns the result of {@code future}, or throws its exception unwrapped. */
    public static <T> T getResult(StoreRuntime runtime, CompletableFuture<T> future) {
        try {
            if (!future.isDone()) {
                runtime.await(future);
            }
            return future.get();
        } catch (ExecutionException e) {
            throw toUnchecked(requireNonNull(e.getCause()));
        } catch (InterruptedException e) {
            throw toUnchecked(e);
        }
    }

    /** Returns when {@code future} has completed, even if the caller is interrupted. */
    public static void join(StoreRuntime runtime, CompletableFuture<?> future) {
        join(runtime, future, _ -> {});
    }

    /** Returns whether {@code future} completed within {@code timeout}. An interrupt ends the wait, and stays set. */
    public static boolean join(StoreRuntime runtime, CompletableFuture<?> future, Duration timeout) {
        try {
            return runtime.await(future, timeout);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return future.isDone();
        }
    }

    public static void sleep(StoreRuntime runtime, Duration duration) {
        awaitCompletion(runtime, new CompletableFuture<>(), duration);
    }

    /** Returns whether {@code future} completed within {@code timeout}. */
    public static boolean awaitCompletion(StoreRuntime runtime, CompletableFuture<?> future, Duration timeout) {
        try {
            return runtime.await(future, timeout);
        } catch (InterruptedException e) {
            throw toUnchecked(e);
        }
    }

    static void join(
            StoreRuntime runtime, CompletableFuture<?> future, Consumer<InterruptedException> interruptHandler) {
        boolean isInterrupted = false;
        while (!future.isDone()) {
            try {
                runtime.await(future);
            } catch (InterruptedException e) {
                isInterrupted = true;
                interruptHandler.accept(e);
            }
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    static <T> CompletableFuture<T> submit(Executor executor, Callable<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        executor.execute(RequestContext.propagate(() -> {
            try {
                future.complete(task.call());
            } catch (Exception | Error e) {
                future.completeExceptionally(e);
            }
        }));
        return future;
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
