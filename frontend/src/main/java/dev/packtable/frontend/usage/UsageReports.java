package dev.packtable.frontend.usage;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.RequestUsage;
import dev.packtable.frontend.request.Usage;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The usage of the last five minutes. Each front end keeps its own, and overwrites one cell with its heaviest keys. A reader
 * adds the cells up. Thread-safe. See journal/usage-accounting.md.
 *
 * <p>No wall clock is read. The age of a cell follows from the version that the partition had five minutes ago.
 */
public final class UsageReports implements RequestUsage.Listener {
    /** How often {@link #endInterval} and {@link #publishReport} must run. */
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    static final Duration WINDOW = INTERVAL.multipliedBy(UsageWindow.INTERVAL_COUNT);
    static final int KEYS_PER_REPORT = 128;
    private static final int MAX_ENTRY_COUNT = 1_000;

    /** Deleting the expired cells makes storage visit every report. Readers ignore them anyway. */
    static final Duration CLEAN_UP_INTERVAL = Duration.ofHours(1);

    /** The heaviest subjects, and repositories by name. */
    public record Report(Map<String, Usage> subjects, Map<String, Usage> repositories) {
        /** Returns the entries of {@code scope} by descending CPU time. */
        public List<Map.Entry<String, Usage>> listEntries(Scope scope) {
            Comparator<Map.Entry<String, Usage>> byCpuTime =
                    Comparator.comparingLong(entry -> -entry.getValue().cpuNanos());
            return (scope == Scope.SUBJECT ? subjects : repositories)
                    .entrySet().stream()
                            .sorted(byCpuTime.thenComparing(Map.Entry::getKey))
                            .toList();
        }

        private Report selectHeaviest(int maxCount) {
            return new Report(
                    UsageWindow.selectHeaviest(subjects, maxCount), UsageWindow.selectHeaviest(repositories, maxCount));
        }
    }

    private record VersionSample(long timeNanos, long version) {}

    private final MetadataTable table;
    private final ByteString ownKey;
    private final LongSupplier nanoClock;
    private final UsageWindow subjects = new UsageWindow();
    private final UsageWindow repositories = new UsageWindow();
    private final Deque<VersionSample> versionSamples = new ArrayDeque<>();
    private volatile boolean hasOwnCell;
    private volatile long nextCleanUpNanos;

    /** Cells up to this version are older than the window. Their front ends have stopped. */
    private volatile long expiredVersion;

    /** {@code instanceId} must differ for each process. */
    public UsageReports(MetadataTable table, String instanceId, LongSupplier nanoClock) {
        this.table = table;
        this.ownKey = UsageCells.getReportKey(instanceId);
        this.nanoClock = nanoClock;
        nextCleanUpNanos = nanoClock.getAsLong();
    }

    @Override
    public void addUsage(String subject, @Nullable String repository, Usage usage) {
        subjects.addUsage(subject, usage);
        if (repository != null) {
            repositories.addUsage(repository, usage);
        }
    }

    /** Does not block. {@code partitionVersion} is from a recent read, or 0. */
    public synchronized void endInterval(long partitionVersion) {
        subjects.endInterval();
        repositories.endInterval();
        long nowNanos = nanoClock.getAsLong();
        versionSamples.addLast(new VersionSample(nowNanos, partitionVersion));
        while (nowNanos - versionSamples.getFirst().timeNanos() >= WINDOW.toNanos()) {
            expiredVersion = versionSamples.removeFirst().version();
        }
    }

    /** Writes nothing while the front end is idle. */
    public void publishReport() {
        Report report = getLocalReport().selectHeaviest(KEYS_PER_REPORT);
        boolean isEmpty = report.subjects().isEmpty();
        if ((isEmpty && !hasOwnCell) || !table.isEnabled(ClusterVersion.V4)) {
            return;
        }
        hasOwnCell = true;
        List<Mutation> mutations = new ArrayList<>();
        long nowNanos = nanoClock.getAsLong();
        boolean isCleanUpDue = expiredVersion > 0 && nowNanos - nextCleanUpNanos >= 0;
        if (isCleanUpDue) {
            mutations.add(new Mutation.Delete(UsageCells.REPORTS, expiredVersion));
        }
        mutations.add(isEmpty ? Mutation.deleteKey(ownKey) : UsageCells.createPut(ownKey, report));
        table.write(UsageCells.PARTITION, List.of(), mutations);
        if (isCleanUpDue) {
            nextCleanUpNanos = nowNanos + CLEAN_UP_INTERVAL.toNanos();
        }
        hasOwnCell = !isEmpty;
    }

    /** Returns the usage of this front end alone. Reads nothing. */
    public Report getLocalReport() {
        return new Report(subjects.computeTotals(), repositories.computeTotals());
    }

    /** Returns the usage of all front ends, with one read. */
    public Report readClusterReport() {
        UsageCells.requireEnabled(table);
        List<Report> reports = new ArrayList<>(List.of(getLocalReport()));
        table
                .read(UsageCells.PARTITION, List.of(RangeQuery.ofChanges(UsageCells.REPORTS, expiredVersion)))
                .cells()
                .getFirst()
                .stream()
                .filter(cell -> !cell.key().equals(ownKey))
                .forEach(cell -> reports.add(UsageCells.decodeValue(cell, Report.class)));
        return new Report(
                        UsageWindow.computeSums(
                                reports.stream().map(Report::subjects).toList()),
                        UsageWindow.computeSums(
                                reports.stream().map(Report::repositories).toList()))
                .selectHeaviest(MAX_ENTRY_COUNT);
    }
}
