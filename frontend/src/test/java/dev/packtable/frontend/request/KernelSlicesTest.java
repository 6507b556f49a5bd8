package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class KernelSlicesTest {
    private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/sched");

    @Test
    void newThreadInheritsShortSlicesUntilItResetsThem() throws Exception {
        assumeThat(STATISTICS_FILE).exists();
        int[] version = Pattern.compile("\\D+")
                .splitAsStream(System.getProperty("os.version"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeThat(Arrays.compare(version, new int[] {6, 12})).isNotNegative();

        List<Long> slices = callOnNewThread(() -> {
            assertThat(KernelSlices.useShortSlices()).isTrue();
            return callOnNewThread(() -> {
                long inheritedNanos = readSliceNanos();
                assertThat(KernelSlices.useDefaultSlices()).isTrue();
                return List.of(inheritedNanos, readSliceNanos());
            });
        });

        assertThat(slices).containsExactly(200_000L, readSliceNanos());
    }

    private static <T> T callOnNewThread(Callable<T> task) throws Exception {
        try (var thread = Executors.newSingleThreadExecutor()) {
            return thread.submit(task).get();
        }
    }

    private static long readSliceNanos() throws IOException {
        return Files.readAllLines(STATISTICS_FILE).stream()
                .filter(line -> line.startsWith("se.slice"))
                .map(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .findFirst()
                .orElseThrow();
    }
}
