package dev.packtable.bench.chaos.fault;

import dev.packtable.bench.chaos.workload.Probes;
import dev.packtable.bench.process.Timing;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults that make tablets move or split. */
final class PlacementFaults {
    private static final int MAX_SPLIT_IMPORT_COUNT = 16;

    private final Injection injection;
    private final ProxiedCluster cluster;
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
            Timing.sleep(FaultInjector.DEAD_NODE_TIMEOUT);
            injection.awaitFaultDuration();
        });
    }

    /** Adds a node, kills it and a peer while tablets move, and removes the first node, which may be dead. */
    void replaceNode() throws IOException {
        if (!cluster.canAddNode()) {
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

    /** Imports data until a tablet splits, and kills a node while others do. */
    void splitTablets() throws IOException {
        int tabletCount = cluster.readTablets().size();
        for (int index = 0;
                index < MAX_SPLIT_IMPORT_COUNT && cluster.readTablets().size() == tabletCount;
                index++) {
            injection.probes().importBlobs(injection.createName(), 40, Probes.LARGE_BLOB_BYTES);
        }
        cluster.waitForTablets("a tablet has split", tablets -> tablets.size() > tabletCount);
        injection.restartNode(() -> {});
    }
}
