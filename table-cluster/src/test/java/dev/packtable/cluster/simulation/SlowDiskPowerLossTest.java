package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All nodes lose power while some have entries that are committed but not yet durable there, and one may also lose its disk. */
class SlowDiskPowerLossTest {
    private static final int ROUND_COUNT = 8;
    private static final long FAST_SYNC_NANOS = Duration.ofMillis(2).toNanos();
    private static final List<Long> SYNC_NANOS =
            List.of(FAST_SYNC_NANOS, Duration.ofSeconds(1).toNanos());

    static LongStream getSeeds() {
        return RandomScheduleTest.parseSeeds("1..12");
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void acknowledgedWritesSurvive(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3);
        Simulation simulation = cluster.simulation;
        Workload workload = new Workload(cluster);
        for (int round = 0; round < ROUND_COUNT; round++) {
            SimulatedNode victim = simulation.pickRandom(cluster.nodes);
            Runnable rollBackDisk = victim.takeImage(false);
            int countBefore = workload.getHighestCount();
            simulation.runFor(Duration.ofSeconds(2));
            cluster.nodes.forEach(node -> node.raftStore.syncNanos = simulation.pickRandom(SYNC_NANOS));
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));

            cluster.nodes.forEach(SimulatedNode::kill);
            simulation
                    .pickRandom(List.of(rollBackDisk, victim::emptyDisk, () -> {}, () -> {}))
                    .run();
            cluster.nodes.forEach(node -> node.raftStore.syncNanos = FAST_SYNC_NANOS);
            SimulatedNode lateNode = simulation.pickRandom(cluster.nodes);
            cluster.getNodesExcept(lateNode).forEach(SimulatedNode::start);
            simulation.runFor(Duration.ofSeconds(4));
            lateNode.start();

            cluster.runUntilCaughtUp();
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(workload.getHighestCount()).isGreaterThan(countBefore);
        }
        workload.stop();
        cluster.client.assertRowsReadable(workload.acknowledgedCells);
    }
}
