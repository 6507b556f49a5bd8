package dev.packtable.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.usage.ThreadUsage;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The cost of each request kind in pools that differ only in their number of forks. Each pool has equally many active
 * forks, spread evenly among the others, so the requests and their answers are alike.
 */
record RequestCostScenario(Testbed testbed) {
    /** Enough to keep the servers busy, so that their idle work is a small part of the CPU time. */
    private static final int CLIENT_COUNT = 32;

    private static final Goal FLAT_COST = Goal.atMost(1.25);
    private static final String STORAGE_REQUESTS_METRIC = "packtable_storage_requests_total";
    private static final String READ_BYTES_METRIC = "packtable_chunk_read_bytes_total";
    private static final Duration IDLE_DURATION = Duration.ofSeconds(10);

    private enum Cost {
        CPU("CPU, ms"),
        COMPILER_CPU("of that in JIT compilers, ms"),
        STORAGE_CPU("of that on storage nodes, ms"),
        RATE("requests per s"),
        STORAGE_REQUESTS("storage requests"),
        READ_BYTES("chunk kB read"),
        LATENCY("p50, ms");

        private final String label;

        Cost(String label) {
            this.label = label;
        }
    }

    private record SampledPool(int forkCount, Target target, List<HostedRepository> activeForks) {
        Measurement sendRequests(RequestKind kind, Duration duration) throws IOException {
            return ClosedLoop.sendForDuration(
                            target, List.of(kind), ClosedLoop.pickUniformly(activeForks), CLIENT_COUNT, duration)
                    .requireNoFailure();
        }

        String getMetric(RequestKind kind, Cost cost) {
            return kind.getLabel() + ", " + forkCount + " forks: " + cost.label;
        }
    }

    void measureRequestCosts() throws IOException {
        Settings settings = testbed.getSettings();
        List<SampledPool> pools = new ArrayList<>();
        for (int forkCount : settings.costForkCounts) {
            pools.add(createPool(forkCount, Collections.min(settings.costForkCounts)));
        }
        // Pushes run last, so that their compactions are not charged to another kind.
        for (RequestKind kind : MixResult.KINDS) {
            if (kind != RequestKind.PUSH) {
                measureKind(pools, kind, settings.getWarmUpDuration().dividedBy(2L * (MixResult.KINDS.size() - 1)));
            }
        }
        testbed.getReport().addValue("cores used when idle", Report.SUBJECT, measureIdleCores(testbed.getPacktable()));
        measureKind(pools, RequestKind.PUSH, settings.getWarmUpDuration().dividedBy(2));
        pools.stream().skip(1).forEach(pool -> reportGrowth(pools.getFirst(), pool));
    }

    private void measureKind(List<SampledPool> pools, RequestKind kind, Duration warmUpDuration) throws IOException {
        for (SampledPool pool : pools) {
            pool.sendRequests(kind, warmUpDuration.dividedBy(pools.size()));
        }
        for (int repeat = 0; repeat < testbed.getSettings().repeatCount; repeat++) {
            // The order alternates, because a later run has more compiled code.
            for (SampledPool pool : repeat % 2 == 0 ? pools : pools.reversed()) {
                measureCost(pool, kind);
            }
        }
    }

    private static double measureIdleCores(GitServer server) throws IOException {
        Measurement idle = Measurement.measureLoad(server, _ -> Timing.sleep(IDLE_DURATION));
        return idle.getServerCpuSeconds() / idle.getSeconds();
    }

    private SampledPool createPool(int forkCount, int activeCount) throws IOException {
        Progress.log("creating a pool of %,d forks", forkCount);
        Settings settings = testbed.getSettings();
        GitHost importHost = testbed.getPacktable().getImportHost();
        Pool pool =
                Pool.createModel(Testbed.createOwnerName("cost"), testbed.loadBigHistory(), forkCount, settings.seed);
        pool.createRepositories(importHost, settings.forkCommitCount);
        List<HostedRepository> activeForks = IntStream.rangeClosed(1, activeCount)
                .mapToObj(index -> pool.members().get(forkCount / activeCount * index))
                .toList();
        Parallel.forEach(activeForks, fork -> fork.pushRecentHistory(importHost));
        return new SampledPool(forkCount, new Target(importHost, new Population(List.of(pool))), activeForks);
    }

    private void measureCost(SampledPool pool, RequestKind kind) throws IOException {
        List<LocalCluster.Node> frontends = testbed.getPacktable().cluster().getFrontends();
        Map<String, Double> before = LocalCluster.sumMetrics(frontends);
        List<Long> pids = testbed.getPacktable().getProcessIds();
        ThreadUsage threadUsage = ThreadUsage.readUsage(pids);
        Measurement measurement = pool.sendRequests(kind, testbed.getSettings().getRunDuration());
        double compilerSeconds =
                ThreadUsage.readUsage(pids).getSecondsSince(threadUsage).compiler();
        double storageSeconds =
                StorageLoad.summarizeCpuSeconds(testbed, measurement).getSum();
        Map<String, Double> after = LocalCluster.sumMetrics(frontends);
        ToDoubleFunction<String> increasePerRequest =
                metric -> (requireNonNull(after.get(metric)) - requireNonNull(before.get(metric)))
                        / measurement.getSuccessCount();
        for (Cost cost : Cost.values()) {
            double value = switch (cost) {
                case CPU -> measurement.getCpuMillisPerRequest();
                case COMPILER_CPU -> compilerSeconds * 1e3 / (double) measurement.getSuccessCount();
                case STORAGE_CPU -> storageSeconds * 1e3 / (double) measurement.getSuccessCount();
                case RATE -> (double) measurement.getSuccessCount() / measurement.getSeconds();
                case STORAGE_REQUESTS -> increasePerRequest.applyAsDouble(STORAGE_REQUESTS_METRIC);
                case READ_BYTES -> increasePerRequest.applyAsDouble(READ_BYTES_METRIC) / 1e3;
                case LATENCY -> measurement.getStatistics(kind).getLatencyMillis(50);
            };
            testbed.getReport().addValue(pool.getMetric(kind, cost), Report.SUBJECT, value);
        }
    }

    private void reportGrowth(SampledPool reference, SampledPool pool) {
        Report report = testbed.getReport();
        for (RequestKind kind : MixResult.KINDS) {
            report.addValue(
                    kind.getLabel() + ": CPU with " + pool.forkCount() + " forks over CPU with "
                            + reference.forkCount(),
                    FLAT_COST,
                    Report.SUBJECT,
                    Report.computeMedian(report.getSubjectValues(pool.getMetric(kind, Cost.CPU)))
                            / Report.computeMedian(report.getSubjectValues(reference.getMetric(kind, Cost.CPU))));
        }
    }
}
