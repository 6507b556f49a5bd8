package dev.packtable.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The peer's pack-objects cache: builds the hook, and evicts the least recently used responses beyond a budget. */
final class ResponseCache implements Closeable {
    /** The sum of the caches of packtable's 8 front ends. */
    private static final long MAX_BYTES = 8L << 30;

    private final Path directory;
    private final Path hook;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    private record Entry(File file, long lastUsedMillis, long byteCount) {}

    /** The responses are kept in memory, so that their writeback does not delay the fsyncs of pushes. */
    ResponseCache(Path hook) throws IOException {
        this.hook = hook;
        Subprocess.of("cc", "-O2", "-static", "-x", "c", "-o", hook, "-")
                .runWithInput(StockGitHost.readResource("pack-objects-hook.c").getBytes(UTF_8));
        directory = Files.createTempDirectory(Path.of("/dev/shm"), "packtable-bench");
        var _ = scheduler.scheduleWithFixedDelay(() -> evictResponses(MAX_BYTES), 1, 1, TimeUnit.SECONDS);
    }

    Path getHook() {
        return hook;
    }

    Path getDirectory() {
        return directory;
    }

    void evictResponses(long maxBytes) {
        List<Entry> entries = Stream.of(requireNonNull(directory.toFile().listFiles()))
                .map(file -> new Entry(file, file.lastModified(), file.length()))
                .sorted(Comparator.comparingLong(Entry::lastUsedMillis).reversed())
                .toList();
        long totalBytes = 0;
        for (Entry entry : entries) {
            totalBytes += entry.byteCount();
            if (totalBytes > maxBytes) {
                entry.file().delete();
            }
        }
    }

    @Override
    public void close() throws IOException {
        scheduler.close();
        Directories.deleteRecursively(directory);
    }
}
