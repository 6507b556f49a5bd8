package dev.packtable.chaos;

import dev.packtable.chaos.fault.ChaosCluster;
import dev.packtable.chaos.fault.Fault;
import dev.packtable.chaos.fault.FaultInjector;
import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.workload.Backups;
import dev.packtable.chaos.workload.PreReceiveServer;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.chaos.workload.TargetCluster;
import dev.packtable.chaos.workload.Workload;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** One seed: starts a cluster, runs a scenario on it, and audits what is left. Everything is recorded in the history. */
final class ChaosRun {
    private static final int BULK_OBJECT_COUNT = 100_000;
    private static final String BULK_REPOSITORY = "bulk/objects";
    private static final String LARGE_BLOB_REPOSITORY = "bulk/large-blobs";
    private static final Duration FAULT_FREE_INTERVAL = Duration.ofSeconds(2);

    private final ChaosCommand options;
    private final long seed;
    private final ChaosCluster cluster;
    private final Workload workload;
    private final Probes probes;
    private final SplittableRandom random;
    private final FaultInjector injector;
    private final Audit audit;
    private final Backups backups;

    private ChaosRun(
            ChaosCommand options,
            long seed,
            ChaosCluster cluster,
            TargetCluster target,
            HistoryFile history,
            Workload workload,
            SplittableRandom random) {
        this.options = options;
        this.seed = seed;
        this.cluster = cluster;
        this.workload = workload;
        this.random = random;
        probes = workload.createProbes();
        injector = new FaultInjector(cluster, probes, history, random.split());
        audit = new Audit(seed, options.getHistoryFile(seed), history, workload, probes);
        backups = new Backups(
                target,
                history,
                options.getClusterDirectory(seed).resolve("backup"),
                options.listRestoreLauncherOptions(seed));
    }

    static void recordHistory(ChaosCommand options, long seed) throws IOException {
        // A resumed run must not generate the commits of the killed run again.
        SplittableRandom random = new SplittableRandom(options.scenario == ChaosScenario.RESUME ? ~seed : seed);
        LocalCluster nodes = new LocalCluster(options.getExecutable(), options.getClusterDirectory(seed), "");
        try (HistoryFile history = new HistoryFile(options.getHistoryFile(seed));
                PreReceiveServer callback = new PreReceiveServer();
                ChaosCluster cluster = new ChaosCluster(nodes, options.scenario == ChaosScenario.ATTACH)) {
            cluster.startCluster(options.listLauncherOptions(seed, callback.getUrl()));
            TargetCluster target = TargetCluster.ofLocal(nodes);
            try (Workload workload =
                    new Workload(target, history, random.split(), options.scenario.getTextBlobBytes())) {
                ChaosRun run = new ChaosRun(options, seed, cluster, target, history, workload, random);
                if (run.audit.assertStep(
                        Invariant.CLUSTER_RECOVERS,
                        "the cluster recovers from each fault",
                        () -> run.runScenario(nodes))) {
                    workload.stopClients();
                    run.auditCluster();
                }
            }
        }
    }

    private void runScenario(LocalCluster nodes) throws IOException {
        if (options.scenario == ChaosScenario.RESUME) {
            return;
        }
        probes.createRepositories();
        // The messages of other clients would count as steps of the push.
        if (options.scenario != ChaosScenario.PUSH_STEPS) {
            workload.startClients(options.clientsPerFrontend);
            workload.startForgeClients();
            workload.startCurrentTipClients();
            if (options.scenario.ownsCluster()) {
                workload.startBackupClient(backups);
            }
        }
        switch (options.scenario) {
            case FAULTS, OPERATIONS -> {
                workload.startHeavyTenant();
                workload.startBusyRepositoryClient();
                injectFaults();
            }
            case ATTACH -> injectFaults();
            case TRANSPORTS -> {
                workload.startStockGitClients(options.getClusterDirectory(seed).resolve("ssh-client-key"));
                injectFaults();
            }
            case ACCESS -> {
                workload.startAccessClients(nodes);
                injectFaults();
            }
            case STALE_REPLICA -> restoreStaleReplica();
            case CORRUPT_REPLICA -> {
                importBulkRepositories();
                restoreCorruptReplica(Fault.FLIP_CHUNK_BITS);
                restoreCorruptReplica(Fault.FLIP_BITS);
            }
            case PUSH_STEPS -> killFrontendAtEachStep();
            default -> Timing.sleep(Duration.ofDays(1));
        }
    }

    private void injectFaults() throws IOException {
        List<Fault> faults = new ArrayList<>(options.listFaults());
        for (int round = 0; round < options.roundCount; round++) {
            Collections.shuffle(faults, random);
            for (Fault fault : faults) {
                injector.runWithoutFault(FAULT_FREE_INTERVAL);
                long startNanos = System.nanoTime();
                injector.injectFault(fault);
                double faultSeconds = Timing.getSecondsSince(startNanos);
                if (options.scenario == ChaosScenario.ATTACH) {
                    cluster.waitForThreeReplicas();
                    Progress.log(
                            "seed %d: all tablets have 3 replicas %.1f s after the start of %s",
                            seed, Timing.getSecondsSince(startNanos), fault);
                }
                waitForRecovery();
                double recoverySeconds = Timing.getSecondsSince(startNanos) - faultSeconds;
                Progress.log("seed %d: %s for %.1f s, recovered in %.1f s", seed, fault, faultSeconds, recoverySeconds);
            }
        }
    }

    /** No request reads the index cells of the import, so only the catch-up can have copied them before verify runs. */
    private void restoreStaleReplica() throws IOException {
        List<String> staleIds = List.of(cluster.listStorageIds()
                .get(random.nextInt(cluster.listStorageIds().size())));
        cluster.killNodes(staleIds);
        importBulkRepositories();
        cloneDuring(() -> {
            cluster.startNodes(staleIds);
            cluster.waitUntilReady();
            cluster.waitUntilReplicated();
        });
        assertBulkReplicas();
    }

    private void assertBulkReplicas() {
        audit.assertStep(Invariant.REPLICAS_CONVERGE, "the returned replica has every cell", () -> {
            requireNoRepair(BULK_REPOSITORY);
            requireNoRepair(LARGE_BLOB_REPOSITORY);
        });
    }

    private void restoreCorruptReplica(Fault fault) throws IOException {
        cloneDuring(() -> {
            injector.injectFault(fault);
            cluster.waitUntilReady();
            long repairedCount = probes.verifyPool(BULK_REPOSITORY) + probes.verifyPool(LARGE_BLOB_REPOSITORY);
            Progress.log("seed %d: verify repaired %d copies", seed, repairedCount);
            cluster.waitUntilReplicated();
        });
        assertBulkReplicas();
    }

    private void importBulkRepositories() throws IOException {
        probes.importBlobs(BULK_REPOSITORY, BULK_OBJECT_COUNT, 200);
        probes.importBlobs(LARGE_BLOB_REPOSITORY, 50, Probes.LARGE_BLOB_BYTES);
    }

    private void cloneDuring(Parallel.Task task) throws IOException {
        AtomicBoolean isDone = new AtomicBoolean();
        AtomicInteger cloneCount = new AtomicInteger();
        double seconds = Timing.measureSeconds(() -> Parallel.runAll(
                () -> {
                    try {
                        task.run();
                    } finally {
                        isDone.set(true);
                    }
                },
                () -> {
                    while (!isDone.get()) {
                        probes.cloneRepository(
                                cloneCount.getAndIncrement() % 2 == 0 ? BULK_REPOSITORY : LARGE_BLOB_REPOSITORY);
                    }
                }));
        Progress.log("seed %d: %d verified bulk clones during a recovery of %.1f s", seed, cloneCount.get(), seconds);
    }

    private void killFrontendAtEachStep() throws IOException {
        boolean isAcknowledged = false;
        for (int transferCount = 0; !isAcknowledged; transferCount++) {
            waitForRecovery();
            isAcknowledged = injector.killFrontendInPush(transferCount);
            Progress.log(
                    "seed %d: front end killed after %d messages, acknowledged: %b",
                    seed, transferCount, isAcknowledged);
        }
    }

    private void waitForRecovery() throws IOException {
        cluster.waitUntilReady();
        probes.pushThroughEachFrontend();
    }

    /** Reads every name that the history mentions, through front ends with empty caches. */
    private void auditCluster() {
        boolean hasRecovered = audit.assertStep(Invariant.CLUSTER_RECOVERS, "all tablets regain their replicas", () -> {
            waitForRecovery();
            cluster.killNodes(cluster.listFrontendIds());
            cluster.startNodes(cluster.listFrontendIds());
            cluster.waitUntilReplicated();
            cluster.waitUntilReady();
        });
        if (!hasRecovered) {
            return;
        }
        Set<String> existingNames =
                audit.cloneRepositories(cluster.getFrontends().size());
        audit.assertStep(Invariant.REPLICAS_CONVERGE, "a second verify has nothing to repair", () -> {
            for (String name : existingNames) {
                if (probes.verifyPool(name) > 0) {
                    cluster.waitUntilReplicated();
                    requireNoRepair(name);
                }
                probes.verifyPoolWithSmallCache(name);
            }
        });
        audit.checkRequests();
        if (options.scenario.ownsCluster()) {
            audit.checkBackups(backups, random);
        }
        audit.assertStep(Invariant.NO_INTERNAL_ERROR, "no node has logged an error", cluster::requireNoLoggedError);
    }

    private void requireNoRepair(String name) throws IOException {
        long repairedCount = probes.verifyPool(name);
        if (repairedCount > 0) {
            throw new IOException(repairedCount + " copies in the pool of " + name + " were missing or corrupt");
        }
    }
}
