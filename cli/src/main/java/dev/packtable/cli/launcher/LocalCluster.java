package dev.packtable.cli.launcher;

import dev.packtable.cli.launcher.NodeProcesses.Probe;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.HttpClients;
import dev.packtable.cli.support.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on this machine. All state is in its directory, so several launchers can act on it at once. */
public final class LocalCluster {
    private final ClusterDirectory directory;
    private final NodeProcesses processes;

    private LocalCluster(Path path) throws IOException {
        this.directory = new ClusterDirectory(path.toRealPath());
        this.processes = new NodeProcesses(directory);
    }

    public static LocalCluster open(Path path) throws IOException {
        if (!new ClusterDirectory(path).hasManifest()) {
            throw new CommandException(
                    path + " has no cluster.json; 'packtable cluster start --dir " + path + "' creates a cluster");
        }
        return new LocalCluster(path);
    }

    /** Opens the cluster in {@code path}, which is created if necessary, and applies {@code options} to its files. */
    public static LocalCluster prepare(Path path, LaunchOptions options) throws IOException, InterruptedException {
        PrivateFiles.createDirectories(path);
        LocalCluster cluster = new LocalCluster(path);
        try (var _ = cluster.directory.acquireLock()) {
            if (cluster.directory.hasManifest()
                    && cluster.readManifest().nodes().stream().allMatch(cluster::isRunning)) {
                throw new CommandException("the cluster in " + path + " is already running");
            }
            ClusterSetup.prepareDirectory(cluster.directory, options);
        }
        return cluster;
    }

    public ClusterManifest readManifest() throws IOException {
        return directory.readManifest();
    }

    public Path getAdminTokenFile() {
        return directory.getSecretFile(Credentials.ADMIN_TOKEN);
    }

    public Path getFrontendConfigFile() throws IOException {
        return directory.getConfigFile(readManifest().listNodes(Role.FRONTEND).getFirst());
    }

    /** Starts each node that is not running, and waits until all are ready. On failure, stops those that it started. */
    public void start() throws IOException, InterruptedException {
        Set<String> stoppedIds = readManifest().nodes().stream()
                .filter(node -> !isRunning(node))
                .map(LocalNode::id)
                .collect(Collectors.toSet());
        try {
            if (stoppedIds.size() >= AotCache.MIN_NODE_COUNT
                    && stoppedIds.size() == readManifest().nodes().size()) {
                createAotCaches();
            }
            spawnNodes(stoppedIds, AotCache::listOptions);
            waitUntilPassing(Probe.READINESS, readManifest().nodes());
        } catch (IOException | CommandException e) {
            processes.stopNodes(readManifest().nodes().stream()
                    .filter(node -> stoppedIds.contains(node.id()))
                    .toList());
            throw e;
        }
    }

    /** Stops the front ends first, since their running requests need the storage nodes. */
    public synchronized void stop() throws IOException, InterruptedException {
        try (var _ = directory.acquireLock()) {
            ClusterManifest manifest = readManifest();
            processes.stopNodes(manifest.listNodes(Role.FRONTEND));
            processes.stopNodes(manifest.listNodes(Role.STORAGE));
        }
    }

    /** Stops the cluster when this process exits, even by SIGINT or SIGTERM, and then runs {@code cleanup}. */
    public void stopOnExit(Closeable cleanup) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                stop();
                cleanup.close();
            } catch (IOException | InterruptedException e) {
                System.err.println("packtable: cannot stop the cluster in " + directory.path() + ": " + e);
            }
        }));
    }

    /** Blocks while any node is running. */
    public void waitUntilStopped() throws IOException, InterruptedException {
        while (readManifest().nodes().stream().anyMatch(this::isRunning)) {
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    /** Starts one node without waiting for it. */
    public LocalNode startNode(String id) throws IOException, InterruptedException {
        LocalNode node = readManifest().getNodeOrThrow(id);
        if (!processes.waitForExit(List.of(node))) {
            throw new CommandException(id + " is already running, with pid " + node.pid());
        }
        spawnNodes(Set.of(id), AotCache::listOptions);
        return readManifest().getNodeOrThrow(id);
    }

    public void killNode(LocalNode node) throws InterruptedException {
        processes.killNodes(List.of(node));
    }

    /** Starts a new storage node, and waits until it has joined. Tablets move to it afterwards. */
    public LocalNode addStorageNode(@Nullable String zone) throws IOException, InterruptedException {
        LocalNode node;
        try (var _ = directory.acquireLock()) {
            ClusterManifest manifest = readManifest();
            node = describeNextStorageNode(manifest);
            new NodeConfigWriter(directory).createJoiningConfig(node, zone, manifest.listNodes(Role.STORAGE));
            directory.writeManifest(manifest.withNodes(
                    Stream.concat(manifest.nodes().stream(), Stream.of(node)).toList()));
        }
        LocalNode startedNode = startNode(node.id());
        waitUntilPassing(Probe.READINESS, List.of(startedNode));
        return startedNode;
    }

    /** A removed node leaves its directory behind, so its ID is never used again. */
    private LocalNode describeNextStorageNode(ClusterManifest manifest) {
        int port = IntStream.iterate(
                        manifest.nodes().getLast().url().getPort(), previous -> previous + Ports.PORTS_PER_NODE)
                .skip(1)
                .filter(Ports::areNodePortsFree)
                .findFirst()
                .orElseThrow();
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> directory.describeNode(Role.STORAGE, index, port))
                .filter(node -> !Files.exists(directory.getConfigFile(node)))
                .findFirst()
                .orElseThrow();
    }

    /** Stops a node whose tablets have moved, and removes it from {@code cluster.json}. Keeps its files. */
    public void unregisterNode(String id) throws IOException, InterruptedException {
        try (var _ = directory.acquireLock()) {
            ClusterManifest manifest = readManifest();
            processes.stopNodes(List.of(manifest.getNodeOrThrow(id)));
            directory.writeManifest(manifest.withNodes(manifest.nodes().stream()
                    .filter(node -> !node.id().equals(id))
                    .toList()));
            new NodeConfigWriter(directory).updateFrontendSeeds(readManifest());
        }
    }

    /** One node's process, as {@code cluster status} reports it. */
    public record ProcessStatus(String id, Role role, long pid, URI url, boolean running, boolean ready) {}

    public List<ProcessStatus> probeProcesses() throws IOException {
        ClusterManifest manifest = readManifest();
        try (HttpClient client = HttpClients.create(manifest.findCaFile())) {
            Function<LocalNode, ProcessStatus> probe = node -> new ProcessStatus(
                    node.id(), node.role(), node.pid(), node.url(), isRunning(node), isReady(node, client));
            return manifest.nodes().stream()
                    .gather(Gatherers.mapConcurrent(manifest.nodes().size(), probe))
                    .toList();
        }
    }

    public LocalNode findReadyFrontend() throws IOException {
        ClusterManifest manifest = readManifest();
        try (HttpClient client = HttpClients.create(manifest.findCaFile())) {
            return manifest.listNodes(Role.FRONTEND).stream()
                    .filter(node -> isReady(node, client))
                    .findFirst()
                    .orElseThrow(() ->
                            new CommandException("no front end of the cluster in " + directory.path() + " is ready"));
        }
    }

    private boolean isRunning(LocalNode node) {
        return processes.findProcess(node).isPresent();
    }

    private boolean isReady(LocalNode node, HttpClient client) {
        return isRunning(node) && NodeProcesses.isPassing(Probe.READINESS, node, client);
    }

    /** Runs one node of each role until it answers. Each writes its role's cache as it exits. */
    private void createAotCaches() throws IOException, InterruptedException {
        Set<String> ids = new HashSet<>();
        for (Role role : Role.values()) {
            ids.add(readManifest().listNodes(role).getLast().id());
        }
        spawnNodes(ids, AotCache::listTrainingOptions);
        List<LocalNode> nodes = readManifest().nodes().stream()
                .filter(node -> ids.contains(node.id()))
                .toList();
        waitUntilPassing(Probe.LIVENESS, nodes);
        processes.stopNodes(nodes);
    }

    /** Records each pid at once, so that {@link #stop} finds the process even if the launcher is killed. */
    private synchronized void spawnNodes(Set<String> ids, Function<AotCache, List<String>> aotOptions)
            throws IOException, InterruptedException {
        try (var _ = directory.acquireLock()) {
            ClusterManifest manifest = readManifest();
            JvmSizing sizing = JvmSizing.compute(Machine.detect(), manifest);
            for (LocalNode node : manifest.nodes()) {
                if (ids.contains(node.id()) && !isRunning(node)) {
                    List<String> jvmOptions =
                            new ArrayList<>(sizing.getJvm(manifest, node).listOptions());
                    jvmOptions.addAll(aotOptions.apply(directory.getAotCache(node.role())));
                    jvmOptions.addAll(manifest.jvmOptions());
                    manifest = manifest.replaceNode(processes.spawnNode(node, jvmOptions));
                    directory.writeManifest(manifest);
                }
            }
        }
    }

    private void waitUntilPassing(Probe probe, List<LocalNode> nodes) throws IOException, InterruptedException {
        try (HttpClient client = HttpClients.create(readManifest().findCaFile())) {
            processes.waitUntilPassing(probe, nodes, client);
        }
    }
}
