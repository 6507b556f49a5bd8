package dev.packtable.cluster.simulation;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongBiFunction;

/** Faults that leave a node running. */
enum GrayFault {
    /** A write takes 400 ms, as with two syncs of 200 ms. */
    SLOW_DISK,
    /** The process runs for 20 ms of every 200. */
    SLOW_CPU,
    /** Everything that the node sends arrives 100 ms late. */
    LINK_DELAY,
    CUT_FROM_CLIENTS;

    private static final long SYNC_DELAY_NANOS = Duration.ofMillis(400).toNanos();

    /** Returns the action that ends the fault. */
    Runnable inject(SimulatedCluster cluster, SimulatedNode node, List<String> clientIds) {
        AtomicBoolean active = new AtomicBoolean(true);
        switch (this) {
            case SLOW_DISK -> {
                addSyncDelay(node, SYNC_DELAY_NANOS);
                return () -> addSyncDelay(node, -SYNC_DELAY_NANOS);
            }
            case SLOW_CPU -> throttle(cluster.simulation, node.process, active);
            case LINK_DELAY -> {
                ToLongBiFunction<String, String> base = cluster.network.linkDelayNanos;
                cluster.network.linkDelayNanos = (sourceId, targetId) -> base.applyAsLong(sourceId, targetId)
                        + (active.get() && sourceId.equals(node.id) ? 100_000_000 : 0);
            }
            case CUT_FROM_CLIENTS -> {
                clientIds.forEach(clientId -> cluster.network.cutBothWays(clientId, node.id));
                return cluster.network::heal;
            }
        }
        return () -> active.set(false);
    }

    private static void addSyncDelay(SimulatedNode node, long delayNanos) {
        node.raftStore.syncNanos += delayNanos;
        node.contentStore.syncNanos += delayNanos;
    }

    private static void throttle(Simulation simulation, SimulatedProcess process, AtomicBoolean active) {
        if (active.get()) {
            process.pause();
            simulation.schedule(180_000_000, process::resume);
            simulation.schedule(200_000_000, () -> throttle(simulation, process, active));
        }
    }
}
