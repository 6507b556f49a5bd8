package dev.packtable.store.support;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

    /** Runs {@code tasks}, which mostly wait for the table, on virtual threads. */
    public static void runAll(Runnable... tasks) {
        runLoop(Thread.ofVirtual(), tasks.length, tasks.length, 1, () -> i -> tasks[i].run());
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
            throw Tasks.toUnchecked(cause);
        }
    }

    /** Work on the indexes from {@code start}, inclusive, to {@code end}, exclusive. */
    @FunctionalInterface
    public interface BatchTask {
        void run(int start, int end);
    }
}
