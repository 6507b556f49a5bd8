package dev.packtable.bench.scenario;

import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.LoadPoint;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The hosting mix, with one of packtable's storage nodes down. */
record MixScenarios(Testbed testbed) {
    private static final String SUSTAINED_RATE_METRIC = "hosting mix: sustained units per second";
    private static final String LONG_RUN_RATE_METRIC = "long mix: sustained units per second";
    private static final int LONG_RUN_UNIT_COUNT = 1000;

    /** In a shorter run, the one burst would be a larger share of a slow system's load than of a fast one's. */
    private static final int MIN_SEARCH_UNIT_COUNT = OpenLoop.CLONES_PER_BURST_INTERVAL;

    /** 3,000 full clones per hour, and ten times that. */
    private static final List<Double> DEFAULT_FIXED_RATES = List.of(0.83, 8.3);

    /** Each repeat is a search of its own, which starts from the result of the previous one. */
    void measureSustainedRates() throws IOException {
        Map<String, Double> startRates = new HashMap<>();
        testbed.getSettings().searchStartRates.forEach((system, rate) -> startRates.put(system.label, rate));
        List<Target> targets = testbed.loadWarmTargets().stream()
                .filter(target -> startRates.isEmpty() || startRates.containsKey(target.getName()))
                .toList();
        runDegraded(() -> testbed.runAlternately(targets, target -> {
            Double startRate = startRates.get(target.getName());
            Optional<MixResult> result =
                    searchRate(target, startRate != null ? startRate : measureClosedLoopRate(target));
            testbed.getReport()
                    .addValue(
                            SUSTAINED_RATE_METRIC,
                            Goal.atLeastTimesPeer(10),
                            target.getName(),
                            result.map(MixResult::unitsPerSecond).orElse(0.0));
            result.ifPresent(sustained -> {
                startRates.put(target.getName(), sustained.unitsPerSecond());
                reportRun("hosting mix", sustained);
            });
        }));
    }

    void measureFixedRates() throws IOException {
        List<Target> targets = testbed.loadWarmTargets();
        runDegraded(() -> {
            for (double rate : getFixedRates()) {
                testbed.runAlternately(targets, target -> measureFixedRate(target, rate));
            }
        });
    }

    /** Lowers packtable's peak rate until it holds for a run in which every p99 has 1,000 samples. */
    void confirmSustainedRate() throws IOException {
        Target target = testbed.loadPacktableTarget();
        double rate = findPeakRate();
        runDegraded(() -> {
            MixResult result = lowerUntilSustained(target, rate)
                    .orElseThrow(() -> new IOException("packtable sustains no rate for a long run"));
            testbed.getReport().addValue(LONG_RUN_RATE_METRIC, target.getName(), result.unitsPerSecond());
            reportRun("long mix", result);
        });
    }

    /** Returns the last of {@code --rates}, or else packtable's lowest sustained rate, searching for it if necessary. */
    double findPeakRate() throws IOException {
        List<Double> rates = testbed.getSettings().rates;
        if (!rates.isEmpty()) {
            return rates.getLast();
        }
        Optional<Double> measuredRate = Stream.of(SUSTAINED_RATE_METRIC, LONG_RUN_RATE_METRIC)
                .flatMap(metric -> testbed.getReport().getSubjectValues(metric).stream())
                .filter(rate -> rate > 0)
                .min(Double::compare);
        if (measuredRate.isPresent()) {
            return measuredRate.get();
        }
        Target target = testbed.loadPacktableTarget();
        return searchRate(target, measureClosedLoopRate(target))
                .orElseThrow(() -> new IOException("packtable sustains no rate; set --rates"))
                .unitsPerSecond();
    }

    private void reportRun(String prefix, MixResult result) {
        Report.Section section = testbed.getReport().getSection(prefix, result.system());
        section.addValue("CPU per unit, s", Goal.atMostTimesPeer(1 / 6.0), result.getCpuSecondsPerUnit());
        for (RequestKind kind : MixResult.KINDS) {
            for (int percentile : List.of(50, 99)) {
                section.addValue(
                        MixResult.getLatencyLabel(kind) + ", p" + percentile + ", ms",
                        result.getLatencyMillis(kind, percentile));
            }
        }
    }

    private List<Double> getFixedRates() {
        return testbed.getSettings().rates.isEmpty() ? DEFAULT_FIXED_RATES : testbed.getSettings().rates;
    }

    private void measureFixedRate(Target target, double rate) throws IOException {
        MixResult result = offerMix(target, rate, 0);
        String prefix = "mix at " + Report.formatNumber(rate) + "/s";
        reportRun(prefix, result);
        if (target.getName().equals(Report.SUBJECT)) {
            LocalCluster cluster = testbed.getPacktable().cluster();
            reportBalance(prefix + ", front ends", cluster.getFrontends(), result);
            reportBalance(prefix + ", storage nodes", cluster.getStorageNodes(), result);
        }
    }

    private void reportBalance(String label, List<LocalCluster.Node> nodes, MixResult result) {
        Map<Long, Double> cpuSeconds = result.measurement().getCpuSecondsByPid();
        DoubleSummaryStatistics seconds = nodes.stream()
                .flatMap(node -> Stream.ofNullable(cpuSeconds.get(node.pid())))
                .mapToDouble(Double::doubleValue)
                .summaryStatistics();
        Report.Section section = testbed.getReport().getSubjectSection(label);
        section.addValue("cores used", seconds.getSum() / result.measurement().getSeconds());
        section.addValue("CPU of the busiest over the mean", seconds.getMax() / seconds.getAverage());
    }

    private double measureClosedLoopRate(Target target) throws IOException {
        List<RequestKind> unit = RequestKind.listUnitRequests();
        Measurement saturated = ClosedLoop.sendForDuration(
                target,
                unit,
                target.population()::pickRepository,
                Parallel.DEFAULT_THREAD_COUNT / 2,
                testbed.getSettings().getRunDuration().dividedBy(2));
        double rate = saturated.getSuccessCount() / saturated.getSeconds() / unit.size();
        testbed.getReport()
                .addValue(
                        "hosting mix: closed-loop units per second, no latency limit",
                        Goal.atLeastTimesPeer(10),
                        target.getName(),
                        rate);
        return rate;
    }

    /** Returns a sustained run one step below a failed run, or the highest sustained one of {@code --search-runs}. */
    private Optional<MixResult> searchRate(Target target, double startRate) throws IOException {
        Settings settings = testbed.getSettings();
        Optional<MixResult> sustainedRun = Optional.empty();
        boolean hasFailedRun = false;
        double rate = startRate;
        for (int run = 0; run < settings.maxSearchRunCount && (sustainedRun.isEmpty() || !hasFailedRun); run++) {
            MixResult result = offerMix(target, rate, MIN_SEARCH_UNIT_COUNT);
            if (isSustained(result)) {
                sustainedRun = Optional.of(result);
                rate *= settings.getSearchStepFactor();
            } else {
                hasFailedRun = true;
                rate /= settings.getSearchStepFactor();
            }
        }
        if (sustainedRun.isEmpty() || !hasFailedRun) {
            testbed.getReport()
                    .addNote(target.getName() + ": the search reached --search-runs, so its rate is a lower bound");
        }
        return sustainedRun;
    }

    private Optional<MixResult> lowerUntilSustained(Target target, double startRate) throws IOException {
        Settings settings = testbed.getSettings();
        double rate = startRate;
        for (int run = 0; run < settings.maxSearchRunCount; run++) {
            MixResult result = offerMix(target, rate, LONG_RUN_UNIT_COUNT);
            if (isSustained(result)) {
                return Optional.of(result);
            }
            rate /= settings.getSearchStepFactor();
        }
        return Optional.empty();
    }

    private boolean isSustained(MixResult result) {
        return result.listViolations(testbed.getSettings().limits).isEmpty();
    }

    private MixResult offerMix(Target target, double rate, int minUnitCount) throws IOException {
        Settings settings = testbed.getSettings();
        long millis = Math.max(settings.getRunDuration().toMillis(), (long) (minUnitCount * 1e3 / rate));
        MixResult result = OpenLoop.offerMix(target, rate, Duration.ofMillis(millis));
        testbed.getReport().addNote(result.formatSummary(settings.limits));
        for (LoadPoint point : result.toLoadPoints(settings.limits)) {
            testbed.getReport().addLoadPoint(point);
        }
        return result;
    }

    private void runDegraded(Parallel.Task task) throws IOException {
        if (!testbed.getSettings().isNodeDown && testbed.getHosts().getFirst() instanceof PacktableHost packtable) {
            packtable.runWithNodeDown(() -> {
                Timing.sleep(FaultScenarios.ELECTION_ALLOWANCE);
                task.run();
            });
        } else {
            task.run();
        }
    }
}
