package dev.packtable.testkit.process;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs blocking tasks on platform threads. Each method waits for the tasks that started, then throws any failure. */
public final class Parallel {
    /** Enough concurrent requests to keep the servers busy while each waits for an fsync. */
    public static final int DEFAULT_THREAD_COUNT = 64;

    public interface Task {
        void run() throws IOException;
    }

    public interface ElementTask<T> {
        void run(T element) throws IOException;
    }

    private Parallel() {}

    public static void runAll(Task... tasks) throws IOException {
        forEachIndex(tasks.length, tasks.length, index -> tasks[index].run());
    }

    public static <T> void forEach(List<T> elements, ElementTask<T> task) throws IOException {
        forEachIndex(DEFAULT_THREAD_COUNT, elements.size(), index -> task.run(elements.get(index)));
    }

    /** Starts {@code task} for each index below {@code count} in order, and starts no more after a failure. */
    public static void forEachIndex(int threadCount, int count, ElementTask<Integer> task) throws IOException {
        AtomicLong nextIndex = new AtomicLong();
        Callable<Boolean> worker = () -> {
            try {
                for (long index = nextIndex.getAndIncrement(); index < count; index = nextIndex.getAndIncrement()) {
                    task.run((int) index);
                }
                return true;
            } finally {
                nextIndex.set(count);
            }
        };
        List<Future<Boolean>> workers;
        try (ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            workers = Stream.generate(() -> executor.submit(worker))
                    .limit(Math.min(threadCount, count))
                    .toList();
        }
        for (Future<Boolean> finished : workers) {
            if (finished.state() == Future.State.FAILED) {
                switch (finished.exceptionNow()) {
                    case IOException e -> throw e;
                    case RuntimeException e -> throw e;
                    case Throwable e -> throw new IllegalStateException(e);
                }
            }
        }
    }
}
