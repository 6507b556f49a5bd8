package dev.packtable.frontend;

import dev.packtable.frontend.request.RequestTracker;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Derives recent request rates and latencies from the cumulative request timers. Thread-safe. */
final class RequestStatistics {
    static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(15);
    private static final int SAMPLE_COUNT = 4;

    /** One kind's totals since the start. */
    private static final class Totals {
        private long count;
        private long failureCount;
        private final NavigableMap<Long, Long> countsByMaxMillis = new TreeMap<>();
    }

    private record Sample(long timeNanos, SortedMap<String, Totals> totalsByKind) {}

    private final MeterRegistry registry;
    private final Deque<Sample> samples = new ArrayDeque<>();

    RequestStatistics(MeterRegistry registry) {
        this.registry = registry;
        samples.add(readSample());
    }

    /** Call it once per {@link #SAMPLE_INTERVAL}. */
    synchronized void recordSample() {
        samples.addLast(readSample());
        if (samples.size() > SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    synchronized StatusTable createTable() {
        Sample first = samples.getFirst();
        Sample last = readSample();
        double seconds = (last.timeNanos() - first.timeNanos()) / 1e9;
        List<List<String>> rows = new ArrayList<>();
        last.totalsByKind().forEach((kind, end) -> {
            Totals start = first.totalsByKind().getOrDefault(kind, new Totals());
            if (end.count > start.count) {
                rows.add(List.of(
                        kind,
                        String.format(Locale.ROOT, "%.2f", (end.count - start.count) / seconds),
                        formatPercentile(start, end, 0.5),
                        formatPercentile(start, end, 0.99),
                        Long.toString(end.failureCount - start.failureCount)));
            }
        });
        return new StatusTable(
                "Requests to this front end in the last " + Math.round(seconds) + " s",
                List.of("Kind", "Per second", "p50", "p99", "5xx responses"),
                rows);
    }

    private Sample readSample() {
        SortedMap<String, Totals> totalsByKind = new TreeMap<>();
        for (Timer timer : registry.find(RequestTracker.TIMER_NAME).timers()) {
            Totals totals =
                    totalsByKind.computeIfAbsent(String.valueOf(timer.getId().getTag("kind")), _ -> new Totals());
            HistogramSnapshot snapshot = timer.takeSnapshot();
            totals.count += snapshot.count();
            totals.failureCount +=
                    String.valueOf(timer.getId().getTag("status")).startsWith("5") ? snapshot.count() : 0;
            for (CountAtBucket bucket : snapshot.histogramCounts()) {
                totals.countsByMaxMillis.merge(
                        Math.round(bucket.bucket(TimeUnit.MILLISECONDS)), Math.round(bucket.count()), Long::sum);
            }
        }
        return new Sample(System.nanoTime(), totalsByKind);
    }

    private static String formatPercentile(Totals start, Totals end, double fraction) {
        for (var bucket : end.countsByMaxMillis.entrySet()) {
            long count = bucket.getValue() - start.countsByMaxMillis.getOrDefault(bucket.getKey(), 0L);
            if (count >= fraction * (end.count - start.count)) {
                return "≤ " + bucket.getKey() + " ms";
            }
        }
        return "> " + end.countsByMaxMillis.lastKey() + " ms";
    }
}
