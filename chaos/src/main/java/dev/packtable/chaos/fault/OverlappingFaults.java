package dev.packtable.chaos.fault;

import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Faults that run two other faults at once, or one while tablets move. Only the first storage node loses data.
 *
 * <p>Concurrent faults are of different kinds, because the network has one filter and a process has one state.
 */
final class OverlappingFaults {
    private static final List<Fault> DISK_DAMAGES = List.of(
            Fault.OLD_DISK,
            Fault.EMPTY_DISK,
            Fault.FLIP_CHUNK_BITS,
            Fault.FLIP_BITS,
            Fault.TRUNCATE_LOGS,
            Fault.TRUNCATE_FILES);
    private static final List<Fault> OUTAGES =
            List.of(Fault.KILL_NODE, Fault.KILL_TWO_NODES, Fault.PAUSE_NODE, Fault.FULL_DISK, Fault.WRITE_ERRORS);
    private static final List<Fault> LINK_FAULTS =
            List.of(Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.RANDOM_LINKS, Fault.LOSE_QUORUM, Fault.DELAY);
    private static final List<Fault> ALL_KINDS =
            Stream.of(DISK_DAMAGES, OUTAGES, LINK_FAULTS).flatMap(List::stream).toList();

    /** Less than the shortest fault, or the restart of a damaged node, so that two faults overlap in either order. */
    private static final int MAX_START_DELAY_MILLIS = 2500;

    /** Injects one fault and records it in the history. */
    interface FaultRunner {
        void runFault(Fault fault, Injection injection) throws IOException;
    }

    private final Injection injection;
    private final FaultRunner runner;
    private final ChaosCluster cluster;
    private final RandomGenerator random;
    private final List<String> storageIds;

    OverlappingFaults(Injection injection, FaultRunner runner) {
        this.injection = injection;
        this.runner = runner;
        cluster = injection.cluster();
        random = injection.random();
        storageIds = injection.storageIds();
    }

    void damageDiskDuringOutage() throws IOException {
        Parallel.runAll(
                prepareFault(DISK_DAMAGES, storageIds),
                prepareFault(OUTAGES, storageIds.subList(1, storageIds.size())));
    }

    void damageDiskDuringPartition() throws IOException {
        Parallel.runAll(prepareFault(DISK_DAMAGES, storageIds), prepareFault(LINK_FAULTS, storageIds));
    }

    void failNodesDuringPartition() throws IOException {
        Parallel.runAll(prepareFault(OUTAGES, storageIds), prepareFault(LINK_FAULTS, storageIds));
    }

    /** Injects a fault when the tablets of a dead node start to move to other nodes. */
    void disturbReplacement() throws IOException {
        Parallel.Task fault = prepareFault(ALL_KINDS, storageIds.subList(0, storageIds.size() - 1));
        injection.restartNodes(List.of(storageIds.getLast()), () -> {
            Timing.sleep(NodeConfigs.DEAD_NODE_TIMEOUT);
            fault.run();
            injection.awaitFaultDuration();
        });
    }

    /** Injects one fault while tablets move to a new node, and another while they leave it again. */
    void disturbMoves() throws IOException {
        if (!cluster.configs.canAddNode()) {
            disturbReplacement();
            return;
        }
        String addedId = cluster.addNode(storageIds.getLast());
        // The restart gives the new node its own proxies, and stalls its moves until the fault starts.
        injection.restartNodes(List.of(addedId), () -> {});
        prepareFault(ALL_KINDS, storageIds).run();
        cluster.waitUntilReady();
        cluster.waitUntilReplicated();
        Parallel.runAll(() -> cluster.runRemoveNode(addedId), prepareFault(ALL_KINDS, storageIds));
        cluster.waitUntilReady(storageIds);
        cluster.waitUntilReplicated();
    }

    /** Kills a zone while tablets move to a new node in it, and then removes that node. */
    void loseZoneDuringMoves() throws IOException {
        // The replacement of a dead node can have left two replicas of a tablet in one zone.
        cluster.waitForDistinctZones();
        ProcessFaults processes = new ProcessFaults(injection);
        if (!cluster.configs.canAddNode()) {
            processes.loseZone();
            return;
        }
        String addedId = cluster.addNode(injection.getNodeId());
        Timing.sleep(selectStartDelay());
        processes.loseZone(cluster.listZoneMembers(addedId));
        cluster.waitUntilReady();
        cluster.removeNode(addedId);
    }

    /** Returns a task that injects one of {@code faults} after a random delay. It may run on any thread. */
    private Parallel.Task prepareFault(List<Fault> faults, List<String> candidateIds) {
        Fault fault = faults.get(random.nextInt(faults.size()));
        List<String> targetIds = new ArrayList<>(candidateIds);
        if (!fault.damagesDisk()) {
            Collections.shuffle(targetIds, random);
        }
        Injection nestedInjection = new Injection(
                cluster,
                injection.probes(),
                injection.history(),
                new SplittableRandom(random.nextLong()),
                targetIds,
                injection.frontendId());
        Duration delay = selectStartDelay();
        return () -> {
            Timing.sleep(delay);
            runner.runFault(fault, nestedInjection);
        };
    }

    private Duration selectStartDelay() {
        return Duration.ofMillis(random.nextInt(MAX_START_DELAY_MILLIS));
    }
}
