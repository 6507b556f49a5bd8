package dev.packtable.chaos.fault;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Injects faults, and keeps the schedule within the fault model. Not thread-safe. */
public final class FaultInjector {
    private final ChaosCluster cluster;
    private final Probes probes;
    private final HistoryFile history;
    private final SplittableRandom seeds;

    /** Flipped bits can stay undetected, so no other disk is damaged until this node's is replaced. */
    private @Nullable String corruptNodeId;

    public FaultInjector(ChaosCluster cluster, Probes probes, HistoryFile history, SplittableRandom seeds) {
        this.cluster = cluster;
        this.probes = probes;
        this.history = history;
        this.seeds = seeds;
    }

    /** The cluster must have recovered from the previous fault. */
    public void runWithoutFault(Duration duration) {
        history.recordOperation("test", new Request.RunWithoutFault(cluster.listDefaultTimeoutFrontendIds()), () -> {
            Timing.sleep(duration);
            return Response.OK;
        });
    }

    /** Injects {@code fault} and removes it again. On return every node has been started, but need not be ready. */
    public void injectFault(Fault fault) throws IOException {
        SplittableRandom random = seeds.split();
        List<String> storageIds = new ArrayList<>(cluster.listStorageIds());
        Collections.shuffle(storageIds, random);
        if (fault.damagesDisk() && corruptNodeId != null) {
            Collections.swap(storageIds, 0, storageIds.indexOf(corruptNodeId));
        }
        String frontendId = cluster.listFrontendIds()
                .get(random.nextInt(cluster.getFrontends().size()));
        Injection injection = new Injection(cluster, probes, history, random, storageIds, frontendId);
        Request oneReplicaLoss = new Request.LoseOneReplica(cluster.listDefaultTimeoutFrontendIds());
        Parallel.Task task = () -> runFault(fault, injection);
        recordFault(fault, injection, fault.affectsOneReplica() ? () -> recordInterval(oneReplicaLoss, task) : task);
    }

    /** A fault inside another one need not leave a quorum, even if it affects only one replica. */
    private void injectNestedFault(Fault fault, Injection injection) throws IOException {
        recordFault(fault, injection, () -> runFault(fault, injection));
    }

    private void recordFault(Fault fault, Injection injection, Parallel.Task task) throws IOException {
        switch (fault) {
            case FLIP_CHUNK_BITS, FLIP_BITS, LAST_GOOD_COPY_DOWN -> corruptNodeId = injection.getNodeId();
            case EMPTY_DISK, LOSE_ONLY_REACHABLE_NODE, REUSED_ADDRESS, REPLACE_NODE -> corruptNodeId = null;
            default -> {}
        }
        List<String> nodeIds = Stream.concat(injection.storageIds().stream(), Stream.of(injection.frontendId()))
                .toList();
        try {
            recordInterval(new Request.InjectFault(fault.name(), nodeIds), task);
        } catch (IOException e) {
            throw new IOException(fault + " failed: " + e, e);
        }
    }

    private void recordInterval(Request request, Parallel.Task task) throws IOException {
        try {
            history.recordOperation("test", request, () -> {
                try {
                    task.run();
                    return Response.OK;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Returns whether the push was acknowledged before its front end had exchanged {@code transferCount} messages. */
    public boolean killFrontendInPush(int transferCount) throws IOException {
        return new ProcessFaults(new Injection(
                        cluster,
                        probes,
                        history,
                        seeds.split(),
                        cluster.listStorageIds(),
                        cluster.listFrontendIds().getFirst()))
                .killFrontendInPush(transferCount);
    }

    private void runFault(Fault fault, Injection injection) throws IOException {
        ProcessFaults processes = new ProcessFaults(injection);
        NetworkFaults network = new NetworkFaults(injection);
        DiskFaults disks = new DiskFaults(injection);
        PlacementFaults placement = new PlacementFaults(injection);
        OverlappingFaults overlapping = new OverlappingFaults(injection, this::injectNestedFault);
        switch (fault) {
            case KILL_NODE -> processes.killStorageNodes(1);
            case KILL_TWO_NODES -> processes.killStorageNodes(2);
            case PAUSE_NODE -> processes.pauseStorageNode();
            case PAUSE_FRONTEND -> processes.pauseFrontend();
            case KILL_FRONTEND_IN_PUSH -> processes.killFrontendAtRandomStep();
            case RESTART_CLUSTER -> processes.restartCluster();
            case WRONG_CLOCKS -> processes.offsetClocks();
            case PARTITION -> network.partitionBothWays();
            case ONE_WAY_PARTITION -> network.partitionOneWay();
            case RANDOM_LINKS -> network.blockRandomLinks();
            case LOSE_QUORUM -> network.loseQuorum();
            case DELAY -> network.delayLinks();
            case SLOW_NODE -> processes.throttleStorageNode();
            case SLOW_DISK -> disks.delaySyncs();
            case CUT_FROM_FRONTENDS -> network.cutNodeFromFrontends();
            case CORRUPT_REPLIES -> network.corruptReplies();
            case FULL_DISK -> disks.fillDisks();
            case WRITE_ERRORS -> disks.failWrites();
            case OLD_DISK -> disks.restartWithOldDisk();
            case OLD_DISK_ELECTION -> disks.offerElectionWithOldDisk();
            case EMPTY_DISK -> disks.restartWithEmptyDisk();
            case LOSE_ONLY_REACHABLE_NODE -> disks.loseOnlyReachableNode();
            case REUSED_ADDRESS -> disks.loseNodeWithReusedAddress();
            case FLIP_CHUNK_BITS -> disks.flipBits(0);
            case FLIP_BITS -> disks.flipBits(0.25);
            case TRUNCATE_LOGS -> disks.truncateLogs();
            case TRUNCATE_FILES -> disks.truncateFiles();
            case DEAD_NODE -> placement.exceedDeadNodeTimeout();
            case REPLACE_NODE -> placement.replaceNode();
            case DAMAGE_DURING_OUTAGE -> overlapping.damageDiskDuringOutage();
            case DAMAGE_DURING_PARTITION -> overlapping.damageDiskDuringPartition();
            case OUTAGE_DURING_PARTITION -> overlapping.failNodesDuringPartition();
            case LAST_GOOD_COPY_DOWN -> disks.killHolderOfLastGoodCopies();
            case FAULT_DURING_REPLACEMENT -> overlapping.disturbReplacement();
            case FAULTS_DURING_MOVES -> overlapping.disturbMoves();
            case LOSE_ZONE_DURING_MOVES -> overlapping.loseZoneDuringMoves();
            case SPLIT_METADATA -> placement.splitMetadata();
            case SPLIT_TABLETS -> placement.splitTablets();
            case OVERLOAD -> network.overloadFrontend();
            case KILL_FRONTENDS -> processes.killFrontends();
            case KILLS_DURING_MOVES -> placement.killNodesDuringMoves();
            case LOSE_NODE -> placement.loseNode();
            case LOSE_ZONE -> processes.loseZone();
            case ROLLING_RESTART -> processes.restartNodesInBatches();
        }
    }
}
