package dev.packtable.bench.scenario;

import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.host.StockGitHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.MixResult;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** What packtable's online maintenance achieves, against a fresh import of the same history. */
record MaintenanceScenarios(Testbed testbed) {
    private static final Map<RequestKind, Integer> REQUEST_COUNTS =
            new EnumMap<>(Map.of(RequestKind.CLONE, 24, RequestKind.DEPTH_ONE, 100, RequestKind.FETCH, 1000));

    void compareAgedWithFresh() throws IOException {
        Target target = testbed.loadPacktableTarget();
        Pool aged = target.population().getBigPool();
        Pool fresh = importFreshCopy(aged.members());
        for (Map.Entry<RequestKind, Integer> entry : REQUEST_COUNTS.entrySet()) {
            RequestKind kind = entry.getKey();
            testbed.runAlternately(List.of(target), _ -> {
                Measurement agedCost = measureWarmRequests("aged", target, kind, aged, entry.getValue());
                Measurement freshCost = measureWarmRequests("fresh", target, kind, fresh, entry.getValue());
                Report.Section section =
                        testbed.getReport().getSubjectSection("aged over fresh pool, " + kind.getLabel());
                Goal goal = Goal.atMost(1.25);
                section.addValue("time", goal, agedCost.getSeconds() / freshCost.getSeconds());
                section.addValue("CPU", goal, agedCost.getServerCpuSeconds() / freshCost.getServerCpuSeconds());
            });
        }
        deleteRepositories(fresh.members());
    }

    /** In a pool of its own, deletes the first repository and every second fork, and collects garbage under load. */
    void measureGarbageCollection() throws IOException {
        PacktableHost host = testbed.getPacktable();
        Settings settings = testbed.getSettings();
        Report.Section section = testbed.getReport().getSubjectSection("GC");
        Pool pool = Pool.createModel(
                Testbed.createOwnerName("gc"), testbed.loadBigHistory(), settings.forkCount, settings.seed);
        pool.createRepositories(host, settings.forkCommitCount);
        List<HostedRepository> survivors = IntStream.range(0, pool.members().size())
                .filter(i -> i % 2 == 1)
                .mapToObj(pool.members()::get)
                .toList();
        String survivorName = survivors.getFirst().getName();
        // What the set-up's compactions replaced must be gone, or it would count as freed by GC.
        testbed.waitUntilIdle();
        Timing.sleep(settings.getGracePeriod().plusSeconds(settings.reclamationSeconds));
        long poolBytesBefore = host.getRestClient().getStoredBytes(survivorName);
        long diskBytesBefore = host.measureDiskBytes();
        section.addValue("pool before, MB", poolBytesBefore / 1e6);
        section.addValue("disk of all nodes before, MB", diskBytesBefore / 1e6);

        Target target = new Target(host, new Population(List.of(new Pool(survivors))));
        runUnderLoad(target, () -> {
            deleteRepositories(pool.members().stream()
                    .filter(member -> !survivors.contains(member))
                    .toList());
            section.addValue("time under load, s", Timing.measureSeconds(() -> runMaintenance(survivorName, "gc")));
        });
        long collectedBytes = host.getRestClient().getStoredBytes(survivorName);
        section.addValue("pool after, MB", collectedBytes / 1e6);
        section.addValue("disk of all nodes after, MB", host.measureDiskBytes() / 1e6);
        Parallel.runAll(() -> verifySurvivors(target, survivors), () -> {
            Timing.sleep(settings.getGracePeriod().plusSeconds(settings.reclamationSeconds));
            long diskBytes = host.measureDiskBytes();
            section.addValue("disk of all nodes after the grace period, MB", diskBytes / 1e6);
            section.addValue(
                    "disk bytes freed per replica, over the bytes that the pool shrank by",
                    Goal.atLeast(0.9),
                    collectedBytes >= poolBytesBefore
                            ? Double.NaN
                            : (double) (diskBytesBefore - diskBytes)
                                    / PacktableHost.REPLICA_COUNT
                                    / (poolBytesBefore - collectedBytes));
        });

        Pool fresh = importFreshCopy(survivors);
        section.addValue(
                "pool over a fresh import of the survivors",
                Goal.atMost(1.1),
                (double) collectedBytes
                        / host.getRestClient()
                                .getStoredBytes(fresh.getUpstream().getName()));
        deleteRepositories(fresh.members());
        deleteRepositories(survivors);
    }

    /** Runs {@code task} while clients send the hosting mix, and create and delete forks. */
    private void runUnderLoad(Target target, Parallel.Task task) throws IOException {
        PacktableHost host = testbed.getPacktable();
        Settings settings = testbed.getSettings();
        AtomicBoolean isDone = new AtomicBoolean();
        Parallel.runAll(
                () -> {
                    try {
                        task.run();
                    } finally {
                        isDone.set(true);
                    }
                },
                () -> {
                    while (!isDone.get()) {
                        MixResult result = OpenLoop.offerMix(
                                target,
                                settings.rates.isEmpty() ? 1 : settings.rates.getLast(),
                                settings.getRunDuration());
                        testbed.getReport().addNote("during GC: " + result.formatSummary(settings.limits));
                        testbed.getReport().addValue("GC: failed requests", Goal.atMost(0), Report.SUBJECT, (double)
                                result.measurement().getFailureCount());
                    }
                },
                () -> {
                    while (!isDone.get()) {
                        String fork = Testbed.createOwnerName("gc") + "/fork";
                        host.forkRepository(
                                target.population()
                                        .pickRepository(ThreadLocalRandom.current())
                                        .getName(),
                                fork);
                        Timing.sleep(Duration.ofMillis(200));
                        host.deleteRepository(fork);
                    }
                });
    }

    /** Clones every survivor with the count check, and fetches all of them into one repository for one git fsck. */
    private void verifySurvivors(Target target, List<HostedRepository> survivors) throws IOException {
        Path gitDirectory = Files.createTempDirectory(testbed.getScratchDirectory(), "survivors");
        Subprocess git = testbed.getSettings()
                .getStockGit()
                .withArguments("-C", gitDirectory, "-c", "gc.auto=0", "-c", "maintenance.auto=false");
        git.run("init", "--quiet", "--bare");
        // index-pack checks each object in parallel, which leaves only connectivity to the single-threaded git fsck.
        git.run("config", "fetch.fsckObjects", "true");
        for (String defect : StockGitHost.LEGACY_DEFECTS) {
            git.run("config", "fetch.fsck." + defect, "ignore");
        }
        Parallel.ElementTask<HostedRepository> fetch = survivor -> git.run(
                "fetch",
                "--quiet",
                "--keep",
                "--no-tags",
                "--no-write-fetch-head",
                "--negotiation-tip=refs/" + survivors.getFirst().getName() + "/*",
                target.server().pickEndpoint().getGitUrl(survivor.getName()),
                "refs/heads/*:refs/" + survivor.getName() + "/*");
        Parallel.runAll(
                () -> ClosedLoop.sendToEach(target, RequestKind.CLONE, survivors, OpenLoop.CLONES_PER_BURST), () -> {
                    fetch.run(survivors.getFirst());
                    Parallel.forEachIndex(
                            OpenLoop.CLONES_PER_BURST, survivors.size(), index -> fetch.run(survivors.get(index)));
                    git.run("fsck", "--connectivity-only");
                });
        Directories.deleteRecursively(gitDirectory);
        testbed.getReport()
                .addNote("GC: all " + survivors.size()
                        + " survivors clone with the expected object count, and their branches pass git fsck");
    }

    /** Pushes the same history into a new pool in bulk, and has it compacted. */
    private Pool importFreshCopy(List<HostedRepository> originals) throws IOException {
        PacktableHost host = testbed.getPacktable();
        String owner = Testbed.createOwnerName("fresh");
        Pool fresh = new Pool(IntStream.range(0, originals.size())
                .mapToObj(i -> originals.get(i).createEmptyCopy(owner + "/copy-" + i))
                .toList());
        fresh.createRepositories(host, 1);
        Parallel.forEachIndex(
                Parallel.DEFAULT_THREAD_COUNT,
                originals.size(),
                i -> fresh.members().get(i).copyHistory(host, originals.get(i)));
        runMaintenance(fresh.getUpstream().getName(), "compact");
        return fresh;
    }

    private Measurement measureWarmRequests(String label, Target target, RequestKind kind, Pool pool, int requestCount)
            throws IOException {
        List<HostedRepository> members = RequestScenarios.pickByPopularity(pool, requestCount);
        ClosedLoop.sendToEach(target, kind, members, RequestScenarios.CLIENT_COUNT);
        target.moveDefaultBranches(members);
        testbed.waitUntilIdle();
        Measurement measurement = ClosedLoop.sendToEach(target, kind, members, RequestScenarios.CLIENT_COUNT);
        testbed.getReport()
                .addValue(
                        label + " pool, " + kind.getLabel() + ": CPU, ms",
                        target.getName(),
                        measurement.getCpuMillisPerRequest());
        return measurement;
    }

    private void runMaintenance(String repository, String task) throws IOException {
        Retry.runUntilAccepted(() -> testbed.getPacktable().getRestClient().runMaintenance(repository, task));
    }

    private void deleteRepositories(List<HostedRepository> repositories) throws IOException {
        Parallel.forEach(
                repositories,
                repository ->
                        Retry.runUntilAccepted(() -> testbed.getPacktable().deleteRepository(repository.getName())));
    }
}
