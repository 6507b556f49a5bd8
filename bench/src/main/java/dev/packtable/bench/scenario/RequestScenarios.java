package dev.packtable.bench.scenario;

import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Polls, incremental fetches and small pushes by themselves. */
record RequestScenarios(Testbed testbed) {
    private static final int SAMPLE_COUNT = 1000;

    /** Few enough that no request waits for a core on 16 server cores. */
    static final int CLIENT_COUNT = 8;

    void measureSmallRequests() throws IOException {
        for (RequestKind kind : List.of(RequestKind.POLL, RequestKind.FETCH, RequestKind.PUSH)) {
            testbed.runAlternately(
                    kind.fetchesPack() ? testbed.addJGitTarget(testbed.loadWarmTargets()) : testbed.loadTargetPerHost(),
                    target -> measureRequests(target, kind));
        }
    }

    private void measureRequests(Target target, RequestKind kind) throws IOException {
        Measurement measurement = ClosedLoop.sendToEach(
                target, kind, pickByPopularity(target.population().getBigPool(), SAMPLE_COUNT), CLIENT_COUNT);
        RequestStatistics statistics = measurement.getStatistics(kind);
        Goal goal = Goal.atMostTimesPeer(kind.fetchesPack() ? 0.25 : 0.5);
        Report.Section section = testbed.getReport().getSection(kind.getLabel(), target.getName());
        section.addValue("p50, ms", goal, statistics.getLatencyMillis(50));
        section.addValue("p99, ms", goal, statistics.getLatencyMillis(99));
        section.addValue("CPU, ms", kind.fetchesPack() ? goal : null, measurement.getCpuMillisPerRequest());
        if (kind.fetchesPack()) {
            section.addValue("pack, kB", CloneScenarios.PACK_SIZE_GOAL, statistics.getMeanPackBytes() / 1e3);
        }
    }

    void measureSmallRepositories() throws IOException {
        Report report = testbed.getReport();
        for (RequestKind kind : MixResult.KINDS) {
            testbed.runAlternately(
                    kind.fetchesPack() ? testbed.loadWarmTargets() : testbed.loadTargetPerHost(), target -> {
                        List<HostedRepository> repositories = pickRepositories(
                                ClosedLoop.pickUniformly(target.population().listUnforkedRepositories()),
                                SAMPLE_COUNT / 5);
                        double millis = ClosedLoop.sendToEach(target, kind, repositories, CLIENT_COUNT)
                                .getStatistics(kind)
                                .getLatencyMillis(50);
                        report.addValue(
                                "small repository, " + kind.getLabel() + ": p50, ms",
                                Goal.atMostTimesPeer(1),
                                target.getName(),
                                millis);
                    });
        }
    }

    /** Every call with the same {@code count} picks the same ranks. */
    static List<HostedRepository> pickByPopularity(Pool pool, int count) {
        return pickRepositories(new Population(List.of(pool))::pickRepository, count);
    }

    private static List<HostedRepository> pickRepositories(
            Function<RandomGenerator, HostedRepository> picker, int count) {
        RandomGenerator random = new SplittableRandom(count);
        return Stream.generate(() -> picker.apply(random)).limit(count).toList();
    }
}
