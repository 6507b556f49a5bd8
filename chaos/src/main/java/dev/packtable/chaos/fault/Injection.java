package dev.packtable.chaos.fault;

import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** The targets of one fault, and the steps that faults share. A fault of one storage node hits the first. */
record Injection(
        ChaosCluster cluster,
        Probes probes,
        HistoryFile history,
        RandomGenerator random,
        List<String> storageIds,
        String frontendId) {
    /** Longer than the default request timeout, so that a request cannot succeed by waiting for the fault to end. */
    static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(18);

    void restartNode(Parallel.Task whileDown) throws IOException {
        restartNodes(List.of(getNodeId()), whileDown);
    }

    void restartNodes(List<String> ids, Parallel.Task whileDown) throws IOException {
        cluster.killNodes(ids);
        whileDown.run();
        cluster.startNodes(ids);
    }

    void pauseNode(String id, Parallel.Task whilePaused) throws IOException {
        cluster.nodes.pauseNode(id);
        whilePaused.run();
        cluster.nodes.resumeNode(id);
    }

    /** Afterwards the held bytes are either delivered late or lost with their connections. */
    void blockLinks(BiPredicate<String, String> isBlocked, Parallel.Task whileBlocked) throws IOException {
        setBlockedLinks(isBlocked);
        whileBlocked.run();
        if (random.nextBoolean()) {
            cluster.network.resetConnections();
        }
        cluster.network.setFilter(ProxyNetwork.Filter.NONE);
    }

    void setBlockedLinks(BiPredicate<String, String> isBlocked) {
        cluster.network.setFilter(
                (sender, receiver, _) -> sender.equals(receiver) || !isBlocked.test(sender, receiver));
    }

    void applyFilter(ProxyNetwork.Filter filter, Parallel.Task whileApplied) throws IOException {
        cluster.network.setFilter(filter);
        whileApplied.run();
        cluster.network.setFilter(ProxyNetwork.Filter.NONE);
    }

    /** Sleeps for longer than a leader election. */
    void awaitFaultDuration() {
        Timing.sleep(Duration.ofMillis(random.nextInt(3000, 7000)));
    }

    String createName() {
        return "bulk/" + HexFormat.of().toHexDigits(random.nextInt());
    }

    String getNodeId() {
        return storageIds.getFirst();
    }
}
