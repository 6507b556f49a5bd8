package dev.packtable.bench.scenario;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.usage.ProcessUsage;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** The hosting mix on a cluster of hundreds of processes and tens of thousands of repositories. */
record ScaleScenarios(Testbed testbed) {
    /** A fetch is up to this many commits behind. */
    private static final int ACTIVE_COMMIT_COUNT = 50;

    /** Of 40,000 repositories, these get two thirds of the requests. The others keep only {@code --fork-commits}. */
    private static final int ACTIVE_REPOSITORY_COUNT = 1000;

    /** Gives 1,000 samples of depth-1 clones, and more of fetches and polls. */
    private static final int MIN_UNIT_COUNT = 100;

    private static final int WARM_UP_CLIENT_COUNT = 32;

    void measureAtScale() throws IOException {
        PacktableHost packtable = testbed.getPacktable();
        addValue("set-up, s", Timing.measureSeconds(this::setUpRepositories));
        Target target = testbed.loadPacktableTarget();
        MixScenarios mix = new MixScenarios(testbed);
        packtable.runWithNodeDown(() -> {
            Timing.sleep(FaultScenarios.ELECTION_ALLOWANCE);
            for (double rate : mix.getFixedRates()) {
                mix.measureFixedRate("mix", target, rate, MIN_UNIT_COUNT);
            }
            if (packtable.cluster().getLargeFrontendCount() > 0) {
                measureLargeFrontends(new Target(packtable.getImportHost(), target.population()));
            }
        });
        LocalCluster cluster = packtable.cluster();
        List<String> exitedIds = cluster.getNodes().stream()
                .map(LocalCluster.Node::id)
                .filter(id -> !cluster.isRunning(id))
                .toList();
        if (!exitedIds.isEmpty()) {
            throw new IOException("nodes exited under load: " + exitedIds);
        }
        List<LocalCluster.Node> frontends = cluster.getFrontends();
        reportMemory("front end", frontends.subList(cluster.getLargeFrontendCount(), frontends.size()));
        reportMemory("storage node", cluster.getStorageNodes());
        addValue("disk of all nodes, MB", packtable.measureDiskBytes() / 1e6);
        addValue("cores used when idle", RequestCostScenario.measureIdleCores(packtable));
    }

    /** Offers the first fixed rate until this process is terminated, as the background load of another test. */
    void offerSteadyMix() throws IOException {
        Target target = testbed.loadPacktableTarget();
        double rate = new MixScenarios(testbed).getFixedRates().getFirst();
        Settings settings = testbed.getSettings();
        while (true) {
            testbed.getReport()
                    .addNote(OpenLoop.offerMix(target, rate, settings.getRunDuration())
                            .formatSummary(settings.limits));
            testbed.getReport().writeMarkdown();
        }
    }

    /** Shows what the same storage nodes and repositories sustain through front ends whose caches hold a history. */
    private void measureLargeFrontends(Target target) throws IOException {
        ClosedLoop.sendForDuration(
                target,
                RequestKind.listUnitRequests(),
                target.population()::pickRepository,
                WARM_UP_CLIENT_COUNT,
                testbed.getSettings().getWarmUpDuration().dividedBy(4));
        MixScenarios mix = new MixScenarios(testbed);
        mix.measureFixedRate(
                "mix on the large front ends", target, mix.getFixedRates().getLast(), 4 * MIN_UNIT_COUNT);
    }

    private void setUpRepositories() throws IOException {
        GitHost importHost = testbed.getPacktable().getImportHost();
        List<HostedRepository> ranking =
                testbed.loadTargets().getFirst().population().getRepositories();
        pushActiveCommits(importHost, ranking.subList(0, Math.min(ranking.size(), ACTIVE_REPOSITORY_COUNT)));
        addValue("repositories", ranking.size());
    }

    static void pushActiveCommits(GitHost host, List<HostedRepository> repositories) throws IOException {
        Parallel.forEach(
                repositories,
                repository -> Retry.callUntilAccepted(() ->
                        repository.prepareCommits(host, 0, ACTIVE_COMMIT_COUNT).execute()));
    }

    private void reportMemory(String role, List<LocalCluster.Node> nodes) throws IOException {
        DoubleSummaryStatistics mebibytes = new DoubleSummaryStatistics();
        for (LocalCluster.Node node : nodes) {
            mebibytes.accept((double) ProcessUsage.readProportionalBytes(node.pid()) / (1 << 20));
        }
        addValue(role + ", mean proportional set size, MiB", mebibytes.getAverage());
        addValue(role + ", largest proportional set size, MiB", mebibytes.getMax());
    }

    private void addValue(String metric, double value) {
        testbed.getReport().addValue("scale: " + metric, Report.SUBJECT, value);
    }
}
