package dev.packtable.chaos.fault;

import dev.packtable.chaos.record.Response;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Disks that refuse writes, and disks that lose or corrupt synced data. */
final class DiskFaults {
    private final Injection injection;
    private final ChaosCluster cluster;
    private final RandomGenerator random;
    private final List<String> storageIds;

    DiskFaults(Injection injection) {
        this.injection = injection;
        cluster = injection.cluster();
        random = injection.random();
        storageIds = injection.storageIds();
    }

    void restartWithOldDisk() throws IOException {
        Path backup = backUpDisk();
        injection.awaitFaultDuration();
        injection.restartNode(() -> restoreDisk(backup));
    }

    void restartWithEmptyDisk() throws IOException {
        injection.restartNode(this::emptyDisk);
    }

    void flipBits(double fileFraction) throws IOException {
        injection.restartNode(() -> DiskDamage.flipBits(getDataDirectory(), fileFraction, random));
    }

    void truncateLogs() throws IOException {
        injection.restartNode(() -> DiskDamage.truncateNewestFiles(getDataDirectory(), random));
    }

    void truncateFiles() throws IOException {
        injection.restartNode(() -> DiskDamage.truncateRandomFiles(getDataDirectory(), random));
    }

    /**
     * One node misses pushes, and the first node's copies of them are corrupted. The node with the only good copies stays
     * down past the dead node timeout, while the other two run.
     */
    void killHolderOfLastGoodCopies() throws IOException {
        List<Supplier<Response>> pushes = prepareImports();
        List<List<String>> otherZones = listOtherZones();
        List<String> holderIds = List.of(otherZones.getFirst().getFirst());
        injection.restartNodes(List.of(otherZones.getLast().getFirst()), () -> {
            startPushes(pushes).forEach(CompletableFuture::join);
            cluster.killNodes(holderIds);
            flipBits(0);
        });
        Timing.sleep(NodeConfigs.DEAD_NODE_TIMEOUT);
        injection.awaitFaultDuration();
        injection.awaitFaultDuration();
        cluster.startNodes(holderIds);
    }

    /** The node is restarted with {@link SyncDelayAgent}, and has time to get its leaderships back first. */
    void delaySyncs() throws IOException {
        Path directory = cluster.nodes.getDirectory().resolve(injection.getNodeId());
        Path triggerFile = directory.resolve("delay-syncs");
        cluster.killNodes(List.of(injection.getNodeId()));
        cluster.nodes.startNode(
                injection.getNodeId(),
                AgentJars.createJvmOption(SyncDelayAgent.class, directory, triggerFile.toString()));
        cluster.waitUntilReady();
        Timing.sleep(Duration.ofSeconds(12));
        Files.createFile(triggerFile);
        injection.awaitFaultDuration();
        Files.delete(triggerFile);
    }

    void fillDisks() throws IOException {
        fillDisks(storageIds.subList(0, random.nextInt(1, 3)), () -> {
            injection.awaitFaultDuration();
            injection.awaitFaultDuration();
        });
    }

    /** Raises the free space that the nodes require above the size of any disk. */
    private void fillDisks(List<String> ids, Parallel.Task whileFull) throws IOException {
        for (String id : ids) {
            injection.restartNodes(
                    List.of(id),
                    () -> cluster.configs.editConfig(id, config -> config.put("min_free_disk", "100000TiB")));
        }
        whileFull.run();
        for (String id : ids) {
            injection.restartNodes(
                    List.of(id), () -> cluster.configs.editConfig(id, config -> config.remove("min_free_disk")));
        }
    }

    /** A file size limit of zero makes each write of a running process fail, as on a disk that another program fills. */
    void failWrites() throws IOException {
        List<String> ids = storageIds.subList(0, 1 + random.nextInt(storageIds.size()));
        setFileSizeLimit(ids, "0");
        injection.awaitFaultDuration();
        setFileSizeLimit(ids, "unlimited");
    }

    /**
     * The first node commits writes that the second misses, and then loses them. For a time those two can reach only each
     * other and the front ends. They are a majority of some tablets, and must not serve them.
     */
    void offerElectionWithOldDisk() throws IOException {
        Path backup = backUpDisk();
        List<String> staleIds = storageIds.subList(0, 2);
        injection.setBlockedLinks(
                (sender, receiver) -> sender.equals(staleIds.getLast()) || receiver.equals(staleIds.getLast()));
        injection.awaitFaultDuration();
        cluster.killNodes(List.of(injection.getNodeId()));
        List<String> currentIds = storageIds.subList(2, storageIds.size());
        Set<String> isolatedIds = Set.copyOf(currentIds);
        injection.setBlockedLinks((_, _) -> true);
        cluster.network.resetConnections();
        injection.blockLinks(
                (sender, receiver) -> isolatedIds.contains(sender) || isolatedIds.contains(receiver), () -> {
                    injection.restartNode(() -> restoreDisk(backup));
                    injection.awaitFaultDuration();
                    injection.awaitFaultDuration();
                });
    }

    /**
     * The front ends can write to only one node, which then loses its disk. Pushes go to many pools, so that the node
     * leads the metadata of some, and only the content quorum keeps those pushes from being acknowledged.
     */
    void loseOnlyReachableNode() throws IOException {
        List<Supplier<Response>> pushes = prepareImports();
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        List<String> otherIds = storageIds.subList(1, storageIds.size());
        injection.blockLinks(
                (sender, receiver) -> !ChaosCluster.isStorageNode(sender) && otherIds.contains(receiver), () -> {
                    responses.addAll(startPushes(pushes));
                    Timing.sleep(Duration.ofMillis(random.nextInt(500, 2000)));
                    cluster.killNodes(List.of(injection.getNodeId()));
                    cluster.network.resetConnections();
                });
        injection.restartNode(this::emptyDisk);
        responses.forEach(CompletableFuture::join);
    }

    /**
     * The address of a dead node leads to the first node, and the nodes of the third zone refuse writes. The first node
     * then loses its disk, and with it every push that a front end acknowledged after counting that node twice.
     */
    void loseNodeWithReusedAddress() throws IOException {
        List<Supplier<Response>> pushes = prepareImports();
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        List<List<String>> otherZones = listOtherZones();
        String deadId = otherZones.getFirst().getFirst();
        fillDisks(otherZones.getLast(), () -> {
            // A node that starts with a full disk votes, but its replicas may not catch up.
            for (String id : otherZones.getLast()) {
                Timing.waitUntil(
                        id + " is alive",
                        Probes.TIMEOUT,
                        cluster.nodes.getNode(id).getRestClient()::isAlive);
            }
            injection.awaitFaultDuration();
            injection.restartNodes(List.of(deadId), () -> {
                cluster.network.setRedirects(Map.of(deadId, injection.getNodeId()));
                injection.awaitFaultDuration();
                responses.addAll(startPushes(pushes));
                injection.awaitFaultDuration();
                cluster.network.setRedirects(Map.of());
                injection.restartNode(this::emptyDisk);
            });
        });
        responses.forEach(CompletableFuture::join);
    }

    private List<List<String>> listOtherZones() throws IOException {
        return cluster.listZones().stream()
                .filter(zone -> !zone.contains(injection.getNodeId()))
                .toList();
    }

    private List<Supplier<Response>> prepareImports() throws IOException {
        List<Supplier<Response>> pushes = new ArrayList<>();
        for (int index = 0; index < 3 * storageIds.size(); index++) {
            pushes.add(injection.probes().prepareImport(injection.createName()));
        }
        return pushes;
    }

    private static List<CompletableFuture<Response>> startPushes(List<Supplier<Response>> pushes) {
        return pushes.stream()
                .map(push -> CompletableFuture.supplyAsync(push, Thread::startVirtualThread))
                .toList();
    }

    private void setFileSizeLimit(List<String> ids, String softLimit) throws IOException {
        for (String id : ids) {
            Subprocess.of("prlimit", "--pid", cluster.nodes.getNode(id).pid(), "--fsize=" + softLimit + ":")
                    .run();
        }
    }

    /** A paused process leaves its files as a crash would. */
    private Path backUpDisk() throws IOException {
        Path backup = getDataDirectory().resolveSibling("backup");
        injection.pauseNode(
                injection.getNodeId(),
                () -> Subprocess.of("cp", "-a", getDataDirectory(), backup).run());
        return backup;
    }

    private void restoreDisk(Path backup) throws IOException {
        emptyDisk();
        Files.move(backup, getDataDirectory());
    }

    private void emptyDisk() throws IOException {
        Directories.deleteRecursively(getDataDirectory());
    }

    private Path getDataDirectory() {
        return cluster.nodes.getNode(injection.getNodeId()).dataDirectory();
    }
}
