package dev.packtable.bench.usage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The CPU time so far of the JIT compiler threads of some JVMs, by thread directory in {@code /proc}. */
public record CompilerUsage(Map<Path, Long> nanosByThread) {
    public static CompilerUsage readUsage(Collection<Long> pids) throws IOException {
        Map<Path, Long> nanosByThread = new HashMap<>();
        for (long pid : pids) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid, "task"))) {
                threads.forEach(
                        thread -> readCompilerNanos(thread).ifPresent(nanos -> nanosByThread.put(thread, nanos)));
            }
        }
        return new CompilerUsage(nanosByThread);
    }

    private static OptionalLong readCompilerNanos(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).contains("CompilerThre")
                    ? OptionalLong.of(Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]))
                    : OptionalLong.empty();
        } catch (IOException e) {
            return OptionalLong.empty(); // The thread exited after it was listed.
        }
    }

    /** Omits threads that have exited. {@code -XX:-UseDynamicNumberOfCompilerThreads} keeps them all running. */
    public double getSecondsSince(CompilerUsage earlier) {
        return nanosByThread.entrySet().stream()
                .mapToDouble(entry -> (entry.getValue() - earlier.nanosByThread.getOrDefault(entry.getKey(), 0L)) / 1e9)
                .sum();
    }
}
