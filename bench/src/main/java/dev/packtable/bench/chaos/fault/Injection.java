package dev.packtable.bench.chaos.fault;

import dev.packtable.bench.chaos.record.HistoryFile;
import dev.packtable.bench.chaos.record.Request;
import dev.packtable.bench.chaos.record.Response;
import dev.packtable.bench.chaos.workload.Probes;
import dev.packtable.bench.process.Directories;
import dev.packtable.bench.process.Parallel;
import dev.packtable.bench.process.Subprocess;
import dev.packtable.bench.process.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One occurrence of a {@link Fault}. A fault of one storage node hits the first of {@code storageIds}. */
record Injection(
        ProxiedCluster cluster,
        Probes probes,
        HistoryFile history,
        RandomGenerator random,
        List<String> storageIds,
        String frontendId) {
    private static final int MAX_TRANSFERS_PER_PUSH = 40;
    private static final int MAX_SPLIT_IMPORT_COUNT = 16;

    void runFault(Fault fault) throws IOException {
        switch (fault) {
            case KILL_NODE -> restartNodes(storageIds.subList(0, 1), this::holdFault);
            case KILL_TWO_NODES -> restartNodes(storageIds.subList(0, 2), this::holdFault);
            case PAUSE_NODE -> pauseNode(getNodeId(), this::holdFault);
            case PAUSE_FRONTEND -> pauseNode(frontendId, () -> Timing.sleep(Duration.ofSeconds(random.nextInt(3, 25))));
            case KILL_FRONTEND_IN_PUSH -> killFrontendInPush(random.nextInt(MAX_TRANSFERS_PER_PUSH));
            case RESTART_CLUSTER -> restartNodes(cluster.listNodeIds(), () -> {});
            case PARTITION -> {
                Set<String> minority = Set.of(getNodeId(), frontendId);
                blockLinks(
                        (sender, receiver) -> minority.contains(sender) != minority.contains(receiver),
                        this::holdFault);
            }
            case ONE_WAY_PARTITION -> {
                boolean isInbound = random.nextBoolean();
                blockLinks((sender, receiver) -> getNodeId().equals(isInbound ? receiver : sender), this::holdFault);
            }
            case RANDOM_LINKS -> blockRandomLinks();
            case LOSE_QUORUM -> loseQuorum();
            case DELAY -> delayLinks();
            case CORRUPT_REPLIES -> corruptReplies();
            case FULL_DISK -> fillDisks();
            case WRITE_ERRORS -> failWrites();
            case OLD_DISK -> {
                Path backup = backUpDisk();
                holdFault();
                restartNode(() -> restoreDisk(backup));
            }
            case OLD_DISK_ELECTION -> offerElectionWithOldDisk();
            case EMPTY_DISK -> restartNode(this::emptyDisk);
            case LOSE_ONLY_REACHABLE_NODE -> loseOnlyReachableNode();
            case FLIP_BITS -> restartNode(() -> DiskDamage.flipBits(getDataDirectory(), random));
            case TRUNCATE_LOGS -> restartNode(() -> DiskDamage.truncateNewestFiles(getDataDirectory(), random));
            case DEAD_NODE ->
                restartNode(() -> {
                    Timing.sleep(FaultInjector.DEAD_NODE_TIMEOUT);
                    holdFault();
                });
            case REPLACE_NODE -> replaceNode();
            case SPLIT_TABLETS -> splitTablets();
        }
    }

    /** Lets {@code transferCount} socket reads pass between the front end and storage, and then kills the front end. */
    boolean killFrontendInPush(int transferCount) throws IOException {
        Supplier<Response> push = probes.preparePush(frontendId);
        AtomicInteger remainingCount = new AtomicInteger(transferCount);
        cluster.network.setFilter((sender, receiver, _) ->
                (!sender.equals(frontendId) && !receiver.equals(frontendId)) || remainingCount.getAndDecrement() > 0);
        CompletableFuture<Response> response = CompletableFuture.supplyAsync(push, Thread::startVirtualThread);
        Timing.waitUntil(
                "the push ends or is blocked", Probes.TIMEOUT, () -> response.isDone() || remainingCount.get() < 0);
        restartNodes(List.of(frontendId), () -> {
            cluster.network.resetConnections();
            cluster.network.setFilter(ProxyNetwork.Filter.NONE);
        });
        return response.join().hasSucceeded();
    }

    private void blockRandomLinks() throws IOException {
        List<String> ids = cluster.listNodeIds();
        for (int round = 0; round < 5; round++) {
            Set<List<String>> links = ids.stream()
                    .flatMap(sender -> ids.stream().map(receiver -> List.of(sender, receiver)))
                    .filter(_ -> random.nextInt(6) == 0)
                    .collect(Collectors.toSet());
            blockLinks(
                    (sender, receiver) -> links.contains(List.of(sender, receiver)),
                    () -> Timing.sleep(Duration.ofMillis(random.nextInt(500, 3000))));
        }
    }

    private void loseQuorum() throws IOException {
        blockLinks(
                (sender, receiver) -> ProxiedCluster.isStorageNode(sender) && ProxiedCluster.isStorageNode(receiver),
                () -> history.recordOperation("test", new Request.LoseQuorum(), () -> {
                    holdFault();
                    return Response.OK;
                }));
    }

    private void delayLinks() throws IOException {
        List<String> slowIds = storageIds.subList(0, random.nextInt(1, 3));
        int maxDelayMillis = random.nextInt(20, 600);
        applyFilter(
                (sender, receiver, _) -> {
                    if (slowIds.contains(sender) || slowIds.contains(receiver)) {
                        Timing.sleep(
                                Duration.ofMillis(ThreadLocalRandom.current().nextInt(maxDelayMillis)));
                    }
                    return true;
                },
                this::holdFault);
    }

    /** The node returns bad chunks that no checksum on its own disk can detect, as with faulty memory. */
    private void corruptReplies() throws IOException {
        applyFilter(
                (sender, receiver, data) -> {
                    if (sender.equals(getNodeId()) && !ProxiedCluster.isStorageNode(receiver)) {
                        DiskDamage.flipMarkedBits(data, () -> true);
                    }
                    return true;
                },
                this::holdFault);
    }

    /** Raises the free space that the nodes require above the size of any disk. */
    private void fillDisks() throws IOException {
        List<String> ids = storageIds.subList(0, random.nextInt(1, 3));
        for (String id : ids) {
            restartNodes(List.of(id), () -> cluster.editConfig(id, config -> config.put("min_free_disk", "100000TiB")));
        }
        holdFault();
        holdFault();
        for (String id : ids) {
            restartNodes(List.of(id), () -> cluster.editConfig(id, config -> config.remove("min_free_disk")));
        }
    }

    /** A file size limit of zero makes each write of a running process fail, as on a disk that another program fills. */
    private void failWrites() throws IOException {
        List<String> ids = storageIds.subList(0, 1 + random.nextInt(storageIds.size()));
        setFileSizeLimit(ids, "0");
        holdFault();
        setFileSizeLimit(ids, "unlimited");
    }

    private void setFileSizeLimit(List<String> ids, String softLimit) throws IOException {
        for (String id : ids) {
            Subprocess.of("prlimit", "--pid", cluster.nodes.getNode(id).pid(), "--fsize=" + softLimit + ":")
                    .run();
        }
    }

    /**
     * The first node commits writes that the second misses, and then loses them. For a time those two can reach only each
     * other and the front ends. They are a majority of some tablets, and must not serve them.
     */
    private void offerElectionWithOldDisk() throws IOException {
        Path backup = backUpDisk();
        List<String> staleIds = storageIds.subList(0, 2);
        setBlockedLinks((sender, receiver) -> sender.equals(staleIds.getLast()) || receiver.equals(staleIds.getLast()));
        holdFault();
        cluster.killNodes(List.of(getNodeId()));
        List<String> currentIds = storageIds.subList(2, storageIds.size());
        Set<String> isolatedIds = Set.copyOf(currentIds);
        setBlockedLinks((_, _) -> true);
        cluster.network.resetConnections();
        blockLinks((sender, receiver) -> isolatedIds.contains(sender) || isolatedIds.contains(receiver), () -> {
            restartNode(() -> restoreDisk(backup));
            holdFault();
            holdFault();
        });
    }

    /** The front ends can write to only one node, which then loses its disk. */
    private void loseOnlyReachableNode() throws IOException {
        List<String> otherIds = storageIds.subList(1, storageIds.size());
        blockLinks((sender, receiver) -> !ProxiedCluster.isStorageNode(sender) && otherIds.contains(receiver), () -> {
            Timing.sleep(Duration.ofMillis(random.nextInt(500, 2000)));
            cluster.killNodes(List.of(getNodeId()));
            cluster.network.resetConnections();
        });
        restartNode(this::emptyDisk);
    }

    /** Adds a node, kills it and a peer while tablets move, and removes the first node, which may be dead. */
    private void replaceNode() throws IOException {
        if (!cluster.canAddNode()) {
            restartNode(this::emptyDisk);
            return;
        }
        String addedId = cluster.addNode(getNodeId());
        holdFault();
        restartNodes(List.of(addedId, storageIds.get(random.nextInt(storageIds.size()))), () -> {});
        cluster.waitUntilReady();
        if (random.nextBoolean()) {
            cluster.killNodes(List.of(getNodeId()));
        }
        cluster.removeNode(getNodeId());
    }

    /** Imports data until a tablet splits, and kills a node while others do. Three nodes have no reason to split. */
    private void splitTablets() throws IOException {
        if (storageIds.size() <= 3) {
            return;
        }
        int tabletCount = cluster.readTablets().size();
        for (int index = 0;
                index < MAX_SPLIT_IMPORT_COUNT && cluster.readTablets().size() == tabletCount;
                index++) {
            probes.importBlobs("bulk/" + HexFormat.of().toHexDigits(random.nextInt()), 160, 200 << 10);
        }
        cluster.waitForTablets("a tablet has split", tablets -> tablets.size() > tabletCount);
        restartNode(() -> {});
    }

    /** A paused process leaves its files as a crash would. */
    private Path backUpDisk() throws IOException {
        Path backup = getDataDirectory().resolveSibling("backup");
        pauseNode(
                getNodeId(),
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

    private void restartNode(Parallel.Task whileDown) throws IOException {
        restartNodes(List.of(getNodeId()), whileDown);
    }

    private void restartNodes(List<String> ids, Parallel.Task whileDown) throws IOException {
        cluster.killNodes(ids);
        whileDown.run();
        cluster.startNodes(ids);
    }

    private void pauseNode(String id, Parallel.Task whilePaused) throws IOException {
        cluster.nodes.pauseNode(id);
        whilePaused.run();
        cluster.nodes.resumeNode(id);
    }

    /** Afterwards the held bytes are either delivered late or lost with their connections. */
    private void blockLinks(BiPredicate<String, String> isBlocked, Parallel.Task whileBlocked) throws IOException {
        setBlockedLinks(isBlocked);
        whileBlocked.run();
        if (random.nextBoolean()) {
            cluster.network.resetConnections();
        }
        cluster.network.setFilter(ProxyNetwork.Filter.NONE);
    }

    private void setBlockedLinks(BiPredicate<String, String> isBlocked) {
        cluster.network.setFilter(
                (sender, receiver, _) -> sender.equals(receiver) || !isBlocked.test(sender, receiver));
    }

    private void applyFilter(ProxyNetwork.Filter filter, Parallel.Task whileApplied) throws IOException {
        cluster.network.setFilter(filter);
        whileApplied.run();
        cluster.network.setFilter(ProxyNetwork.Filter.NONE);
    }

    /** Sleeps for longer than a leader election. */
    private void holdFault() {
        Timing.sleep(Duration.ofMillis(random.nextInt(3000, 7000)));
    }

    private String getNodeId() {
        return storageIds.getFirst();
    }

    private Path getDataDirectory() {
        return cluster.nodes.getNode(getNodeId()).dataDirectory();
    }
}
