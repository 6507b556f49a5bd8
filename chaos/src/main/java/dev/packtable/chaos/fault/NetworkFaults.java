package dev.packtable.chaos.fault;

import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Blocked, slow and corrupting links. */
final class NetworkFaults {
    private final Injection injection;
    private final ChaosCluster cluster;
    private final RandomGenerator random;
    private final List<String> storageIds;
    private final String frontendId;

    NetworkFaults(Injection injection) {
        this.injection = injection;
        cluster = injection.cluster();
        random = injection.random();
        storageIds = injection.storageIds();
        frontendId = injection.frontendId();
    }

    void partitionBothWays() throws IOException {
        Set<String> minority = Set.of(injection.getNodeId(), frontendId);
        injection.blockLinks(
                (sender, receiver) -> minority.contains(sender) != minority.contains(receiver),
                injection::awaitFaultDuration);
    }

    void partitionOneWay() throws IOException {
        boolean isInbound = random.nextBoolean();
        injection.blockLinks(
                (sender, receiver) -> injection.getNodeId().equals(isInbound ? receiver : sender),
                injection::awaitFaultDuration);
    }

    /** The node keeps its leaderships, since it still reaches the other storage nodes. */
    void cutNodeFromFrontends() throws IOException {
        injection.blockLinks(
                (sender, receiver) -> List.of(sender, receiver).contains(injection.getNodeId())
                        && ChaosCluster.isStorageNode(sender) != ChaosCluster.isStorageNode(receiver),
                () -> Timing.sleep(Injection.LONG_FAULT_DURATION));
    }

    void blockRandomLinks() throws IOException {
        List<String> ids = cluster.listNodeIds();
        for (int round = 0; round < 5; round++) {
            Set<List<String>> links = ids.stream()
                    .flatMap(sender -> ids.stream().map(receiver -> List.of(sender, receiver)))
                    .filter(_ -> random.nextInt(6) == 0)
                    .collect(Collectors.toSet());
            injection.blockLinks(
                    (sender, receiver) -> links.contains(List.of(sender, receiver)),
                    () -> Timing.sleep(Duration.ofMillis(random.nextInt(500, 3000))));
        }
    }

    void loseQuorum() throws IOException {
        injection.blockLinks(
                (sender, receiver) -> ChaosCluster.isStorageNode(sender) && ChaosCluster.isStorageNode(receiver),
                () -> injection.history().recordOperation("test", new Request.LoseQuorum(), () -> {
                    injection.awaitFaultDuration();
                    return Response.OK;
                }));
    }

    /** Blocks a front end's links to storage until a burst has overflowed its queues, and then lets it serve the rest. */
    void overloadFrontend() throws IOException {
        List<Supplier<Response>> burst = injection.probes().prepareBurst(injection.createName());
        AtomicInteger refusedCount = new AtomicInteger();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            injection.blockLinks((sender, _) -> sender.equals(NodeConfigs.DEFAULT_FRONTEND_ID), () -> {
                burst.forEach(request -> executor.execute(() -> {
                    if (request.get().outcome() == Outcome.REFUSED) {
                        refusedCount.incrementAndGet();
                    }
                }));
                Timing.waitUntil("a request of the burst is refused", Probes.TIMEOUT, () -> refusedCount.get() > 0);
                injection.awaitFaultDuration();
            });
        }
        Progress.log("%d of %d requests of a burst were refused", refusedCount.get(), burst.size());
    }

    void delayLinks() throws IOException {
        List<String> slowIds = storageIds.subList(0, random.nextInt(1, 3));
        int maxDelayMillis = random.nextInt(20, 600);
        injection.applyFilter(
                (sender, receiver, _) -> {
                    if (slowIds.contains(sender) || slowIds.contains(receiver)) {
                        Timing.sleep(
                                Duration.ofMillis(ThreadLocalRandom.current().nextInt(maxDelayMillis)));
                    }
                    return true;
                },
                injection::awaitFaultDuration);
    }

    /** The node returns bad chunks that no checksum on its own disk can detect, as with faulty memory. */
    void corruptReplies() throws IOException {
        injection.applyFilter(
                (sender, receiver, data) -> {
                    if (sender.equals(injection.getNodeId()) && !ChaosCluster.isStorageNode(receiver)) {
                        DiskDamage.flipMarkedBits(data, () -> true);
                    }
                    return true;
                },
                injection::awaitFaultDuration);
    }
}
