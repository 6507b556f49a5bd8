package dev.packtable.bench.scenario;

import dev.packtable.bench.cluster.LocalCluster;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.process.Parallel;
import dev.packtable.bench.process.Timing;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.LoadPoint;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.RequestKind;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The hosting mix, with one of packtable's storage nodes down. */
record MixScenarios(Testbed testbed) {
    private static final String SUSTAINED_RATE_METRIC = "hosting mix: sustained units per second";
    private static final int BISECTION_STEP_COUNT = 4;
    private static final double SEARCH_MARGIN = 1.33;
    private static final int MAX_BACK_OFF_COUNT = 6;
    private static final double BACK_OFF_FACTOR = 0.85;

    /** 3,000 full clones per hour, and ten times that. */
    private static final List<Double> DEFAULT_FIXED_RATES = List.of(0.83, 8.3);

    /** The first run of a system searches for its rate. Each later run repeats that rate, and lowers it on a failure. */
    void measureSustainedRates() throws IOException {
        List<Target> targets = testbed.loadWarmTargets();
        Map<String, Double> searchedRates = new HashMap<>();
        runDegraded(() -> testbed.runAlternately(targets, target -> {
            Double searchedRate = searchedRates.get(target.getName());
            Optional<MixResult> result = searchedRate == null ? searchRate(target) : confirmRate(target, searchedRate);
            Report report = testbed.getReport();
            report.addValue(
                    SUSTAINED_RATE_METRIC,
                    Goal.atLeastTimesPeer(4),
                    target.getName(),
                    result.map(MixResult::unitsPerSecond).orElse(0.0));
            result.ifPresent(sustained -> {
                searchedRates.putIfAbsent(target.getName(), sustained.unitsPerSecond());
                report.addValue("hosting mix: CPU per unit, s", target.getName(), sustained.getCpuSecondsPerUnit());
            });
        }));
    }

    void measureFixedRates() throws IOException {
        List<Target> targets = testbed.loadWarmTargets();
        runDegraded(() -> {
            for (double rate :
                    testbed.getSettings().rates.isEmpty() ? DEFAULT_FIXED_RATES : testbed.getSettings().rates) {
                testbed.runAlternately(targets, target -> measureFixedRate(target, rate));
            }
        });
    }

    /** Returns the last of {@code --rates}, or else the rate that packtable sustains, searching for it if necessary. */
    double findPeakRate() throws IOException {
        List<Double> rates = testbed.getSettings().rates;
        if (!rates.isEmpty()) {
            return rates.getLast();
        }
        double measuredRate = Report.computeMedian(testbed.getReport().getSubjectValues(SUSTAINED_RATE_METRIC));
        if (measuredRate > 0) {
            return measuredRate;
        }
        return searchRate(testbed.loadPacktableTarget())
                .orElseThrow(() -> new IOException("packtable sustains no rate; set --rates"))
                .unitsPerSecond();
    }

    private void measureFixedRate(Target target, double rate) throws IOException {

        MixResult result = offerMix(target, rate);

        Report report = testbed.getReport();
        String prefix = "mix at " + Report.formatNumber(rate) + "/s: ";
        for (RequestKind kind : MixResult.KINDS) {
            report.addValue(
                    prefix + MixResult.getLatencyLabel(kind) + ", p50, ms",
                    target.getName(),
                    result.getLatencyMillis(kind, 50));
            report.addValue(
                    prefix + MixResult.getLatencyLabel(kind) + ", p99, ms",
                    target.getName(),
                    result.getLatencyMillis(kind, 99));
        }
        report.addValue(prefix + "CPU per unit, s", target.getName(), result.getCpuSecondsPerUnit());
        if (target.server() instanceof PacktableHost(LocalCluster cluster)) {
            reportBalance(prefix + "front ends", cluster.getFrontends(), result);
            reportBalance(prefix + "storage nodes", cluster.getStorageNodes(), result);
        }
    }

    private void reportBalance(String label, List<LocalCluster.Node> nodes, MixResult result) {
        Map<Long, Double> cpuSeconds = result.measurement().getCpuSecondsByPid();
        DoubleSummaryStatistics seconds = nodes.stream()
                .flatMap(node -> Stream.ofNullable(cpuSeconds.get(node.pid())))
                .mapToDouble(Double::doubleValue)
                .summaryStatistics();
        testbed.getReport()
                .addValue(
                        label + ", cores used",
                        Report.SUBJECT,
                        seconds.getSum() / result.measurement().getSeconds());
        testbed.getReport()
                .addValue(
                        label + ", CPU of the busiest over the mean",
                        Report.SUBJECT,
                        seconds.getMax() / seconds.getAverage());
    }

    /** Bisects below the closed-loop throughput plus a margin, because a closed loop leaves the servers partly idle. */
    private Optional<MixResult> searchRate(Target target) throws IOException {
        List<RequestKind> unit = RequestKind.listUnitRequests();
        Measurement saturated = ClosedLoop.sendForDuration(
                target,
                unit,
                target.population()::pickRepository,
                Parallel.DEFAULT_THREAD_COUNT / 2,
                testbed.getSettings().getRunDuration());
        double highRate = saturated.getSuccessCount() / saturated.getSeconds() / unit.size();
        testbed.getReport()
                .addValue(
                        "hosting mix: closed-loop units per second, no latency limit",
                        Goal.atLeastTimesPeer(4),
                        target.getName(),
                        highRate);
        highRate *= SEARCH_MARGIN;
        Optional<MixResult> best = Optional.empty();
        for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
            MixResult result =
                    offerMix(target, (best.map(MixResult::unitsPerSecond).orElse(0.0) + highRate) / 2);
            if (isSustained(result)) {
                best = Optional.of(result);
            } else {
                highRate = result.unitsPerSecond();
            }
        }
        return best;
    }

    private Optional<MixResult> confirmRate(Target target, double rate) throws IOException {
        for (int backOffCount = 0; backOffCount < MAX_BACK_OFF_COUNT; backOffCount++) {
            MixResult result = offerMix(target, rate * Math.pow(BACK_OFF_FACTOR, backOffCount));
            if (isSustained(result)) {
                return Optional.of(result);
            }
        }
        return Optional.empty();
    }

    private boolean isSustained(MixResult result) {
        return result.listViolations(testbed.getSettings().limits).isEmpty();
    }

    private MixResult offerMix(Target target, double rate) throws IOException {
        Settings settings = testbed.getSettings();
        MixResult result = OpenLoop.offerMix(target, rate, settings.getRunDuration());
        testbed.getReport().addNote(result.formatSummary(settings.limits));
        for (LoadPoint point : result.toLoadPoints(settings.limits)) {
            testbed.getReport().addLoadPoint(point);
        }
        return result;
    }

    private void runDegraded(Parallel.Task task) throws IOException {
        if (testbed.getHosts().getFirst() instanceof PacktableHost packtable) {
            packtable.runWithNodeDown(() -> {
                Timing.sleep(FaultScenarios.ELECTION_ALLOWANCE);
                task.run();
            });
        } else {
            task.run();
        }
    }
}
