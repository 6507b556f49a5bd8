package dev.packtable.bench.usage;

import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures what one process and its machine use during a period.
 *
 * @param metrics the server's Prometheus endpoint, if it has one
 */
public record UsageObserver(long pid, @Nullable RestClient metrics) {
    public static final String COMPILER = "process.compiler";
    public static final String COLLECTOR = "process.collector";
    public static final String RUN_QUEUE = "process.run_queue";

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /**
     * Waits for the period between two values of {@link System#nanoTime}. Returns the increase per second of each
     * counter and the mean of each gauge, or nothing if the process has exited.
     */
    public Map<String, Double> observePeriod(long startNanos, long endNanos) throws IOException {
        Map<String, Double> rates = new ConcurrentHashMap<>();
        Timing.sleepUntil(startNanos);
        try {
            // An overloaded server answers late, which must not delay the readings of /proc.
            Parallel.runAll(
                    () -> rates.putAll(observeSystem(endNanos)),
                    () -> rates.putAll(metrics == null ? Map.of() : observeMetrics(metrics, endNanos)));
            return rates;
        } catch (IOException e) {
            Progress.log("cannot observe process %d: %s", pid, e);
            return Map.of();
        }
    }

    private Map<String, Double> observeSystem(long endNanos) throws IOException {
        long startNanos = System.nanoTime();
        Map<String, Double> first = SystemCounters.readCounters(pid);
        Map<String, Double> threadSeconds = new HashMap<>();
        ThreadUsage previous = ThreadUsage.readUsage(List.of(pid));
        // A thread's times are lost when it exits.
        while (sleepUntilNextSample(endNanos)) {
            ThreadUsage current = ThreadUsage.readUsage(List.of(pid));
            ThreadUsage.Seconds seconds = current.getSecondsSince(previous);
            threadSeconds.merge(COMPILER, seconds.compiler(), Double::sum);
            threadSeconds.merge(COLLECTOR, seconds.collector(), Double::sum);
            threadSeconds.merge(RUN_QUEUE, seconds.runQueue(), Double::sum);
            previous = current;
        }
        Map<String, Double> rates = SystemCounters.readCounters(pid);
        rates.putAll(threadSeconds);
        double seconds = Timing.getSecondsSince(startNanos);
        rates.replaceAll((name, last) -> (last - first.getOrDefault(name, 0.0)) / seconds);
        return rates;
    }

    private static Map<String, Double> observeMetrics(RestClient client, long endNanos) {
        Map<String, Double> first = Map.of();
        Map<String, Double> last = Map.of();
        Map<String, Double> sums = new HashMap<>();
        int sampleCount = 0;
        long firstNanos = 0;
        long lastNanos = 0;
        do {
            try {
                last = client.readMetrics();
            } catch (IOException e) {
                Progress.log(
                        "cannot read the metrics of %s: %s", client.endpoint().url(), e);
                continue;
            }
            lastNanos = System.nanoTime();
            if (sampleCount++ == 0) {
                first = last;
                firstNanos = lastNanos;
            }
            last.forEach((name, value) -> sums.merge(name, value, Double::sum));
        } while (sleepUntilNextSample(endNanos));
        Map<String, Double> rates = new HashMap<>();
        for (Map.Entry<String, Double> metric : last.entrySet()) {
            String name = metric.getKey();
            double rate = name.matches(".*_(total|sum|count|bucket)")
                    ? (metric.getValue() - first.getOrDefault(name, 0.0)) * 1e9 / (lastNanos - firstNanos)
                    : sums.getOrDefault(name, 0.0) / sampleCount;
            if (Double.isFinite(rate)) {
                rates.put(name, rate);
            }
        }
        return rates;
    }

    /** Returns false if the period had already ended. */
    private static boolean sleepUntilNextSample(long endNanos) {
        long remainingNanos = endNanos - System.nanoTime();
        Timing.sleep(Duration.ofNanos(Math.min(remainingNanos, SAMPLE_INTERVAL.toNanos())));
        return remainingNanos > 0;
    }
}
