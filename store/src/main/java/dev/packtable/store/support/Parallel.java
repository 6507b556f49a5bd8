package dev.packtable.store.support;

import static java.util.Objects.requireNonNull;

import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bounded parallel loops. Every worker has ended when a method returns or throws. */
public final class Parallel {
    private static final long HEAP_BYTES_PER_WORKER = 64 << 20;

    /** The number of threads in one CPU-bound loop. */
    public static final int CPU_WORKER_COUNT = Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER,
            1,
            Runtime.getRuntime().availableProcessors());

    private static final int IO_WORKER_COUNT = 16;

    private static final ScopedValue<Integer> WORKER_COUNT_OVERRIDE = ScopedValue.newInstance();

    /** A virtual thread is never preempted, so long computations on them would starve short requests. */
    private static final Executor PLATFORM_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("store-worker-", 0).factory());

    private Parallel() {}

    /** Runs {@code task} with a quarter of the workers in its CPU-bound loops, which leaves the cores to requests. */
    public static void runInBackground(Runnable task) {
        ScopedValue.where(WORKER_COUNT_OVERRIDE, Math.ceilDiv(CPU_WORKER_COUNT, 4))
                .run(task);
    }

    /** Maps {@code items} on virtual threads, for a {@code function} that mostly waits for the table. */
    public static <T, R> List<R> map(List<T> items, Function<T, R> function) {
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        runLoop(
                Thread.ofVirtual(),
                IO_WORKER_COUNT,
                items.size(),
                1,
                () -> i -> results.set(i, function.apply(items.get(i))));
        return results;
    }

    /** Runs {@code first} on this thread while {@code second} runs on a platform thread. */
    public static void runBoth(Runnable first, Runnable second) {
        CompletableFuture<?> other = CompletableFuture.runAsync(second, PLATFORM_THREADS);
        try {
            first.run();
        } finally {
            other.handle((_, _) -> true).join();
        }
        getResult(other);
    }

    /** Splits the indexes below {@code count} into batches, and passes them to {@code task} on virtual threads. */
    public static void forEachBatch(int count, int batchSize, BatchTask task) {
        runLoop(
                Thread.ofVirtual(),
                IO_WORKER_COUNT,
                Math.ceilDiv(count, batchSize),
                1,
                () -> i -> task.run(i * batchSize, Math.min(count, (i + 1) * batchSize)));
    }

    /** Runs a CPU-bound loop on platform threads. Each worker gets its own loop body from {@code bodyFactory}. */
    public static void forEachIndex(int count, int batchSize, Supplier<IntConsumer> bodyFactory) {
        runLoop(
                Thread.ofPlatform().daemon().name("store-worker"),
                WORKER_COUNT_OVERRIDE.orElse(CPU_WORKER_COUNT),
                count,
                batchSize,
                bodyFactory);
    }

    /** Starts {@code task} on a platform thread. The caller bounds the number of its tasks. */
    public static <T> Future<T> start(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        PLATFORM_THREADS.execute(future);
        return future;
    }

    /** Runs {@code task} to its end, even if the caller is interrupted. */
    public static <T> T callOnPlatformThread(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        CompletableFuture.runAsync(future, PLATFORM_THREADS).join();
        return getResult(future);
    }

    /** Returns the result of {@code future}, or throws its exception unwrapped. */
    public static <T> T getResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw toUnchecked(requireNonNull(e.getCause()));
        } catch (InterruptedException e) {
            throw restoreInterrupt(e);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw restoreInterrupt(e);
        }
    }

    private static void runLoop(
            Thread.Builder threads, int maxWorkerCount, int count, int batchSize, Supplier<IntConsumer> bodyFactory) {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Runnable worker = () -> {
            IntConsumer body = bodyFactory.get();
            int start;
            while (failure.get() == null && (start = nextIndex.getAndAdd(batchSize)) < count) {
                for (int i = start; i < Math.min(count, start + batchSize); i++) {
                    body.accept(i);
                }
            }
        };
        if (count <= batchSize) {
            worker.run();
            return;
        }
        threads.uncaughtExceptionHandler((_, e) -> failure.compareAndSet(null, e));
        List<Thread> workers = Stream.generate(() -> threads.start(worker))
                .limit(Math.min(maxWorkerCount, Math.ceilDiv(count, batchSize)))
                .toList();
        for (Thread thread : workers) {
            while (thread.isAlive()) {
                try {
                    thread.join();
                } catch (InterruptedException e) {
                    failure.set(e);
                }
            }
        }
        Throwable cause = failure.get();
        if (cause != null) {
            throw toUnchecked(cause);
        }
    }

    private static RuntimeException toUnchecked(Throwable cause) {
        return switch (cause) {
            case Error error -> throw error;
            case RuntimeException unchecked -> unchecked;
            case IOException io -> new UncheckedIOException(io);
            case InterruptedException interrupted -> restoreInterrupt(interrupted);
            default -> new IllegalStateException(cause);
        };
    }

    private static UnavailableException restoreInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new UnavailableException("the request was cancelled", cause);
    }

    /** Work on the indexes from {@code start}, inclusive, to {@code end}, exclusive. */
    @FunctionalInterface
    public interface BatchTask {
        void run(int start, int end);
    }
}
