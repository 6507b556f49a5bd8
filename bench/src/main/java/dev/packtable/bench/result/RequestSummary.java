package dev.packtable.bench.result;

import static dev.packtable.bench.result.MarkdownTable.formatCell;
import static dev.packtable.bench.result.MarkdownTable.formatPercent;

import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.load.ServiceLimits;
import dev.packtable.bench.result.PhaseResult.Step;
import dev.packtable.bench.result.PhaseResult.Trace;
import dev.packtable.bench.workload.RequestKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The requests of all clients in one phase. */
final class RequestSummary {
    /** With fewer samples, the slowest hundredth would be too few requests to show a pattern. */
    private static final int MIN_SLOWEST_COUNT = 5;

    private static final int MAX_FAILURE_LINES = 5;

    private final RunDescription run;
    private final List<PhaseResult> results;
    private final Map<RequestKind, Kind> kinds = new EnumMap<>(RequestKind.class);

    private static final class Kind {
        final RequestStatistics statistics = new RequestStatistics();
        final double[] stepMillisSums = new double[Step.values().length];
        final List<Trace> traces = new ArrayList<>();
        long failureCount;
    }

    RequestSummary(RunDescription run, List<PhaseResult> results) {
        this.run = run;
        this.results = results;
        for (PhaseResult result : results) {
            result.kinds().forEach((requestKind, part) -> {
                Kind kind = kinds.computeIfAbsent(requestKind, _ -> new Kind());
                kind.statistics.addStatistics(part.statistics());
                kind.traces.addAll(part.slowest());
                kind.failureCount += part.failureCount();
                for (int i = 0; i < kind.stepMillisSums.length; i++) {
                    kind.stepMillisSums[i] += part.stepMillisSums().get(i);
                }
            });
        }
    }

    long getSuccessCount() {
        return kinds.values().stream()
                .mapToLong(kind -> kind.statistics.getCount())
                .sum();
    }

    long getAnsweredInPhaseCount() {
        return results.stream().mapToLong(PhaseResult::answeredInPhaseCount).sum();
    }

    long getFailureCount() {
        return kinds.values().stream().mapToLong(kind -> kind.failureCount).sum()
                + results.stream().mapToLong(PhaseResult::droppedCount).sum();
    }

    /** Returns the least CPU time of the servers for the requests that were answered during the phase. */
    double getLeastCpuSeconds(HardwareCosts hardware) {
        double seconds = kinds.entrySet().stream()
                .filter(entry -> entry.getValue().statistics.getCount() > 0)
                .mapToDouble(entry -> entry.getValue().statistics.getCount()
                        * hardware.getLeastCpuSeconds(
                                entry.getKey(),
                                entry.getValue().statistics.getMeanPackBytes(),
                                !run.reusesConnections()))
                .sum();
        return seconds * getAnsweredInPhaseCount() / getSuccessCount();
    }

    /** Returns the time of each front end's last answer, by front end. */
    Map<String, Double> getLastAnswerSeconds() {
        Map<String, Double> seconds = new TreeMap<>();
        results.forEach(result -> result.lastAnswerSecondsByFrontend()
                .forEach((frontend, last) -> seconds.merge(frontend, last, Math::max)));
        return seconds;
    }

    /** Returns the service limits that the phase exceeded. */
    List<String> listViolations() {
        ServiceLimits limits = new ServiceLimits();
        List<String> violations = new ArrayList<>();
        kinds.forEach((requestKind, kind) -> {
            double limitMillis = requestKind.isPush() ? run.pushLimitMillis() : limits.getLimitMillis(requestKind);
            if (getLimitedMillis(requestKind, kind, 99) > limitMillis) {
                violations.add(requestKind.getLabel() + " p99");
            }
            if (requestKind == RequestKind.CLONE
                    && kind.statistics.getMegabytesPerSecond(10) < limits.minCloneMegabytesPerSecond) {
                violations.add("clone rate p10");
            }
        });
        if (getFailureCount() > 0
                && getFailureCount() >= ServiceLimits.MAX_REFUSED_FRACTION * (getSuccessCount() + getFailureCount())) {
            violations.add("failed requests");
        }
        return violations;
    }

    String formatLatencies(HardwareCosts hardware) {
        MarkdownTable table = new MarkdownTable(List.of(
                "Latency, ms",
                "Answered",
                "Failed",
                "Limit",
                "p50",
                "p90",
                "p99",
                "Last",
                "Mean pack, kB",
                "MB/s: p10, p50"));
        kinds.forEach((requestKind, kind) -> {
            RequestStatistics statistics = kind.statistics;
            List<Object> row = new ArrayList<>(List.of(
                    MixResult.getLatencyLabel(requestKind),
                    statistics.getCount(),
                    kind.failureCount,
                    hardware.getLeastMillis(
                            requestKind,
                            requestKind.isClone() ? 0 : statistics.getMeanPackBytes(),
                            !run.reusesConnections())));
            Stream.of(50, 90, 99, 100).forEach(percentile -> row.add(getLimitedMillis(requestKind, kind, percentile)));
            row.add(statistics.getMeanPackBytes() / 1e3);
            row.add(
                    requestKind.isClone() && Double.isFinite(statistics.getMegabytesPerSecond(10))
                            ? formatCell(statistics.getMegabytesPerSecond(10)) + ", "
                                    + formatCell(statistics.getMegabytesPerSecond(50))
                            : "");
            table.addRow(row);
        });
        Map<String, Long> failureCounts = new TreeMap<>();
        results.forEach(result -> result.failureCountsByMessage()
                .forEach((message, count) -> failureCounts.merge(message, count, Long::sum)));
        return table
                + failureCounts.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .limit(MAX_FAILURE_LINES)
                        .map(failure -> "\n- %,d failed: `%.200s`".formatted(failure.getValue(), failure.getKey()))
                        .collect(Collectors.joining("", "", failureCounts.isEmpty() ? "" : "\n"));
    }

    /** Compares the slowest hundredth of each kind with all its requests. */
    String formatSlowest() {
        List<String> headings = new ArrayList<>(List.of("Mean ms: all / slowest 1%"));
        Stream.of(Step.values()).forEach(step -> headings.add(step.label));
        headings.addAll(List.of("pack, kB", "Their commonest front end", "repository", "second"));
        MarkdownTable table = new MarkdownTable(headings);
        kinds.forEach((requestKind, kind) -> {
            long count = kind.statistics.getCount();
            if (count == 0) {
                return;
            }
            List<Trace> slowest = kind.traces.stream()
                    .sorted(Comparator.comparingDouble(Trace::millis).reversed())
                    .limit(Math.max(MIN_SLOWEST_COUNT, count / 100))
                    .toList();
            List<Object> row = new ArrayList<>(List.of(requestKind.getLabel()));
            for (int i = 0; i < kind.stepMillisSums.length; i++) {
                int stepIndex = i;
                row.add(formatMeans(
                        kind.stepMillisSums[i] / count,
                        slowest,
                        trace -> trace.stepMillis().get(stepIndex)));
            }
            row.add(formatMeans(kind.statistics.getMeanPackBytes() / 1e3, slowest, trace -> trace.packBytes() / 1e3));
            row.add(formatCommonest(slowest, Trace::frontend));
            row.add(formatCommonest(slowest, Trace::repository));
            row.add(formatCommonest(slowest, Trace::second));
            table.addRow(row);
        });
        return table.toString();
    }

    private static double getLimitedMillis(RequestKind requestKind, Kind kind, double percentile) {
        return requestKind.isClone()
                ? kind.statistics.getFirstByteMillis(percentile)
                : kind.statistics.getLatencyMillis(percentile);
    }

    private static String formatMeans(double overallMean, List<Trace> slowest, Function<Trace, Double> value) {
        double slowestMean =
                slowest.stream().mapToDouble(value::apply).average().orElse(Double.NaN);
        return formatCell(Math.rint(overallMean * 10) / 10) + " / " + formatCell(Math.rint(slowestMean * 10) / 10);
    }

    private static String formatCommonest(List<Trace> traces, Function<Trace, Object> key) {
        Map.Entry<Object, Long> commonest = Collections.max(
                traces.stream()
                        .collect(Collectors.groupingBy(key, Collectors.counting()))
                        .entrySet(),
                Map.Entry.comparingByValue());
        return commonest.getKey() + " (" + formatPercent((double) commonest.getValue() / traces.size()) + ")";
    }
}
