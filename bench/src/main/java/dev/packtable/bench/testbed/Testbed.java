package dev.packtable.bench.testbed;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.JGitServer;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.host.StockGitHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Settings.SystemName;
import dev.packtable.bench.usage.CpuAffinity;
import dev.packtable.bench.usage.ProcessUsage;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Subprocess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The running systems of one benchmark invocation. They are stopped on close, and when the JVM is interrupted. */
public final class Testbed implements Closeable {
    private static final int PEER_PORT_COUNT = 100;

    private static final Duration MAX_IDLE_WAIT = Duration.ofSeconds(10);
    private static final Duration MAX_COMPACTION_WAIT = Duration.ofMinutes(3);

    /** What a push needs, plus the caches on the heap. */
    private static final long IMPORT_HEAP_BYTES_PER_OBJECT = 500;

    private final Settings settings;
    private final Report report;
    private final BaseHistories histories;
    private final Path scratchDirectory;
    private final Deque<Closeable> resources = new ConcurrentLinkedDeque<>();
    private final List<GitHost> hosts = new ArrayList<>();
    private final List<Target> targets = new ArrayList<>();
    private final Set<String> warmSystems = new HashSet<>();
    private @Nullable Target jgitTarget;
    private @Nullable ClusterStarter starter;
    private boolean hasImportHeap;

    public Testbed(Settings settings, Report report) throws IOException {
        this.settings = settings;
        this.report = report;
        histories = new BaseHistories(settings.resolvePath("sources"), settings.getStockGit());
        scratchDirectory = Files.createTempDirectory(Files.createDirectories(settings.resolvePath("")), "scratch");
        resources.push(() -> Directories.deleteRecursively(scratchDirectory));
    }

    public void startHosts() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        report.addNote(
                "%s; %d storage nodes, %d front ends of %d MiB %s, %d ms apart; %s; servers on CPUs %s, clients on %s%s"
                        .formatted(
                                settings.describeDataset(),
                                settings.storageNodeCount,
                                settings.frontendCount,
                                settings.frontendMebibytes,
                                settings.clusterOptions,
                                settings.roundTripMillis,
                                settings.getStockGit().run("version").strip(),
                                settings.serverCpus,
                                settings.clientCpus,
                                settings.useTls ? "; TLS" : ""));
        loadBigHistory();
        pinProcesses(settings.serverCpus, settings.clientCpus);
        if (settings.systems.contains(SystemName.PACKTABLE)) {
            hosts.add(startPacktable());
            if (settings.isNodeDown) {
                getPacktable().killStorageNode();
            }
        }
        if (!settings.systems.equals(Set.of(SystemName.PACKTABLE))) {
            hosts.add(startStockGit());
        }
    }

    public Settings getSettings() {
        return settings;
    }

    public Report getReport() {
        return report;
    }

    public BaseHistories getHistories() {
        return histories;
    }

    public BaseHistory loadBigHistory() throws IOException {
        return settings.source == null
                ? histories.loadGeneratedHistory(settings.objectCount, settings.seed)
                : histories.loadCopiedHistory(settings.source);
    }

    public Path getScratchDirectory() {
        return scratchDirectory;
    }

    /** Returns the hosts, for a scenario that creates its own repositories. */
    public List<GitHost> getHosts() {
        return hosts;
    }

    public PacktableHost getPacktable() throws IOException {
        if (hosts.getFirst() instanceof PacktableHost packtable) {
            return packtable;
        }
        throw new IOException("this scenario needs packtable in --systems");
    }

    /** Returns the systems that accept pushes. The first call sets up their repositories. */
    public List<Target> loadTargets() throws IOException {
        if (targets.isEmpty()) {
            Map<GitHost, Population> populations = new LinkedHashMap<>();
            for (GitHost host : hosts) {
                populations.put(host, createPopulation());
            }
            runOnAllCpus(() -> Parallel.forEach(
                    hosts,
                    host -> new HostSetUp(this, settings, host).populateHost(requireNonNull(populations.get(host)))));
            for (Map.Entry<GitHost, Population> entry : populations.entrySet()) {
                addTargets(entry.getKey(), entry.getValue());
            }
        }
        return targets;
    }

    /** Returns {@link #loadTargets} after untimed load has filled their caches and compiled their code. */
    public List<Target> loadWarmTargets() throws IOException {
        for (Target target : loadTargets()) {
            if (warmSystems.add(target.getName())) {
                if (target.server() instanceof PacktableHost) {
                    warmUpPacktable(target);
                } else {
                    // Stock git has only its caches to fill.
                    warmUp(
                            target,
                            RequestKind.listUnitRequests(),
                            settings.getWarmUpDuration().dividedBy(12));
                }
            }
        }
        return targets;
    }

    /** Returns one of {@link #loadWarmTargets} per host, for requests that the peer's response cache cannot serve. */
    public List<Target> loadTargetPerHost() throws IOException {
        return selectTargetPerHost(loadWarmTargets());
    }

    public static List<Target> selectTargetPerHost(List<Target> candidates) {
        Set<Population> seen = new HashSet<>();
        return candidates.stream()
                .filter(target -> seen.add(target.population()))
                .toList();
    }

    public Target loadPacktableTarget() throws IOException {
        return new Target(getPacktable(), loadWarmTargets().getFirst().population());
    }

    /** Returns {@code warmTargets} and, if selected, JGit, which serves the peer's repositories and accepts no pushes. */
    public List<Target> addJGitTarget(List<Target> warmTargets) throws IOException {
        List<Target> readTargets = new ArrayList<>(warmTargets);
        if (jgitTarget == null
                && settings.systems.contains(SystemName.JGIT)
                && hosts.getLast() instanceof StockGitHost peer) {
            JGitServer server = new JGitServer(
                    peer.getRepositoryRoot(),
                    settings.basePort,
                    settings.serverCpus,
                    settings.resolvePath("git/jgit.log"));
            resources.push(server);
            jgitTarget = new Target(server, readTargets.getLast().population());
            warmUp(
                    jgitTarget,
                    RequestKind.listUnitRequests().stream()
                            .filter(kind -> kind != RequestKind.PUSH)
                            .toList(),
                    settings.getWarmUpDuration().dividedBy(3));
        }
        Optional.ofNullable(jgitTarget).ifPresent(readTargets::add);
        return readTargets;
    }

    /** Lets servers and clients share all their CPUs during {@code task}. */
    public void runOnAllCpus(Parallel.Task task) throws IOException {
        String allCpus = settings.serverCpus + "," + settings.clientCpus;
        pinProcesses(allCpus, allCpus);
        try {
            task.run();
        } finally {
            pinProcesses(settings.serverCpus, settings.clientCpus);
        }
    }

    /** Runs {@code task} with front ends that can import the big history, and restarts the cluster twice if it must. */
    public void runWithImportHeap(Parallel.Task task) throws IOException {
        int heapMebibytes = Math.toIntExact((loadBigHistory().readObjectCount() * IMPORT_HEAP_BYTES_PER_OBJECT) >> 20);
        if (starter == null
                || hasImportHeap
                || heapMebibytes <= starter.getDefaultHeapMebibytes()
                || getPacktable().cluster().getLargeFrontendCount() > 0) {
            task.run();
            return;
        }
        ClusterStarter cluster = starter;
        cluster.restartCluster(heapMebibytes);
        hasImportHeap = true;
        warmSystems.remove(Report.SUBJECT);
        try {
            task.run();
            ProcessUsage.waitUntilIdle(getPacktable().getProcessIds(), MAX_COMPACTION_WAIT);
        } finally {
            cluster.restartCluster(cluster.getDefaultHeapMebibytes());
            hasImportHeap = false;
            warmSystems.remove(Report.SUBJECT);
        }
    }

    /** Returns stock git in {@code directory}. It accepts the certificates that this run signed for its own servers. */
    public Subprocess createGit(Path directory) {
        return settings.getStockGit().withArguments("-C", directory, "-c", "http.sslVerify=false");
    }

    /** Waits a bounded time for the background work of earlier load, so that it is not charged to the next load. */
    public void waitUntilIdle() throws IOException {
        ProcessUsage.waitUntilIdle(
                hosts.stream().flatMap(host -> host.getProcessIds().stream()).toList(), MAX_IDLE_WAIT);
    }

    /** Runs {@code measurement} on each system in turn, {@code --repeats} times. */
    public <T> void runAlternately(List<T> systems, Parallel.ElementTask<T> measurement) throws IOException {
        waitUntilIdle();
        for (int repeat = 0; repeat < settings.repeatCount; repeat++) {
            for (T system : systems) {
                measurement.run(system);
            }
        }
    }

    /** Returns an owner name that no earlier run has used. */
    public static String createOwnerName(String prefix) {
        return prefix + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    @Override
    public synchronized void close() {
        for (Closeable resource = resources.poll(); resource != null; resource = resources.poll()) {
            try {
                resource.close();
            } catch (IOException e) {
                Progress.log("cannot stop a server: %s", e);
            }
        }
    }

    /** Returns a model of every repository before its first push. */
    private Population createPopulation() throws IOException {
        Pool[] pools = new Pool[1 + settings.smallRepositoryCount];
        Parallel.forEachIndex(Runtime.getRuntime().availableProcessors(), pools.length, index -> {
            long seed = settings.seed * 100_000 + index;
            pools[index] = index == 0
                    ? Pool.createModel("big", loadBigHistory(), settings.forkCount, settings.seed)
                    : Pool.createModel("small-" + index, histories.loadSmallHistory(seed), 0, seed);
        });
        return new Population(List.of(pools));
    }

    private void pinProcesses(String serverCpus, String clientCpus) throws IOException {
        for (GitHost host : hosts) {
            Parallel.forEach(host.getProcessIds(), pid -> CpuAffinity.pinProcess(pid, serverCpus));
        }
        CpuAffinity.pinProcess(ProcessHandle.current().pid(), clientCpus);
    }

    /** Clones take most of the mix's time, so the mix alone sends too few small requests to compile their code. */
    private void warmUpPacktable(Target target) throws IOException {
        List<RequestKind> unit = RequestKind.listUnitRequests();
        Duration half = settings.getWarmUpDuration().dividedBy(2);
        runOnAllCpus(() -> {
            warmUp(target, unit.stream().filter(kind -> !kind.isClone()).toList(), half);
            warmUp(target, unit, half);
        });
    }

    private static void warmUp(Target target, List<RequestKind> kinds, Duration duration) throws IOException {
        Measurement measurement = ClosedLoop.sendForDuration(
                target, kinds, target.population()::pickRepository, Parallel.DEFAULT_THREAD_COUNT / 4, duration);
        Progress.log(
                "%s: warmed up by %,d requests; %d failed %s",
                target.getName(),
                measurement.getSuccessCount(),
                measurement.getFailureCount(),
                measurement.getErrorExamples());
    }

    private void addTargets(GitHost host, Population population) throws IOException {
        if (!(host instanceof StockGitHost peer)) {
            targets.add(new Target(host, population));
            return;
        }
        peer.startMaintenance();
        if (settings.systems.contains(SystemName.GIT) || !settings.systems.contains(SystemName.GIT_CACHED)) {
            targets.add(new Target(peer, population));
        }
        if (settings.systems.contains(SystemName.GIT_CACHED)) {
            targets.add(new Target(peer.getCachedServer(), population));
        }
    }

    private PacktableHost startPacktable() throws IOException {
        LocalCluster cluster = new LocalCluster(settings.resolvePath(Report.SUBJECT), settings.serverCpus);
        starter = new ClusterStarter(settings, cluster, settings.basePort + PEER_PORT_COUNT);
        resources.push(starter);
        starter.startCluster();
        return PacktableHost.connectToCluster(cluster);
    }

    private StockGitHost startStockGit() throws IOException {
        int coreCount = Integer.parseInt(
                Subprocess.of("nproc").withAffinity(settings.serverCpus).run().strip());
        StockGitHost peer = new StockGitHost(new StockGitHost.Options(
                settings.resolvePath(Report.PEER),
                settings.git,
                settings.lighttpd,
                settings.serverCpus,
                settings.basePort + 1,
                Math.min(2 * coreCount, PEER_PORT_COUNT - 1),
                settings.useTls,
                settings.gitConfig));
        resources.push(peer);
        peer.startListeners();
        return peer;
    }
}
