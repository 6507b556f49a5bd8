package dev.packtable.store.runtime;

import dev.packtable.store.RequestCancellation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounded parallel loops. Every worker has ended when a method returns or throws. */
public final class Parallel {

    private static final int IO_WORKER_COUNT = 16;

    private static final ScopedValue<Integer> WORKER_COUNT_OVERRIDE = ScopedValue.newInstance();

    private Parallel() {}

    /** Runs {@code task} with a quarter of the workers in its CPU-bound loops, which leaves the cores to requests. */
    public static void runInBackground(StoreRuntime runtime, Runnable task) {
        ScopedValue.where(WORKER_COUNT_OVERRIDE, Math.ceilDiv(runtime.getWorkerCount(), 4))
                .run(task);
    }

    /** Maps {@code items} on virtual threads, for a {@code function} that mostly waits for the table. */
    public static <T, R> List<R> map(StoreRuntime runtime, List<T> items, Function<T, R> function) {
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        runLoop(
                runtime,
                runtime::startIoTask,
                IO_WORKER_COUNT,
                items.size(),
                1,
                () -> i -> results.set(i, function.apply(items.get(i))));
        return results;
    }

    /** Runs {@code tasks}, which mostly wait for the table, on virtual threads. */
    public static void runAll(StoreRuntime runtime, Runnable... tasks) {
        runLoop(runtime, runtime::startIoTask, tasks.length, tasks.length, 1, () -> i -> tasks[i].run());
    }

    /** Splits the indexes below {@code count} into batches, and passes them to {@code task} on virtual threads. */
    public static void forEachBatch(StoreRuntime runtime, int count, int batchSize, BatchTask task) {
        runLoop(
                runtime,
                runtime::startIoTask,
                IO_WORKER_COUNT,
                Math.ceilDiv(count, batchSize),
                1,
                () -> i -> task.run(i * batchSize, Math.min(count, (i + 1) * batchSize)));
    }

    /** Runs a CPU-bound loop on platform threads. Each worker gets its own loop body from {@code bodyFactory}. */
    public static void forEachIndex(StoreRuntime runtime, int count, int batchSize, Supplier<IntConsumer> bodyFactory) {
        runLoop(
                runtime,
                runtime::startCpuTask,
                WORKER_COUNT_OVERRIDE.orElse(runtime.getWorkerCount()),
                count,
                batchSize,
                bodyFactory);
    }

    private static void runLoop(
            StoreRuntime runtime,
            Executor executor,
            int maxWorkerCount,
            int count,
            int batchSize,
            Supplier<IntConsumer> bodyFactory) {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Runnable worker = () -> {
            IntConsumer body = bodyFactory.get();
            int start;
            while (failure.get() == null && (start = nextIndex.getAndAdd(batchSize)) < count) {
                RequestCancellation.checkCancelled();
                for (int i = start; i < Math.min(count, start + batchSize); i++) {
                    body.accept(i);
                }
            }
        };
        if (count <= batchSize) {
            worker.run();
            return;
        }
        Callable<Boolean> guardedWorker = () -> {
            try {
                worker.run();
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
            return true;
        };
        CompletableFuture<?>[] workers =
                new CompletableFuture<?>[Math.min(maxWorkerCount, Math.ceilDiv(count, batchSize))];
        Arrays.setAll(workers, _ -> Tasks.submit(executor, guardedWorker));
        Tasks.join(runtime, CompletableFuture.allOf(workers), failure::set);
        Throwable cause = failure.get();
        if (cause != null) {
            throw Tasks.toUnchecked(cause);
        }
    }

    /** Work on the indexes from {@code start}, inclusive, to {@code end}, exclusive. */
    @FunctionalInterface
    public interface BatchTask {
        void run(int start, int end);
    }
}
