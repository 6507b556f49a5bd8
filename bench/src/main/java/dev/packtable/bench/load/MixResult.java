package dev.packtable.bench.load;

import static dev.packtable.bench.report.Report.formatNumber;

import dev.packtable.bench.report.LoadPoint;
import dev.packtable.bench.workload.RequestKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** One open-loop run of the hosting mix. */
public record MixResult(String system, double unitsPerSecond, int unitCount, Measurement measurement) {
    public static final List<RequestKind> KINDS =
            RequestKind.listUnitRequests().stream().distinct().toList();

    /** Returns the latency that has a limit: to the first pack byte for clones, and to the last byte otherwise. */
    public double getLatencyMillis(RequestKind kind, double percentile) {
        RequestStatistics statistics = measurement.getStatistics(kind);
        return kind.isClone() ? statistics.getFirstByteMillis(percentile) : statistics.getLatencyMillis(percentile);
    }

    public static String getLatencyLabel(RequestKind kind) {
        return kind.getLabel() + (kind.isClone() ? ", first byte" : "");
    }

    /** Returns the successful requests of {@code kind}, in units of the mix per second until the last answer. */
    public double getGoodput(RequestKind kind) {
        return measurement.getStatistics(kind).getCount() / measurement.getSeconds() / kind.getCountPerUnit();
    }

    public double getCpuSecondsPerUnit() {
        return measurement.getServerCpuSeconds() / unitCount;
    }

    private double getPackBytesPerUnit() {
        return KINDS.stream()
                        .map(measurement::getStatistics)
                        .filter(statistics -> statistics.getCount() > 0)
                        .mapToDouble(statistics -> statistics.getMeanPackBytes() * statistics.getCount())
                        .sum()
                / unitCount;
    }

    /** Returns the limits that this run exceeded. The rate was sustained if there are none. */
    public List<String> listViolations(ServiceLimits limits) {
        List<String> violations = new ArrayList<>();
        KINDS.stream()
                .filter(kind -> getLatencyMillis(kind, 99) > limits.getLimitMillis(kind))
                .forEach(kind -> violations.add(kind.getLabel() + " p99"));
        if (measurement.getStatistics(RequestKind.CLONE).getMinMegabytesPerSecond()
                < limits.minCloneMegabytesPerSecond) {
            violations.add("clone rate");
        }
        if (measurement.getFailureCount()
                >= ServiceLimits.MAX_REFUSED_FRACTION
                        * (measurement.getSuccessCount() + measurement.getFailureCount())) {
            violations.add("refused requests");
        }
        return violations;
    }

    public List<LoadPoint> toLoadPoints(ServiceLimits limits) {
        return KINDS.stream()
                .map(kind -> new LoadPoint(
                        system,
                        unitsPerSecond,
                        getLatencyLabel(kind),
                        measurement.getStatistics(kind).getCount(),
                        getLatencyMillis(kind, 50),
                        getLatencyMillis(kind, 99),
                        limits.getLimitMillis(kind)))
                .toList();
    }

    public String formatSummary(ServiceLimits limits) {
        List<String> violations = listViolations(limits);
        String latencies = KINDS.stream()
                .map(kind -> kind.getLabel() + " " + formatNumber(getLatencyMillis(kind, 50)) + "/"
                        + formatNumber(getLatencyMillis(kind, 99)))
                .collect(Collectors.joining(", "));
        return "%s, %d units at %s/s: %s; p50/p99 ms: %s; slowest clone %s MB/s; cores: servers %s, clients %s; CPU per unit %s s, for %s MB of packs; %d failed%s"
                .formatted(
                        system,
                        unitCount,
                        formatNumber(unitsPerSecond),
                        violations.isEmpty() ? "sustained" : "exceeded " + violations,
                        latencies,
                        formatNumber(
                                measurement.getStatistics(RequestKind.CLONE).getMinMegabytesPerSecond()),
                        formatNumber(measurement.getServerCpuSeconds() / measurement.getSeconds()),
                        formatNumber(measurement.getClientCpuSeconds() / measurement.getSeconds()),
                        formatNumber(getCpuSecondsPerUnit()),
                        formatNumber(getPackBytesPerUnit() / 1e6),
                        measurement.getFailureCount(),
                        measurement.getFailureCount() == 0 ? "" : ", such as " + measurement.getErrorExamples());
    }
}
