package dev.packtable.bench.usage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads the CPU time and memory of processes from {@code /proc}. */
public final class ProcessUsage {
    static final double TICKS_PER_SECOND = 100;

    /** Indexes into {@code /proc/PID/stat}, counted from the field after the command name. */
    private static final int PARENT_FIELD = 1;

    static final int FIRST_TIME_FIELD = 11;
    private static final int TIME_FIELD_COUNT = 4;

    private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
    private static final double MAX_IDLE_CORES = 0.8;

    private record Entry(long pid, long parentPid, long ticks) {}

    private ProcessUsage() {}

    /** Returns the user and system time of each live process, with that of all its descendants, running or exited. */
    public static Map<Long, Double> readCpuSeconds(Collection<Long> pids) throws IOException {
        Map<Long, Entry> entries = readEntries();
        Set<Long> roots = Set.copyOf(pids);
        Map<Long, Double> seconds = new HashMap<>();
        for (Entry entry : entries.values()) {
            Entry ancestor = entry;
            while (ancestor != null && !roots.contains(ancestor.pid())) {
                ancestor = entries.get(ancestor.parentPid());
            }
            if (ancestor != null) {
                seconds.merge(ancestor.pid(), entry.ticks() / TICKS_PER_SECOND, Double::sum);
            }
        }
        return seconds;
    }

    /** Returns the time that each live process has used since {@code earlier} was read. */
    public static Map<Long, Double> readCpuSecondsSince(Map<Long, Double> earlier, Collection<Long> pids)
            throws IOException {
        Map<Long, Double> seconds = readCpuSeconds(pids);
        seconds.replaceAll((pid, total) -> total - earlier.getOrDefault(pid, 0.0));
        return seconds;
    }

    /** Waits until the processes together use well under one core, or logs their usage after {@code timeout}. */
    public static void waitUntilIdle(Collection<Long> pids, Duration timeout) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            Map<Long, Double> earlier = readCpuSeconds(pids);
            Timing.sleep(IDLE_INTERVAL);
            double cpuSeconds =
                    readCpuSecondsSince(earlier, pids).values().stream().reduce(0.0, Double::sum);
            double usedCores = cpuSeconds * 1e3 / IDLE_INTERVAL.toMillis();
            if (usedCores <= MAX_IDLE_CORES) {
                return;
            }
            if (Timing.getSecondsSince(startNanos) > timeout.toSeconds()) {
                Progress.log(
                        "the servers still use %.1f cores after %d s without load", usedCores, timeout.toSeconds());
                return;
            }
        }
    }

    /** Returns the bytes that the process has caused to be written to block devices. */
    public static long readWrittenBytes(long pid) throws IOException {
        return readField(pid, "io", "write_bytes:");
    }

    /** Returns the highest resident set size that the process has had. */
    public static long readPeakResidentBytes(long pid) throws IOException {
        return readField(pid, "status", "VmHWM:") << 10;
    }

    private static long readField(long pid, String fileName, String fieldName) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + pid, fileName)).stream()
                .filter(line -> line.startsWith(fieldName))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static Map<Long, Entry> readEntries() throws IOException {
        Map<Long, Entry> entries = new HashMap<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
            for (Path directory : directories) {
                readEntry(directory).ifPresent(entry -> entries.put(entry.pid(), entry));
            }
        }
        return entries;
    }

    static String[] readStatFields(Path processDirectory) throws IOException {
        String stat = Files.readString(processDirectory.resolve("stat"), ISO_8859_1);
        return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    }

    private static Optional<Entry> readEntry(Path directory) {
        String[] fields;
        try {
            fields = readStatFields(directory);
        } catch (IOException e) {
            return Optional.empty(); // The process exited after it was listed.
        }
        long ticks = Arrays.stream(fields, FIRST_TIME_FIELD, FIRST_TIME_FIELD + TIME_FIELD_COUNT)
                .mapToLong(Long::parseLong)
                .sum();
        return Optional.of(new Entry(
                Long.parseLong(directory.getFileName().toString()), Long.parseLong(fields[PARENT_FIELD]), ticks));
    }
}
