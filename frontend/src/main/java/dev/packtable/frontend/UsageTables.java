package dev.packtable.frontend;

import dev.packtable.frontend.admission.RateLimits.Scope;
import dev.packtable.frontend.request.Usage;
import dev.packtable.frontend.usage.Limit;
import dev.packtable.frontend.usage.UsageReports;
import dev.packtable.frontend.usage.UsageService;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The status page's tables of the heaviest subjects and repositories, and of the rate limits. */
record UsageTables(UsageService service) {
    private static final int MAX_ROW_COUNT = 10;
    private static final int MAX_LIMIT_ROW_COUNT = 1_000;
    private static final int READ_TIMEOUT_SECONDS = 3;

    /** Falls back to this front end's own usage if storage does not answer in time. */
    CompletableFuture<List<StatusTable>> startReading() {
        UsageReports reports = service.getReports();
        return CompletableFuture.supplyAsync(reports::readClusterReport, Thread::startVirtualThread)
                .orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenApply(report -> createTables(report, "on all front ends"))
                .exceptionally(_ -> createTables(reports.getLocalReport(), "on this front end only"));
    }

    private List<StatusTable> createTables(UsageReports.Report report, String extent) {
        return List.of(
                createUsageTable("Heaviest subjects " + extent, "Subject", report.listEntries(Scope.SUBJECT)),
                createUsageTable("Heaviest repositories " + extent, "Repository", report.listEntries(Scope.REPOSITORY)),
                new StatusTable(
                        "Rate limits",
                        List.of("Applies to", "Key", "Requests per second"),
                        service.getRateLimits().listLimits().stream()
                                .limit(MAX_LIMIT_ROW_COUNT)
                                .map(UsageTables::formatLimit)
                                .toList()));
    }

    private static StatusTable createUsageTable(
            String title, String keyColumn, List<Map.Entry<String, Usage>> entries) {
        return new StatusTable(
                title + " in the last 5 minutes",
                List.of(keyColumn, "CPU seconds", "Requests", "Refused", "Sent MB"),
                entries.stream()
                        .limit(MAX_ROW_COUNT)
                        .map(entry -> formatUsage(entry.getKey(), entry.getValue()))
                        .toList());
    }

    private static List<String> formatUsage(String key, Usage usage) {
        return List.of(
                key,
                String.format(Locale.ROOT, "%,.2f", usage.cpuNanos() / 1e9),
                String.format(Locale.ROOT, "%,d", usage.requestCount()),
                String.format(Locale.ROOT, "%,d", usage.refusalCount()),
                String.format(Locale.ROOT, "%,.1f", usage.sentBytes() / 1e6));
    }

    private static List<String> formatLimit(Limit limit) {
        return List.of(
                limit.scope().name().toLowerCase(Locale.ROOT),
                limit.key(),
                limit.requestsPerSecond() == 0 ? "0 (blocked)" : limit.formatRate());
    }
}
