package dev.packtable.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Runs numbered operations in rounds, and prints the process's cost per operation. The first round is a warm-up. */
final class BenchmarkRunner {
    static final int ROUND_COUNT = 2;

    private static final int CALLER_COUNT = 12;
    private static final int MAX_PACED_CALLER_COUNT = 512;

    private BenchmarkRunner() {}

    /** Runs {@code countPerRound} operations as fast as 12 callers can. */
    static void measureClosedLoop(String name, int countPerRound, IntConsumer operation) {
        measure(name, countPerRound, 0, CALLER_COUNT, operation);
    }

    /** Starts operations at a fixed rate, since their cost depends on how many share a wake-up or an fsync. */
    static void measurePaced(String name, int countPerRound, int ratePerSecond, IntConsumer operation) {
        measure(name, countPerRound, 1_000_000_000L / ratePerSecond, MAX_PACED_CALLER_COUNT, operation);
    }

    private static void measure(String name, int count, long intervalNanos, int callerCount, IntConsumer operation) {
        runRound(0, count, intervalNanos, callerCount, operation);
        Usage start = Usage.read();
        long[] latencyNanos = runRound(count, count, intervalNanos, callerCount, operation);
        Usage used = Usage.read().subtract(start);
        Arrays.sort(latencyNanos);
        System.out.printf(
                "%-22s %5d us CPU, %6d/s, p50 %5.1f ms, p99 %5.1f ms, %4d KiB written%n",
                name,
                used.cpuNanos() / 1000 / count,
                count * 1_000_000_000L / used.wallNanos(),
                latencyNanos[count / 2] / 1e6,
                latencyNanos[count * 99 / 100] / 1e6,
                used.writtenBytes() / 1024 / count);
    }

    private static long[] runRound(
            int firstNumber, int count, long intervalNanos, int callerCount, IntConsumer operation) {
        Semaphore callers = new Semaphore(callerCount);
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            int number = firstNumber + index;
            LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
            callers.acquireUninterruptibly();
            long callNanos = System.nanoTime();
            latencies.add(CompletableFuture.runAsync(() -> operation.accept(number), Thread::startVirtualThread)
                    .whenComplete((_, _) -> callers.release())
                    .thenApply(_ -> System.nanoTime() - callNanos));
        }
        return latencies.stream().mapToLong(CompletableFuture::join).toArray();
    }

    /** What this process has consumed. The CPU time leaves out the JIT compiler, which outlasts a short warm-up. */
    record Usage(long wallNanos, long cpuNanos, long writtenBytes) {
        static Usage read() {
            try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
                long cpuNanos = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getProcessCpuTime();
                String written =
                        Files.readString(Path.of("/proc/self/io")).replaceAll("(?s).*\nwrite_bytes: (\\d+).*", "$1");
                return new Usage(
                        System.nanoTime(),
                        cpuNanos - threads.mapToLong(Usage::readCompilerNanos).sum(),
                        Long.parseLong(written));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static long readCompilerNanos(Path thread) {
            try {
                return Files.readString(thread.resolve("comm")).contains("Compiler")
                        ? Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                        : 0;
            } catch (IOException _) {
                return 0; // The thread has ended.
            }
        }

        Usage subtract(Usage earlier) {
            return new Usage(
                    wallNanos - earlier.wallNanos, cpuNanos - earlier.cpuNanos, writtenBytes - earlier.writtenBytes);
        }
    }
}
