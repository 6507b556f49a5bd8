package dev.packtable.bench.scenario;

import dev.packtable.bench.host.JGitServer;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.usage.ThreadUsage;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Clones of the big pool. Unless a scenario says otherwise, a push moves each tip first, so no response is cached. */
record CloneScenarios(Testbed testbed) {
    static final Goal PACK_SIZE_GOAL = Goal.atMostTimesPeer(1.1);

    private static final String INDEX_KEYS_METRIC = "packtable_object_index_keys_read_total";
    private static final int CLONES_PER_RUN = 12;
    private static final int REPEATED_CLONE_COUNT = 3;

    /** Few enough that no clone waits for a core on 16 server cores. */
    private static final int CLIENT_COUNT = 4;

    void measureCloneKinds() throws IOException {
        List<Target> targets = testbed.addJGitTarget(testbed.loadTargetPerHost());
        for (RequestKind kind :
                List.of(RequestKind.CLONE, RequestKind.DEPTH_ONE, RequestKind.SINGLE_BRANCH, RequestKind.BLOBLESS)) {
            // The warm-up sends only the kinds of the mix.
            for (Target target : targets) {
                warmUpFrontends(target, kind);
            }
            Goal goal = kind == RequestKind.CLONE ? null : Goal.atMostTimesPeer(0.25);
            testbed.runAlternately(targets, target -> {
                Measurement measurement =
                        ClosedLoop.sendToEach(target, kind, moveTips(target, CLONES_PER_RUN), CLIENT_COUNT);
                RequestStatistics statistics = measurement.getStatistics(kind);
                Report.Section section = testbed.getReport().getSection(kind.getLabel(), target.getName());
                section.addValue("time, ms", goal, statistics.getMeanLatencyMillis());
                section.addValue("CPU, ms", goal, measurement.getCpuMillisPerRequest());
                section.addValue("latest first byte, ms", statistics.getFirstByteMillis(100));
                section.addValue("pack, MB", PACK_SIZE_GOAL, statistics.getMeanPackBytes() / 1e6);
            });
        }
    }

    void measureConcurrentClones() throws IOException {
        testbed.runAlternately(
                testbed.addJGitTarget(testbed.loadTargetPerHost()),
                target -> cloneConcurrently(
                        "12 concurrent clones",
                        Goal.atMostTimesPeer(0.2),
                        target,
                        moveTips(target, OpenLoop.CLONES_PER_BURST)));
    }

    void measureRepeatedClone() throws IOException {
        // The goal is the peer's cache hit.
        List<Target> targets = testbed.loadWarmTargets().stream()
                .filter(target -> !target.getName().equals(Report.PEER))
                .toList();
        testbed.runAlternately(targets, target -> {
            warmUpFrontends(target, RequestKind.CLONE);
            Measurement measurement = cloneUpstream(target, RequestKind.CLONE, REPEATED_CLONE_COUNT, 1);
            Report.Section section = testbed.getReport().getSection("repeated clone", target.getName());
            section.addValue(
                    "time, ms",
                    Goal.atMostTimesPeer(1),
                    measurement.getStatistics(RequestKind.CLONE).getMeanLatencyMillis());
            section.addValue("CPU, ms", measurement.getCpuMillisPerRequest());
        });
    }

    /** Only packtable's front ends are made cold. The peer keeps its page cache, as the storage nodes do. */
    void measureColdClones() throws IOException {
        List<Target> targets = testbed.loadTargetPerHost();
        testbed.runAlternately(targets, target -> {
            List<HostedRepository> forks = moveTips(target, OpenLoop.CLONES_PER_BURST);
            Parallel.Task clones = () -> cloneConcurrently("12 cold clones", Goal.atMostTimesPeer(0.4), target, forks);
            if (!(target.server() instanceof PacktableHost packtable)) {
                clones.run();
                return;
            }
            packtable.clearFrontendCaches();
            double keysBefore = readIndexKeyCount(testbed);
            clones.run();
            reportIndexKeys(
                    testbed,
                    "12 cold clones",
                    keysBefore,
                    (long) forks.size()
                            * forks.getFirst()
                                    .getBase()
                                    .awaitExpectedObjects()
                                    .full()
                                    .count());
            testbed.getReport()
                    .addValue(
                            "12 cold clones: largest front-end peak RSS, MiB",
                            target.getName(),
                            packtable.readPeakFrontendMebibytes());
        });
    }

    static double readIndexKeyCount(Testbed testbed) throws IOException {
        return testbed.getPacktable().readFrontendMetric(INDEX_KEYS_METRIC);
    }

    static void reportIndexKeys(Testbed testbed, String label, double keysBefore, long clonedObjectCount)
            throws IOException {
        double percent = 100 * (readIndexKeyCount(testbed) - keysBefore) / clonedObjectCount;
        testbed.getReport()
                .addValue(
                        label + ": object-index keys read, % of the objects",
                        Goal.atMost(0.1),
                        Report.SUBJECT,
                        percent);
    }

    private void cloneConcurrently(String label, Goal goal, Target target, List<HostedRepository> forks)
            throws IOException {
        List<Long> pids = target.server().getProcessIds();
        ThreadUsage threadUsage = ThreadUsage.readUsage(pids);
        Measurement measurement = ClosedLoop.sendToEach(target, RequestKind.CLONE, forks, forks.size());
        double compilerSeconds =
                ThreadUsage.readUsage(pids).getSecondsSince(threadUsage).compiler();
        Report.Section section = testbed.getReport().getSection(label, target.getName());
        section.addValue("time to last byte, ms", goal, measurement.getSeconds() * 1e3);
        section.addValue("CPU per clone, ms", goal, measurement.getCpuMillisPerRequest());
        section.addValue("JIT compilation per clone, ms", compilerSeconds * 1e3 / forks.size());
    }

    /** Each of packtable's front ends has a cache and compiled code of its own. The other systems have one in all. */
    private static void warmUpFrontends(Target target, RequestKind kind) throws IOException {
        int cloneCount = target.server() instanceof PacktableHost
                ? 3 * target.server().getEndpoints().size()
                : 1;
        cloneUpstream(target, kind, cloneCount, OpenLoop.CLONES_PER_BURST);
    }

    private static Measurement cloneUpstream(Target target, RequestKind kind, int cloneCount, int clientCount)
            throws IOException {
        HostedRepository upstream = target.population().getBigPool().getUpstream();
        return ClosedLoop.sendToEach(target, kind, Collections.nCopies(cloneCount, upstream), clientCount);
    }

    /** Pushes to the default branch of {@code count} members, whose ranks are spread as the Zipf distribution's are. */
    private static List<HostedRepository> moveTips(Target target, int count) throws IOException {
        List<HostedRepository> members = target.population().getBigPool().members();
        List<HostedRepository> picked = IntStream.range(0, count)
                .mapToObj(i ->
                        members.get((i - 1 + (int) Math.pow(members.size(), (i + 0.5) / count)) % members.size()))
                .toList();
        if (!(target.server() instanceof JGitServer)) {
            target.moveDefaultBranches(picked);
        }
        return picked;
    }
}
