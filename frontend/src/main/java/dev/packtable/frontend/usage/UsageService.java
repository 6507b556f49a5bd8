package dev.packtable.frontend.usage;

import dev.packtable.table.MetadataTable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One front end's usage reports and rate limits, and their background tasks. Thread-safe. */
public final class UsageService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UsageService.class);
    private static final Duration LAST_REPORT_TIMEOUT = Duration.ofSeconds(1);

    private final UsageReports reports;
    private final ClusterRateLimits rateLimits;
    private final LimitStore limitStore;

    /** One thread per task, since the two that use storage can block for its whole timeout. */
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3, Thread.ofVirtual().name("usage-", 0).factory());

    public UsageService(MetadataTable table) {
        String instanceId = UUID.randomUUID().toString();
        reports = new UsageReports(table, instanceId, System::nanoTime);
        rateLimits = new ClusterRateLimits(table, instanceId, System::nanoTime, new SecureRandom());
        limitStore = new LimitStore(table);
    }

    /** {@code activeUsageReporter} passes the usage of the requests in progress to {@link #getReports}. */
    public void startTasks(Runnable activeUsageReporter) {
        scheduleTask("updating the rate limits", Duration.ZERO, ClusterRateLimits.ROUND_INTERVAL, rateLimits::runRound);
        scheduleTask(
                "ending a usage interval",
                UsageReports.INTERVAL,
                UsageReports.INTERVAL,
                () -> reports.endInterval(rateLimits.getPartitionVersion()));
        scheduleTask("publishing the usage", UsageReports.INTERVAL, UsageReports.INTERVAL, () -> {
            activeUsageReporter.run();
            reports.publishReport();
        });
    }

    public UsageReports getReports() {
        return reports;
    }

    public ClusterRateLimits getRateLimits() {
        return rateLimits;
    }

    public LimitStore getLimitStore() {
        return limitStore;
    }

    /** Publishes the usage since the last report, if storage answers at once. */
    @Override
    public void close() {
        timer.execute(() -> runTask("publishing the usage", reports::publishReport, new AtomicBoolean()));
        timer.shutdown();
        try {
            var _ = timer.awaitTermination(LAST_REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        timer.shutdownNow();
    }

    private void scheduleTask(String description, Duration initialDelay, Duration interval, Runnable task) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        var _ = timer.scheduleWithFixedDelay(
                () -> runTask(description, task, hasFailed),
                initialDelay.toMillis(),
                interval.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    /** Logs only the first of consecutive failures. */
    private static void runTask(String description, Runnable task, AtomicBoolean hasFailed) {
        try {
            task.run();
            hasFailed.set(false);
        } catch (RuntimeException e) {
            if (!hasFailed.getAndSet(true)) {
                LOG.info("{} failed, and will be retried: {}", description, e.toString());
            }
        }
    }
}
