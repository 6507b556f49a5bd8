package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Slow workers stretch the encoding and the import of each snapshot, so that they overlap crashes, elections and the next
 * transfer.
 */
class OverlappingSnapshotTest {
    private static final long GROUP_ID = SimulatedCluster.METADATA_GROUP_ID;
    private static final int FAULT_COUNT = 16;

    /** Exceeds the time for which a leader keeps its log for a silent follower. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(11);

    private final Map<SimulatedNode, Map<byte[], byte[]>> formerCheckpoints = new HashMap<>();

    static LongStream getSeeds() {
        return RandomScheduleTest.parseSeeds("1..8");
    }

    /** Odd seeds start at cluster version 3, where nodes also restart with the outdated checkpoints that a rollback leaves. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void replicasEndEqual(long seed) {
        SimulatedCluster cluster =
                SimulatedCluster.createAtVersion(4 - (int) (seed % 2), seed, 3, SimulatedCluster.TINY_LIMITS);
        Set<Long> snapshotIndexes = new HashSet<>();
        cluster.network.interceptor = (_, request) -> {
            if (request.getTabletId() == GROUP_ID && request.getRaft().getHasSnapshotState()) {
                snapshotIndexes.add(request.getRaft().getSnapshot().getIndex());
            }
            return Duration.ZERO;
        };
        CellWorkload cells = new CellWorkload(cluster);
        cluster.simulation.runFor(Duration.ofSeconds(3));

        for (int count = 0; count < FAULT_COUNT; count++) {
            injectFault(cluster, /* isOutage= */ count % 4 == 0);
            if (seed % 4 == 1 && count >= FAULT_COUNT / 2) {
                // It is refused while a node is down.
                var _ = cluster.client.admin.finalizeUpgrade(cluster.client.process);
            }
            cluster.simulation.runFor(Duration.ofMillis(cluster.simulation.random.nextInt(3000)));
        }
        cluster.nodes.forEach(node -> node.workerDelayNanos = 0);
        cells.stop();
        cluster.simulation.runFor(OUTAGE_DURATION);
        cluster.runUntilCaughtUp();

        cells.assertReplicasAreEqual();
        assertThat(snapshotIndexes).isNotEmpty();
    }

    private void injectFault(SimulatedCluster cluster, boolean isOutage) {
        RandomGenerator random = cluster.simulation.random;
        cluster.nodes.forEach(node -> node.workerDelayNanos = 1_000_000L << random.nextInt(10));
        SimulatedNode node = cluster.simulation.pickRandom(cluster.nodes);
        Duration duration = isOutage ? OUTAGE_DURATION : Duration.ofMillis(random.nextInt(2500));
        if (random.nextBoolean()) {
            cluster.isolateFromNodes(node);
            cluster.simulation.runFor(duration);
            cluster.network.heal();
            return;
        }
        node.kill();
        Map<byte[], byte[]> former = formerCheckpoints.put(node, node.copyCheckpoints());
        if (former != null && random.nextBoolean()) {
            node.replaceCheckpointsUnlessFinalized(former);
        }
        cluster.simulation.runFor(duration);
        node.start();
    }
}
