package dev.packtable.bench.scenario;

import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** packtable at its peak rate while one storage node of a healthy cluster fails, and at three times that rate. */
record FaultScenarios(Testbed testbed) {
    static final Duration ELECTION_ALLOWANCE = Duration.ofSeconds(3);

    private static final int OVERLOAD_FACTOR = 3;
    private static final int MAX_RUNS_UNTIL_SUSTAINED = 4;

    private record FaultRun(String faultName, MixResult result) {}

    void measureFaults() throws IOException {
        double rate = new MixScenarios(testbed).findPeakRate();
        List<MixResult> healthyRuns = new ArrayList<>(List.of(measureHealthyRun(rate)));
        List<FaultRun> faultRuns = new ArrayList<>();
        for (int repeat = 0; repeat < testbed.getSettings().faultRepeatCount; repeat++) {
            faultRuns.addAll(failBusiestNode(healthyRuns.getLast()));
            healthyRuns.add(measureHealthyRun(rate));
        }
        Report report = testbed.getReport();
        String metric = ": p99 over the median healthy p99, worst request kind";
        for (MixResult run : healthyRuns) {
            report.addValue("all nodes up" + metric, Report.SUBJECT, computeWorstRatio(run, healthyRuns));
        }
        for (FaultRun run : faultRuns) {
            report.addValue(
                    "one node " + run.faultName() + metric,
                    Goal.atMost(2),
                    Report.SUBJECT,
                    computeWorstRatio(run.result(), healthyRuns));
        }
    }

    /** Restarts one front end gracefully, and offers the mix as soon as it reports ready. */
    void measureFrontendRestart() throws IOException {
        double rate = new MixScenarios(testbed).findPeakRate();
        Report.Section section = testbed.getReport().getSubjectSection("one front end restarted");
        LocalCluster cluster = testbed.getPacktable().cluster();
        List<MixResult> healthyRuns = List.of(measureHealthyRun(rate));
        for (int repeat = 0; repeat < testbed.getSettings().faultRepeatCount; repeat++) {
            LocalCluster.Node frontend = cluster.getFrontends().getFirst();
            ProcessHandle.of(frontend.pid()).ifPresent(ProcessHandle::destroy);
            Timing.waitUntil(
                    frontend.id() + " has exited", Duration.ofMinutes(2), () -> !cluster.isRunning(frontend.id()));
            section.addValue("ready within, s", Timing.measureSeconds(() -> {
                cluster.startNode(frontend.id());
                cluster.waitUntilReady(frontend.id());
            }));
            MixResult result = offerMix(section.prefix(), rate);
            section.addValue(
                    "p99 over the healthy p99, worst request kind",
                    Goal.atMost(2),
                    computeWorstRatio(result, healthyRuns));
            section.addValue("failed requests", Goal.atMost(0), (double)
                    result.measurement().getFailureCount());
        }
    }

    void measureOverload() throws IOException {
        double rate = new MixScenarios(testbed).findPeakRate();
        Report.Section section = testbed.getReport().getSubjectSection("3x overload");
        PacktableHost packtable = testbed.getPacktable();
        for (int repeat = 0; repeat < testbed.getSettings().faultRepeatCount; repeat++) {
            testbed.waitUntilIdle();
            MixResult overloaded = offerMix("overload", OVERLOAD_FACTOR * rate);
            for (RequestKind kind : MixResult.KINDS) {
                section.addValue(
                        kind.getLabel() + " goodput over peak", Goal.atLeast(0.8), overloaded.getGoodput(kind) / rate);
            }
            section.addValue(
                    "processes that exited",
                    Goal.atMost(0),
                    packtable.cluster().getNodes().size()
                            - packtable.getProcessIds().size());
            section.addValue(
                    "runs at peak rate afterwards that exceed a limit",
                    Goal.atMost(0),
                    offerUntilSustained("after overload", rate).size() - 1);
        }
    }

    private List<FaultRun> failBusiestNode(MixResult healthy) throws IOException {
        LocalCluster cluster = testbed.getPacktable().cluster();
        double rate = healthy.unitsPerSecond();
        List<FaultRun> runs = new ArrayList<>();
        String pausedId = findBusiestNode(healthy);
        try {
            runs.add(measureFault("paused", pausedId, rate, () -> cluster.pauseNode(pausedId)));
        } finally {
            cluster.resumeNode(pausedId);
        }
        cluster.waitUntilReady(pausedId);
        // The paused node has lost its leaderships, so killing it would need no election.
        String id = findBusiestNode(runs.getLast().result());
        runs.add(measureFault("killed", id, rate, () -> cluster.killNode(id)));
        runs.add(measureFault("stale", id, rate, () -> cluster.startNode(id)));
        cluster.waitUntilReady(id);
        long emptiedNanos = System.nanoTime();
        runs.add(measureFault("emptied", id, rate, () -> {
            cluster.killNode(id);
            Directories.deleteRecursively(cluster.getNode(id).dataDirectory());
            cluster.startNode(id);
        }));
        cluster.waitUntilReady(id);
        testbed.getReport()
                .addValue("one node emptied: ready within, s", Report.SUBJECT, Timing.getSecondsSince(emptiedNanos));
        return runs;
    }

    private String findBusiestNode(MixResult run) throws IOException {
        Map<Long, Double> cpuSeconds = run.measurement().getCpuSecondsByPid();
        return Collections.max(
                        testbed.getPacktable().cluster().getStorageNodes(),
                        Comparator.comparing(node -> cpuSeconds.getOrDefault(node.pid(), 0.0)))
                .id();
    }

    private static double computeWorstRatio(MixResult run, List<MixResult> healthyRuns) {
        return MixResult.KINDS.stream()
                .mapToDouble(kind -> run.getLatencyMillis(kind, 99)
                        / Report.computeMedian(healthyRuns.stream()
                                .map(healthy -> healthy.getLatencyMillis(kind, 99))
                                .toList()))
                .max()
                .orElseThrow();
    }

    /** A reference run that exceeded the limits would make every fault look harmless. */
    private MixResult measureHealthyRun(double rate) throws IOException {
        testbed.waitUntilIdle();
        return offerUntilSustained("all nodes up", rate).getLast();
    }

    /** Returns consecutive runs, of which only the last is within the limits. */
    private List<MixResult> offerUntilSustained(String condition, double rate) throws IOException {
        List<MixResult> runs = new ArrayList<>();
        while (runs.size() < MAX_RUNS_UNTIL_SUSTAINED) {
            runs.add(offerMix(condition, rate));
            if (runs.getLast().listViolations(testbed.getSettings().limits).isEmpty()) {
                return runs;
            }
        }
        throw new IOException(
                "%s: none of %d runs sustained %.2f units per second".formatted(condition, runs.size(), rate));
    }

    /** Injects the fault under load. Arrivals within the election allowance count for failures, but not for p99. */
    private FaultRun measureFault(String name, String nodeId, double rate, Parallel.Task fault) throws IOException {
        Target target = testbed.loadPacktableTarget();
        Duration leadTime = Duration.ofSeconds(1);
        MixResult[] results = new MixResult[2];
        Parallel.runAll(
                () -> results[0] = OpenLoop.offerMix(target, rate, leadTime.plus(ELECTION_ALLOWANCE)),
                () -> {
                    Timing.sleep(leadTime);
                    fault.run();
                },
                () -> {
                    Timing.sleep(leadTime.plus(ELECTION_ALLOWANCE));
                    results[1] = offerMix("one node " + name, rate);
                });
        MixResult during = results[0];
        MixResult after = results[1];
        Report.Section section = testbed.getReport().getSubjectSection("one node " + name);
        testbed.getReport()
                .addNote(section.prefix() + ": first 3 s: " + during.formatSummary(testbed.getSettings().limits));
        long pid = testbed.getPacktable().cluster().getNode(nodeId).pid();
        section.addValue(
                "cores that it used",
                after.measurement().getCpuSecondsByPid().getOrDefault(pid, 0.0)
                        / after.measurement().getSeconds());
        section.addValue(
                "slowest poll of the first 3 s, ms", Goal.atMost(3000), during.getLatencyMillis(RequestKind.POLL, 100));
        section.addValue("failed requests", Goal.atMost(0), (double)
                (during.measurement().getFailureCount() + after.measurement().getFailureCount()));
        return new FaultRun(name, after);
    }

    private MixResult offerMix(String condition, double rate) throws IOException {
        MixResult result = OpenLoop.offerMix(
                testbed.loadPacktableTarget(), rate, testbed.getSettings().getRunDuration());
        testbed.getReport().addNote(condition + ": " + result.formatSummary(testbed.getSettings().limits));
        return result;
    }
}
