package dev.packtable.frontend.usage;

import dev.packtable.frontend.request.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The usage of the heaviest keys in a sliding window of intervals. Thread-safe. Its memory is bounded, since each interval
 * drops its lightest keys, so a total can be too low but never too high.
 */
final class UsageWindow {
    static final int INTERVAL_COUNT = 30;
    static final int KEYS_PER_INTERVAL = 256;

    private final Deque<Map<String, Usage>> endedIntervals = new ArrayDeque<>();
    private Map<String, Usage> currentInterval = new HashMap<>();

    static Map<String, Usage> selectHeaviest(Map<String, Usage> usages, int maxCount) {
        Comparator<Usage> byCost = Comparator.comparingLong(
                usage -> usage.cpuNanos() + usage.requestCount() * Usage.OVERHEAD_NANOS_PER_REQUEST);
        return usages.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(byCost.reversed()))
                .limit(maxCount)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Usage::plus, HashMap::new));
    }

    static Map<String, Usage> computeSums(List<Map<String, Usage>> parts) {
        Map<String, Usage> sums = new HashMap<>();
        parts.forEach(part -> part.forEach((key, usage) -> sums.merge(key, usage, Usage::plus)));
        return sums;
    }

    synchronized void addUsage(String key, Usage usage) {
        currentInterval.merge(key, usage, Usage::plus);
        if (currentInterval.size() > 4 * KEYS_PER_INTERVAL) {
            currentInterval = selectHeaviest(currentInterval, KEYS_PER_INTERVAL);
        }
    }

    /** Starts an interval, and drops the oldest. */
    synchronized void endInterval() {
        endedIntervals.addLast(selectHeaviest(currentInterval, KEYS_PER_INTERVAL));
        currentInterval = new HashMap<>();
        if (endedIntervals.size() > INTERVAL_COUNT) {
            endedIntervals.removeFirst();
        }
    }

    Map<String, Usage> computeTotals() {
        return computeSums(copyIntervals());
    }

    private synchronized List<Map<String, Usage>> copyIntervals() {
        List<Map<String, Usage>> intervals = new ArrayList<>(endedIntervals);
        intervals.add(new HashMap<>(currentInterval));
        return intervals;
    }
}
