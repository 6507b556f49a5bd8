package dev.packtable.cluster.simulation;

import dev.packtable.cluster.client.RemovalRisk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Draws faults within the fault model: any number of nodes may stop or be cut off, but one at a time loses data. */
final class FaultInjector {
    private static final int MAX_NODE_COUNT = 6;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Map<SimulatedNode, Runnable> diskImages = new HashMap<>();
    private final List<Consumer<SimulatedNode>> faults = List.of(
            this::crash,
            this::crash,
            this::pause,
            this::isolate,
            this::cutLinks,
            this::degradeNetwork,
            this::slowDisk,
            this::saveOrRollBackDisk,
            this::saveOrRollBackDisk,
            node -> loseData(node, node::emptyDisk),
            node -> loseData(node, () -> replaceMachine(node)),
            this::loseTableFile,
            this::changeMembership,
            this::injectRareFault);
    private SimulatedNode nodeWithLostData;

    /** The last process of the machine that was last replaced. */
    private SimulatedProcess replacedProcess;

    FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.simulation;
    }

    void injectFault() {
        simulation.pickRandom(faults).accept(simulation.pickRandom(cluster.nodes));
    }

    /** The fault lasts long enough for the node to give up its leaderships. */
    void injectGrayFault() {
        Runnable undo = simulation
                .pickRandom(List.of(GrayFault.values()))
                .inject(cluster, simulation.pickRandom(cluster.nodes), Workload.getClientIds());
        simulation.schedule(simulation.random.nextLong(Duration.ofSeconds(8).toNanos()), undo);
    }

    void injectMetadataStorageFault() {
        SimulatedNode node = simulation.pickRandom(cluster.nodes);
        if (simulation.random.nextBoolean()) {
            node.stateThreadDelayNanos += 200_000_000;
            scheduleUndo(() -> node.stateThreadDelayNanos -= 200_000_000);
        } else if (node.isRunning()) {
            crash(node);
            node.dropCheckpointsUnlessFinalized();
        }
    }

    /** Most faults are short, but some last until the node is declared dead. */
    private void scheduleUndo(Runnable undo) {
        Duration maximum = simulation.random.nextInt(6) == 0
                ? SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(2)
                : Duration.ofSeconds(3);
        simulation.schedule(simulation.random.nextLong(maximum.toNanos()), undo);
    }

    private void crash(SimulatedNode node) {
        node.kill();
        scheduleUndo(node::start);
    }

    private void pause(SimulatedNode node) {
        node.process.pause();
        scheduleUndo(node.process::resume);
    }

    private void isolate(SimulatedNode node) {
        cluster.isolateFromNodes(node);
        scheduleUndo(cluster.network::heal);
    }

    private void cutLinks(SimulatedNode node) {
        cluster.network.cutOneWay(node.id, simulation.pickRandom(cluster.getNodesExcept(node)).id);
        cluster.network.cutOneWay(simulation.pickRandom(Workload.getClientIds()), node.id);
        cluster.network.cutOneWay(node.id, simulation.pickRandom(Workload.getClientIds()));
        scheduleUndo(cluster.network::heal);
    }

    private void degradeNetwork(SimulatedNode unused) {
        cluster.network.faultProbability = 0.05;
        scheduleUndo(cluster.network::heal);
    }

    private void slowDisk(SimulatedNode node) {
        SimulatedStore store = simulation.random.nextBoolean() ? node.raftStore : node.contentStore;
        store.syncNanos += 300_000_000;
        scheduleUndo(() -> store.syncNanos -= 300_000_000);
    }

    private void replaceMachine(SimulatedNode node) {
        node.replaceMachine();
        replacedProcess = node.process;
    }

    /** An old disk in a new machine that has not started rolls back the watermarks too, which is outside the fault model. */
    private void saveOrRollBackDisk(SimulatedNode node) {
        Runnable restoreImage = diskImages.put(node, node.takeImage(false));
        if (restoreImage != null && !node.process.equals(replacedProcess)) {
            loseData(node, restoreImage);
        }
    }

    /** A store loses the writes that one peer has missed and keeps later ones, while the other nodes crash. */
    private void loseTableFile(SimulatedNode node) {
        SimulatedStore store = simulation.random.nextBoolean() ? node.raftStore : node.contentStore;
        SimulatedNode stale = simulation.pickRandom(cluster.getNodesExcept(node));
        store.flush();
        loseData(node, () -> {
            stale.kill();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));
            cluster.getNodesExcept(node).forEach(SimulatedNode::kill);
            store.flush();
            simulation.runFor(Duration.ofMillis(simulation.random.nextInt(3000)));
            node.kill();
            store.loseLastTableFile();
            stale.start();
            cluster.nodes.forEach(other -> scheduleUndo(other::start));
        });
    }

    private void loseData(SimulatedNode node, Runnable loss) {
        if (nodeWithLostData == null || nodeWithLostData.equals(node) || hasRecovered(nodeWithLostData)) {
            nodeWithLostData = node;
            loss.run();
            scheduleUndo(node::start);
        }
    }

    /** A node reports that it has caught up a moment before that is on its disk. */
    private boolean hasRecovered(SimulatedNode node) {
        if (!node.isCaughtUp()) {
            return false;
        }
        simulation.runFor(Duration.ofSeconds(2));
        return true;
    }

    private void changeMembership(SimulatedNode node) {
        if (cluster.nodes.size() < MAX_NODE_COUNT && simulation.random.nextBoolean()) {
            cluster.addNode();
        } else {
            // It is refused if too few nodes would be left, and may time out. Neither matters here.
            var _ = cluster.client.admin.removeNode(cluster.client.process, node.id, Set.of(RemovalRisk.FEWER_ZONES));
        }
    }

    private void injectRareFault(SimulatedNode unused) {
        if (simulation.random.nextInt(3) > 0) {
            cluster.nodes.forEach(this::crash);
            return;
        }
        // Enough for a snapshot, which lagging and new replicas must then install.
        for (int count = 0; count < 900; count++) {
            var _ = cluster.client.startPut("x".repeat(400));
        }
    }
}
