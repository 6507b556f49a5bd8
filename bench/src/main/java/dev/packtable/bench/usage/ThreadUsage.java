package dev.packtable.bench.usage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The scheduler's times so far of the threads of some JVMs, by thread directory in {@code /proc}. */
public record ThreadUsage(Map<Path, Times> timesByThread) {
    /** {@code runQueueNanos} is the time for which the thread was runnable, but had no core. */
    public record Times(String threadName, long cpuNanos, long runQueueNanos) {}

    /** The CPU time of the JIT compilers and of the garbage collector, and the run-queue time of all other threads. */
    public record Seconds(double compiler, double collector, double runQueue) {}

    public static ThreadUsage readUsage(Collection<Long> pids) throws IOException {
        Map<Path, Times> timesByThread = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid, "task"))) {
                threads.forEach(thread -> readTimes(thread).ifPresent(times -> timesByThread.put(thread, times)));
            }
        }
        return new ThreadUsage(timesByThread);
    }

    private static Optional<Times> readTimes(Path thread) {
        try {
            String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", 3);
            return Optional.of(new Times(
                    Files.readString(thread.resolve("comm")), Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        } catch (IOException e) {
            return Optional.empty(); // The thread exited after it was listed.
        }
    }

    /** Omits threads that have exited. {@code -XX:-UseDynamicNumberOfCompilerThreads} keeps the compilers running. */
    public Seconds getSecondsSince(ThreadUsage earlier) {
        long compilerNanos = 0;
        long collectorNanos = 0;
        long runQueueNanos = 0;
        for (Map.Entry<Path, Times> thread : timesByThread.entrySet()) {
            Times times = thread.getValue();
            Times before = earlier.timesByThread.getOrDefault(thread.getKey(), new Times("", 0, 0));
            String name = times.threadName();
            if (name.contains("CompilerThre")) {
                compilerNanos += times.cpuNanos() - before.cpuNanos();
            } else if (Stream.of("GC Thread", "G1 ", "ZWorker", "ZDriver", "VM Thread")
                    .anyMatch(name::startsWith)) {
                collectorNanos += times.cpuNanos() - before.cpuNanos();
            } else {
                runQueueNanos += times.runQueueNanos() - before.runQueueNanos();
            }
        }
        return new Seconds(compilerNanos / 1e9, collectorNanos / 1e9, runQueueNanos / 1e9);
    }
}
