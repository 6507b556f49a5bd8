package dev.packtable.bench.scenario;

import dev.packtable.bench.cluster.LocalCluster;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.process.Directories;
import dev.packtable.bench.process.Parallel;
import dev.packtable.bench.process.Timing;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.RequestKind;
import java.io.IOException;
import java.time.Duration;

/** packtable at its peak rate while one storage node of a healthy cluster fails, and at three times that rate. */
record FaultScenarios(Testbed testbed) {
    static final Duration ELECTION_ALLOWANCE = Duration.ofSeconds(3);

    private static final int OVERLOAD_FACTOR = 3;

    void measureFaults() throws IOException {
        double rate = new MixScenarios(testbed).findPeakRate();
        LocalCluster cluster = testbed.getPacktable().cluster();
        for (int repeat = 0; repeat < testbed.getSettings().faultRepeatCount; repeat++) {
            // Each repeat fails another node, since only one leads the big pool's Raft group.
            LocalCluster.Node node = cluster.getStorageNodes()
                    .get(repeat % cluster.getStorageNodes().size());
            String id = node.id();
            MixResult healthy = offerMix("all nodes up", rate);
            try {
                measureFault("paused", healthy, () -> cluster.pauseNode(id));
            } finally {
                cluster.resumeNode(id);
            }
            cluster.waitUntilReady(id);
            measureFault("killed", healthy, () -> cluster.killNode(id));
            measureFault("stale", healthy, () -> cluster.startNode(id));
            cluster.waitUntilReady(id);
            measureFault("emptied", healthy, () -> {
                cluster.killNode(id);
                Directories.deleteRecursively(node.dataDirectory());
                cluster.startNode(id);
            });
            cluster.waitUntilReady(id);
        }
    }

    void measureOverload() throws IOException {
        double rate = new MixScenarios(testbed).findPeakRate();
        Report report = testbed.getReport();
        PacktableHost packtable = testbed.getPacktable();
        for (int repeat = 0; repeat < testbed.getSettings().faultRepeatCount; repeat++) {
            MixResult overloaded = offerMix("overload", OVERLOAD_FACTOR * rate);
            for (RequestKind kind : MixResult.KINDS) {
                report.addValue(
                        "3x overload: " + kind.getLabel() + " goodput over peak",
                        Goal.atLeast(0.8),
                        Report.SUBJECT,
                        overloaded.getGoodput(kind) / rate);
            }
            report.addValue(
                    "3x overload: processes that exited",
                    Goal.atMost(0),
                    Report.SUBJECT,
                    packtable.cluster().getNodes().size()
                            - packtable.getProcessIds().size());
            MixResult recovered = offerMix("after overload", rate);
            report.addValue(
                    "3x overload: limits exceeded at peak rate afterwards",
                    Goal.atMost(0),
                    Report.SUBJECT,
                    recovered.listViolations(testbed.getSettings().limits).size());
        }
    }

    /** Injects the fault under load. Arrivals within the election allowance count for failures, but not for p99. */
    private void measureFault(String name, MixResult healthy, Parallel.Task fault) throws IOException {
        Target target = testbed.loadPacktableTarget();
        Duration leadTime = Duration.ofSeconds(1);
        MixResult[] results = new MixResult[2];
        Parallel.runAll(
                () -> results[0] =
                        OpenLoop.offerMix(target, healthy.unitsPerSecond(), leadTime.plus(ELECTION_ALLOWANCE)),
                () -> {
                    Timing.sleep(leadTime);
                    fault.run();
                },
                () -> {
                    Timing.sleep(leadTime.plus(ELECTION_ALLOWANCE));
                    results[1] = offerMix("one node " + name, healthy.unitsPerSecond());
                });
        MixResult during = results[0];
        MixResult after = results[1];
        Report report = testbed.getReport();
        String prefix = "one node " + name + ": ";
        report.addNote(prefix + "first 3 s: " + during.formatSummary(testbed.getSettings().limits));
        report.addValue(
                prefix + "p99 over healthy p99, worst request kind",
                Goal.atMost(2),
                Report.SUBJECT,
                MixResult.KINDS.stream()
                        .mapToDouble(kind -> after.getLatencyMillis(kind, 99) / healthy.getLatencyMillis(kind, 99))
                        .max()
                        .orElseThrow());
        report.addValue(
                prefix + "slowest poll of the first 3 s, ms",
                Goal.atMost(3000),
                Report.SUBJECT,
                during.getLatencyMillis(RequestKind.POLL, 100));
        report.addValue(prefix + "failed requests", Goal.atMost(0), Report.SUBJECT, (double)
                (during.measurement().getFailureCount() + after.measurement().getFailureCount()));
    }

    private MixResult offerMix(String condition, double rate) throws IOException {
        MixResult result = OpenLoop.offerMix(
                testbed.loadPacktableTarget(), rate, testbed.getSettings().getRunDuration());
        testbed.getReport().addNote(condition + ": " + result.formatSummary(testbed.getSettings().limits));
        return result;
    }
}
