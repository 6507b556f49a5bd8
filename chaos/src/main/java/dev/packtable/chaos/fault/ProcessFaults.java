package dev.packtable.chaos.fault;

import dev.packtable.chaos.record.Response;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Kills and pauses of processes. */
final class ProcessFaults {
    private static final int MAX_TRANSFERS_PER_PUSH = 40;
    private static final int MAX_STORAGE_NODES_PER_RESTART = 10;

    private static final List<Duration> CLOCK_OFFSETS =
            List.of(Duration.ofMinutes(1), Duration.ofDays(1), Duration.ofDays(365));

    private final Injection injection;
    private final ChaosCluster cluster;
    private final RandomGenerator random;
    private final List<String> storageIds;
    private final String frontendId;

    ProcessFaults(Injection injection) {
        this.injection = injection;
        cluster = injection.cluster();
        random = injection.random();
        storageIds = injection.storageIds();
        frontendId = injection.frontendId();
    }

    void killStorageNodes(int count) throws IOException {
        injection.restartNodes(storageIds.subList(0, count), injection::awaitFaultDuration);
    }

    /** Kills a tenth of the front ends. */
    void killFrontends() throws IOException {
        List<String> ids = new ArrayList<>(cluster.listFrontendIds());
        Collections.shuffle(ids, random);
        injection.restartNodes(ids.subList(0, Math.ceilDiv(ids.size(), 10)), () -> {});
    }

    void loseZone() throws IOException {
        List<List<String>> zones = cluster.listZones();
        loseZone(zones.get(random.nextInt(zones.size())));
    }

    void loseZone(List<String> memberIds) throws IOException {
        injection.restartNodes(memberIds, () -> Timing.sleep(Injection.LONG_FAULT_DURATION));
    }

    /** Follows docs/runbook.md. Each step restarts storage nodes of one zone, and an equal share of the front ends. */
    void restartNodesInBatches() throws IOException {
        List<List<String>> batches = cluster.listZones().stream()
                .flatMap(zone -> zone.stream().gather(Gatherers.windowFixed(MAX_STORAGE_NODES_PER_RESTART)))
                .toList();
        List<String> frontendIds = cluster.listFrontendIds();
        for (int index = 0; index < batches.size(); index++) {
            List<String> frontendBatch = frontendIds.subList(
                    index * frontendIds.size() / batches.size(), (index + 1) * frontendIds.size() / batches.size());
            cluster.stopNodes(frontendBatch);
            cluster.stopNodes(batches.get(index));
            cluster.startNodes(Stream.concat(batches.get(index).stream(), frontendBatch.stream())
                    .toList());
            cluster.waitUntilReady();
            cluster.waitForThreeReplicas();
        }
    }

    void restartCluster() throws IOException {
        injection.restartNodes(cluster.listNodeIds(), () -> {});
    }

    /** A storage node and a front end run for longer than the sweep interval, each with a clock that is ahead or behind. */
    void offsetClocks() throws IOException {
        List<String> ids = List.of(injection.getNodeId(), frontendId);
        cluster.killNodes(ids);
        for (String id : ids) {
            Duration offset =
                    CLOCK_OFFSETS.get(random.nextInt(CLOCK_OFFSETS.size())).multipliedBy(random.nextBoolean() ? 1 : -1);
            cluster.nodes.startNode(
                    id,
                    ClockOffsetAgent.createJvmOption(
                            cluster.nodes.getDirectory().resolve(id), offset));
        }
        cluster.waitUntilReady();
        Timing.sleep(NodeConfigs.SWEEP_INTERVAL.plusSeconds(2));
        injection.restartNodes(ids, () -> {});
    }

    void pauseStorageNode() throws IOException {
        injection.pauseNode(injection.getNodeId(), injection::awaitFaultDuration);
    }

    /** The node runs about a tenth of the time, for 6 s. */
    void throttleStorageNode() throws IOException {
        for (int count = 0; count < 30; count++) {
            injection.pauseNode(injection.getNodeId(), () -> Timing.sleep(Duration.ofMillis(180)));
            Timing.sleep(Duration.ofMillis(20));
        }
    }

    /** The pause can outlast the front end's maintenance leases and the grace period. */
    void pauseFrontend() throws IOException {
        injection.pauseNode(frontendId, () -> Timing.sleep(Duration.ofSeconds(random.nextInt(3, 25))));
    }

    void killFrontendAtRandomStep() throws IOException {
        killFrontendInPush(random.nextInt(MAX_TRANSFERS_PER_PUSH));
    }

    /** Lets {@code transferCount} socket reads pass between the front end and storage, and then kills the front end. */
    boolean killFrontendInPush(int transferCount) throws IOException {
        Supplier<Response> push = injection.probes().preparePush(frontendId);
        AtomicInteger remainingCount = new AtomicInteger(transferCount);
        cluster.network.setFilter((sender, receiver, _) ->
                (!sender.equals(frontendId) && !receiver.equals(frontendId)) || remainingCount.getAndDecrement() > 0);
        CompletableFuture<Response> response = CompletableFuture.supplyAsync(push, Thread::startVirtualThread);
        Timing.waitUntil(
                "the push ends or is blocked", Probes.TIMEOUT, () -> response.isDone() || remainingCount.get() < 0);
        injection.restartNodes(List.of(frontendId), () -> {
            cluster.network.resetConnections();
            cluster.network.setFilter(ProxyNetwork.Filter.NONE);
        });
        return response.join().hasSucceeded();
    }
}
