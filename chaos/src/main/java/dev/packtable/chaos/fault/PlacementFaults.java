package dev.packtable.chaos.fault;

import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.StreamSupport;

/** Faults that make tablets move or split. */
final class PlacementFaults {
    private static final int MAX_SPLIT_IMPORT_COUNT = 16;
    private static final int SPLIT_INDEX_OBJECT_COUNT = 150_000;
    private static final int KILLS_PER_MOVE_PHASE = 5;
    private static final int SPLITS_PER_FAULT = 6;

    /** The limit for three storage nodes. */
    private static final int MAX_METADATA_TABLET_COUNT = 48;

    private final Injection injection;
    private final ChaosCluster cluster;
    private final RandomGenerator random;
    private final List<String> storageIds;

    PlacementFaults(Injection injection) {
        this.injection = injection;
        cluster = injection.cluster();
        random = injection.random();
        storageIds = injection.storageIds();
    }

    void exceedDeadNodeTimeout() throws IOException {
        injection.restartNode(() -> {
            Timing.sleep(NodeConfigs.DEAD_NODE_TIMEOUT);
            injection.awaitFaultDuration();
        });
    }

    /** Keeps a node down until the other nodes have three replicas of each of its tablets. */
    void loseNode() throws IOException {
        long storedBytes = cluster.readStoredBytes(injection.getNodeId());
        injection.restartNode(() -> Progress.log(
                "%s held %d MB, and other nodes had 3 replicas %.1f s after its kill, dead_node_timeout included",
                injection.getNodeId(), storedBytes / 1_000_000, Timing.measureSeconds(cluster::waitForThreeReplicas)));
    }

    /** Kills one node after another while tablets move to a new node, and again while they leave the first node. */
    void killNodesDuringMoves() throws IOException {
        if (!cluster.configs.canAddNode()) {
            throw new IOException("no proxy is left for another storage node; use fewer --rounds");
        }
        List<String> remainingIds = new ArrayList<>(storageIds.subList(1, storageIds.size()));
        remainingIds.add(cluster.addNode(injection.getNodeId()));
        injection.restartNodes(List.of(remainingIds.getLast()), () -> {});
        killRandomNodes(remainingIds);
        Parallel.runAll(() -> cluster.removeNode(injection.getNodeId()), () -> killRandomNodes(remainingIds));
    }

    private void killRandomNodes(List<String> ids) throws IOException {
        for (int index = 0; index < KILLS_PER_MOVE_PHASE; index++) {
            Timing.sleep(Duration.ofMillis(random.nextInt(500, 3000)));
            injection.restartNodes(List.of(ids.get(random.nextInt(ids.size()))), () -> {});
        }
    }

    /** Adds a node, kills it and a peer while tablets move, and removes the first node, which may be dead. */
    void replaceNode() throws IOException {
        if (!cluster.configs.canAddNode()) {
            new DiskFaults(injection).restartWithEmptyDisk();
            return;
        }
        String addedId = cluster.addNode(injection.getNodeId());
        injection.awaitFaultDuration();
        injection.restartNodes(List.of(addedId, storageIds.get(random.nextInt(storageIds.size()))), () -> {});
        cluster.waitUntilReady();
        if (random.nextBoolean()) {
            cluster.killNodes(List.of(injection.getNodeId()));
        }
        cluster.removeNode(injection.getNodeId());
    }

    /** Splits metadata tablets, and kills a node while they do. */
    void splitMetadata() throws IOException {
        long tabletCount = StreamSupport.stream(cluster.readTablets().spliterator(), false)
                .filter(tablet -> tablet.path("table").asText().equals("metadata"))
                .count();
        Duration killDelay = Duration.ofMillis(random.nextInt(1000, 5000));
        Parallel.runAll(
                () -> cluster.splitMetadata(Math.min(tabletCount + SPLITS_PER_FAULT, MAX_METADATA_TABLET_COUNT)),
                () -> {
                    Timing.sleep(killDelay);
                    injection.restartNode(() -> {});
                });
    }

    /** Imports data until a tablet splits, and kills a node while others do. */
    void splitTablets() throws IOException {
        int tabletCount = cluster.readTablets().size();
        for (int index = 0;
                index < MAX_SPLIT_IMPORT_COUNT && cluster.readTablets().size() == tabletCount;
                index++) {
            injection.probes().importBlobs(injection.createName(), 40, Probes.LARGE_BLOB_BYTES);
        }
        if (cluster.readTablets().size() == tabletCount) {
            // Chunks spread evenly, and the size limit grows with the table. The index rows of one pool are adjacent.
            injection.probes().importBlobs(injection.createName(), SPLIT_INDEX_OBJECT_COUNT, 20);
        }
        cluster.waitForTablets("a tablet has split", tablets -> tablets.size() > tabletCount);
        injection.restartNode(() -> {});
    }
}
