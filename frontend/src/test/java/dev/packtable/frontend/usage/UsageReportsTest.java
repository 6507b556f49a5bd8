package dev.packtable.frontend.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.Usage;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class UsageReportsTest {
    private static final Usage ONE_REQUEST = new Usage(1, 0, 1_000_000, 100);

    private final MetadataTable table = new InMemoryMetadataTable();
    private final AtomicLong nowNanos = new AtomicLong();
    private final UsageReports first = new UsageReports(table, "first", nowNanos::get);

    /** Monotonic clocks have unrelated origins. */
    private final UsageReports second = new UsageReports(table, "second", () -> nowNanos.get() + Long.MAX_VALUE - 1);

    @Test
    void idleFrontEndWritesNothing() {
        long version = readReportCells().version();

        runIntervals(3, first);

        assertThat(readReportCells().version()).isEqualTo(version);
        assertThat(first.readClusterReport().subjects()).isEmpty();
    }

    @Test
    void addsUpFrontEndsByDescendingCpuTime() {
        first.addUsage("alice", "acme/app", ONE_REQUEST);
        second.addUsage("alice", "acme/app", new Usage(2, 1, 5, 10));
        second.addUsage("bob", null, new Usage(1, 0, 9_000_000, 0));

        runIntervals(2, first, second);

        Usage expected = new Usage(3, 1, 1_000_005, 110);
        assertThat(first.readClusterReport()).isEqualTo(second.readClusterReport());
        assertThat(first.readClusterReport().listEntries(Scope.SUBJECT))
                .containsExactly(Map.entry("bob", new Usage(1, 0, 9_000_000, 0)), Map.entry("alice", expected));
        assertThat(first.readClusterReport().repositories()).isEqualTo(Map.of("acme/app", expected));
    }

    @Test
    void usageExpiresAfterFiveMinutes() {
        second.addUsage("alice", "acme/app", ONE_REQUEST);
        runIntervals(UsageWindow.INTERVAL_COUNT, first, second);
        assertThat(first.readClusterReport().subjects()).containsKey("alice");

        runIntervals(1, first, second);

        assertThat(first.readClusterReport().subjects()).isEmpty();
        assertThat(readReportCells().cells().getFirst()).isEmpty();
    }

    @Test
    void reportOfStoppedFrontEndExpiresAndIsDeleted() {
        second.addUsage("alice", "acme/app", ONE_REQUEST);
        runIntervals(1, second);
        runIntervals(UsageWindow.INTERVAL_COUNT, first);
        assertThat(first.readClusterReport().subjects()).containsKey("alice");

        runIntervals(1, first);
        assertThat(first.readClusterReport().subjects()).isEmpty();

        first.addUsage("bob", null, ONE_REQUEST);
        runIntervals(1, first);
        assertThat(readReportCells().cells().getFirst()).hasSize(1);
    }

    @Test
    void deletesExpiredReportsOnlyOncePerCleanUpInterval() {
        Runnable busyInterval = () -> {
            first.addUsage("bob", null, ONE_REQUEST);
            runIntervals(1, first);
        };
        IntStream.range(0, UsageWindow.INTERVAL_COUNT + 3).forEach(_ -> busyInterval.run());
        second.addUsage("alice", "acme/app", ONE_REQUEST);
        runIntervals(1, second);

        IntStream.range(0, 2 * UsageWindow.INTERVAL_COUNT).forEach(_ -> busyInterval.run());
        assertThat(first.readClusterReport().subjects()).containsOnlyKeys("bob");
        assertThat(readReportCells().cells().getFirst()).hasSize(2);

        LongStream.range(0, UsageReports.CLEAN_UP_INTERVAL.dividedBy(UsageReports.INTERVAL))
                .forEach(_ -> busyInterval.run());
        assertThat(readReportCells().cells().getFirst()).hasSize(1);
    }

    @Test
    void findsHeavySubjectsAmongAMillionInBoundedMemory() {
        for (int i = 0; i < 1_000_000; i++) {
            second.addUsage("subject-" + i, "owner/repository-" + i, ONE_REQUEST);
            if (i % 200 == 0) {
                second.addUsage("heavy", "owner/busy", ONE_REQUEST);
            }
            if (i % 10 == 0) {
                second.addUsage("refused", null, new Usage(1, 1, 0, 0));
            }
            if (i % 50_000 == 0) {
                runIntervals(1, second);
            }
        }
        runIntervals(1, second);

        assertThat(second.getLocalReport().subjects().size())
                .isLessThanOrEqualTo((UsageWindow.INTERVAL_COUNT + 4) * UsageWindow.KEYS_PER_INTERVAL);
        assertThat(readReportCells().cells().getFirst().getFirst().value().size())
                .isLessThan(4_000);
        UsageReports.Report report = first.readClusterReport();
        assertThat(report.listEntries(Scope.SUBJECT).getFirst().getKey()).isEqualTo("heavy");
        assertThat(report.subjects().get("heavy").requestCount()).isBetween(4_900L, 5_000L);
        assertThat(report.subjects().get("refused").refusalCount()).isBetween(99_000L, 100_000L);
    }

    private void runIntervals(int count, UsageReports... frontEnds) {
        for (int i = 0; i < count; i++) {
            nowNanos.addAndGet(UsageReports.INTERVAL.toNanos());
            for (UsageReports frontEnd : frontEnds) {
                frontEnd.endInterval(readReportCells().version());
                frontEnd.publishReport();
            }
        }
    }

    private ReadResult readReportCells() {
        return table.read(UsageCells.PARTITION, List.of(RangeQuery.ofRange(UsageCells.REPORTS)));
    }
}
