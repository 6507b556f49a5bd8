package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real replication code under seeded fault schedules. {@code -Dsimulation.seeds=FROM..TO} selects others. */
class RandomScheduleTest {
    private static final int FAULT_COUNT = 15;

    static LongStream getSeeds() {
        return parseSeeds("1..200");
    }

    static LongStream getOverlappingFaultSeeds() {
        return parseSeeds("1..12");
    }

    static LongStream parseSeeds(String defaultRange) {
        String[] bounds = System.getProperty("simulation.seeds", defaultRange).split("\\.\\.", 2);
        return LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void invariantsHold(long seed) {
        runSchedule(seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    @Execution(ExecutionMode.CONCURRENT)
    void invariantsHoldWhenPeersArePingedRoundRobin(long seed) {
        runSchedule(new SimulatedCluster(seed, 18, 36));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getOverlappingFaultSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void invariantsHoldWhenFaultsOverlapMoves(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3 + (int) (seed % 2));
        Workload workload = new Workload(cluster);
        OverlappingFaults faults = new OverlappingFaults(cluster, workload.acknowledgedCells);
        cluster.simulation.runFor(Duration.ofSeconds(2));

        for (int count = 0; count < FAULT_COUNT; count++) {
            faults.runStep();
        }
        faults.endFaults();

        assertRecovery(cluster, workload);
    }

    static LongStream getMetadataStorageSeeds() {
        return parseSeeds("1..60");
    }

    /** Odd seeds start at cluster version 3, where nodes also lose their checkpoints as in a rollback, and half of them finalize. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getMetadataStorageSeeds")
    void invariantsHoldWithFrequentCheckpointsAndSnapshots(long seed) {
        SimulatedCluster cluster = SimulatedCluster.createAtVersion(
                4 - (int) (seed % 2), seed, 3 + (int) (seed % 3), SimulatedCluster.TINY_LIMITS);
        Simulation simulation = cluster.simulation;
        Workload workload = new Workload(cluster);
        CellWorkload cells = new CellWorkload(cluster);
        FaultInjector faults = new FaultInjector(cluster);
        simulation.runFor(Duration.ofSeconds(2));
        for (int count = 0; count < FAULT_COUNT; count++) {
            faults.injectFault();
            faults.injectMetadataStorageFault();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));
            if (seed % 4 == 1 && count >= FAULT_COUNT / 2) {
                // It is refused while a node is down.
                var _ = cluster.client.admin.finalizeUpgrade(cluster.client.process);
            }
        }
        cells.stop();
        assertRecovery(cluster, workload);
        cells.assertReplicasAreEqual();
    }

    static LongStream getGroupSplitSeeds() {
        return parseSeeds("1..40");
    }

    /** With even seeds, every second fault starts within a second of a requested split. With odd ones, growth causes the splits. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getGroupSplitSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void invariantsHoldWhileGroupsSplit(long seed) {
        SimulatedCluster cluster = seed % 8 < 2
                ? new SimulatedCluster(seed, 3 + (int) (seed % 3))
                : SimulatedCluster.createAtVersion(4, seed, 3 + (int) (seed % 3), SimulatedCluster.TINY_LIMITS);
        Simulation simulation = cluster.simulation;
        boolean isAutomatic = seed % 2 == 1;
        if (isAutomatic) {
            cluster.restartWithSplitBytes(3 << 10);
        }
        Workload workload = new Workload(cluster);
        CellWorkload cells = new CellWorkload(cluster, 12);
        FaultInjector faults = new FaultInjector(cluster);
        simulation.runFor(Duration.ofSeconds(3));
        int groupCount = 1;
        for (int count = 0; count < FAULT_COUNT; count++) {
            if (!isAutomatic && count % 2 == 0) {
                int requestedCount = ++groupCount;
                simulation.schedule(
                        simulation.random.nextLong(1_000_000_000), () -> cluster.requestGroupCount(requestedCount));
            }
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(1000)));
            faults.injectFault();
            faults.injectMetadataStorageFault();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(5000)));
        }
        cluster.runUntilGroupCount(isAutomatic ? 6 : groupCount);
        cells.stop();
        assertRecovery(cluster, workload);
        cells.assertReplicasAreEqual();
    }

    static LongStream getGrayFaultSeeds() {
        return parseSeeds("1..40");
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getGrayFaultSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void invariantsHoldBesideSlowAndPartlyReachableNodes(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 3 + (int) (seed % 3));
        Simulation simulation = cluster.simulation;
        Workload workload = new Workload(cluster);
        FaultInjector faults = new FaultInjector(cluster);
        simulation.runFor(Duration.ofSeconds(2));
        for (int count = 0; count < FAULT_COUNT; count++) {
            faults.injectGrayFault();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(4000)));
            faults.injectFault();
        }
        assertRecovery(cluster, workload);
    }

    @Test
    void seedDeterminesTheRun() {
        assertThat(runSchedule(0)).isEqualTo(runSchedule(0));
    }

    private static long runSchedule(long seed) {
        return runSchedule(new SimulatedCluster(seed, 3 + (int) (seed % 3)));
    }

    private static long runSchedule(SimulatedCluster cluster) {
        Simulation simulation = cluster.simulation;
        Workload workload = new Workload(cluster);
        FaultInjector faults = new FaultInjector(cluster);
        simulation.runFor(Duration.ofSeconds(1));
        for (int count = 0; count < FAULT_COUNT; count++) {
            faults.injectFault();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));
        }
        assertRecovery(cluster, workload);
        return simulation.getEventCount();
    }

    private static void assertRecovery(SimulatedCluster cluster, Workload workload) {
        workload.stop();
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(2));
        cluster.runUntilCaughtUp();
        cluster.assertFullyReplicated(workload.acknowledgedCells);
        cluster.client.assertRowsReadable(workload.acknowledgedCells);
        int countBefore = workload.getHighestCount();
        cluster.client.await(workload.incrementCounter(cluster.client));
        assertThat(countBefore).isGreaterThan(10).isLessThan(workload.getHighestCount());
    }
}
