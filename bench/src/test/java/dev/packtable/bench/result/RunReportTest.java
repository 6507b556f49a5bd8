package dev.packtable.bench.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.usage.SystemCounters;
import dev.packtable.bench.usage.UsageObserver;
import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.PushLog;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunReportTest {
    private static final RunDescription RUN =
            new RunDescription("test", 5000, List.of(new Phase("peak", 10, 1)), 2, 0, false, 500);
    private static final PushLog LOG = new PushLog(
            "a/b",
            "main",
            0,
            0,
            0,
            Map.of("main", List.of(new PushLog.Tip("old", 0, 0, 0), new PushLog.Tip("new", 6000, 0, 0))));

    @TempDir
    Path directory;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @BeforeEach
    void writeFirstDriverAndFrontend() throws IOException {
        writeDriver(0, 950, 2, 1, List.of());
        new ResultFile(Role.FRONTEND, 0, RUN.startMillis(), createUsage("server", 2), null)
                .writeFile(directory.resolve("server"));
    }

    @Test
    void reportMergesTheDrivers() throws IOException {
        writeDriver(1, 50, 200, 1, List.of(observeTip("new")));

        assertThat(printReport()).isZero();
        assertThat(output.toString(UTF_8))
                .contains("| ref poll | 1000 | 0 | 0.61 | 2 | 2 | 200 | 200 |")
                .contains("| frontend | 1 x 4 | 25% | 10% | 0% | 15% | 0% |")
                .contains("| ref poll | 0 / 0 | 0 / 0 | 11.9 / 101 |")
                .endsWith("- peak: 100 requests/s, 20 ms of server CPU each, 0 failed; exceeded ref poll p99\n");
    }

    @Test
    void staleAnswerOfAnotherDriverFailsTheReport() throws IOException {
        writeDriver(1, 50, 2, 1, List.of(observeTip("old")));

        assertThat(printReport()).isEqualTo(1);
        assertThat(output.toString(UTF_8))
                .contains("main is old, expected the acknowledged new")
                .doesNotContain("No answer was wrong");
    }

    @Test
    void lateDriverIsReportedAsALimit() throws IOException {
        writeDriver(1, 50, 2, 40, List.of());

        printReport();

        assertThat(output.toString(UTF_8))
                .contains("driver 1 started its threads 40 ms late")
                .endsWith("THE CLIENTS WERE A LIMIT\n");
    }

    @Test
    void missingOrForeignFileIsRefused() throws IOException {
        assertThatThrownBy(this::printReport).hasMessageContaining("2 drivers, found the indexes [0]");

        writeDriver(1, 50, 2, 1, List.of());
        new ResultFile(Role.STORAGE, 0, 1, createUsage("other", 1), null).writeFile(directory);
        assertThatThrownBy(this::printReport).hasMessageContaining("storage 0 has other options");

        Files.writeString(directory.resolve("storage-0.json.gz"), "truncated");
        assertThatThrownBy(this::printReport).hasMessageContaining("storage-0.json.gz");
    }

    private int printReport() throws IOException {
        return RunReport.readReport(List.of(directory), Duration.ofMillis(100))
                .printReport(new PrintStream(output, true, UTF_8));
    }

    private static Observation observeTip(String id) {
        return new Observation("a/b", RequestKind.POLL, 7000, Map.of("main", id), 0, 0);
    }

    private void writeDriver(
            int index, int pollCount, double millis, double delayMillis, List<Observation> observations)
            throws IOException {
        RequestStatistics statistics = new RequestStatistics();
        for (int i = 0; i < pollCount; i++) {
            statistics.recordSuccess(0, (long) (millis * 1e6), new Request.Transfer(0, 0));
        }
        PhaseResult.Kind polls = new PhaseResult.Kind(
                statistics.encodeStatistics(),
                0,
                List.of(0.0, 0.0, millis * pollCount, 0.0, 0.0),
                List.of(new PhaseResult.Trace(millis, "server:1", "a/b", 3, 0, List.of(0.0, 0.0, millis, 0.0, 0.0))));
        ResultFile.Client client = new ResultFile.Client(
                RUN,
                List.of(new PhaseResult(
                        Map.of(RequestKind.POLL, polls),
                        pollCount,
                        0,
                        delayMillis,
                        Map.of("server:1", 10.0),
                        Map.of())),
                index == 0 ? List.of(LOG) : List.of(),
                observations,
                List.of(),
                0,
                index == 0 ? new HardwareCosts(1, 1, 1, 10, 100) : null);
        new ResultFile(Role.DRIVER, index, RUN.startMillis(), createUsage("driver-" + index, 1), client)
                .writeFile(directory);
    }

    private static ResultFile.Usage createUsage(String machine, double usedCores) {
        return new ResultFile.Usage(
                machine,
                1,
                4,
                List.of(Map.of(
                        SystemCounters.PROCESS_USER,
                        0.7 * usedCores,
                        SystemCounters.PROCESS_SYSTEM,
                        0.3 * usedCores,
                        UsageObserver.COMPILER,
                        0.2 * usedCores,
                        UsageObserver.COLLECTOR,
                        0.0,
                        SystemCounters.MACHINE_STEAL,
                        0.0,
                        SystemCounters.MACHINE_BUSY,
                        usedCores)));
    }
}
