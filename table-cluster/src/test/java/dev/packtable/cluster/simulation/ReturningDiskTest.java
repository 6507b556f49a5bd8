package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.storage.SequencedStore.Origin;
import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node gets its disk back after it has run with an empty one. */
class ReturningDiskTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;

    /** Returns the action that puts the disk of {@code node} back. */
    private Runnable startWithEmptyDisk(SimulatedNode node) {
        node.kill();
        Runnable restoreDisk = node.takeImage(false);
        node.emptyDisk();
        node.start();
        return restoreDisk;
    }

    @Test
    void twoDisksThatReturnLoseNothing() {
        SimulatedNode stale = cluster.getNode("node-0");
        stale.kill();
        client.putValue("acknowledged");
        List<Cell> cells = client.writeNewCells(20);
        List<SimulatedNode> others = cluster.getNodesExcept(stale);
        List<Runnable> diskRestores =
                others.stream().map(this::startWithEmptyDisk).toList();
        stale.start();
        cluster.simulation.runFor(Duration.ofSeconds(15));

        diskRestores.forEach(Runnable::run);
        others.forEach(SimulatedNode::start);

        assertThat(client.getValue()).isEqualTo("acknowledged");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }
        cluster.assertFullyReplicated(cells);
        assertThat(client.mayValueBeReverted()).isFalse();
    }

    @Test
    void olderCopyOfAReturnedDiskHasLostWrites() {
        SimulatedNode node = cluster.getNode("node-0");
        Runnable restoreOlderCopy = node.takeImage(false);
        client.putValue("value");
        Runnable restoreDisk = startWithEmptyDisk(node);
        cluster.runUntilCaughtUp();

        restoreOlderCopy.run();
        assertThat(node.raftStore.open(node.id, node.process).getOrigin()).isEqualTo(Origin.LOST_WRITES);
        restoreDisk.run();
        assertThat(node.raftStore.open(node.id, node.process).getOrigin()).isEqualTo(Origin.INTACT);
        node.start();
        cluster.runUntilConverged(3);
        restoreDisk.run();
        assertThat(node.raftStore.open(node.id, node.process).getOrigin()).isEqualTo(Origin.LOST_WRITES);
    }

    @Test
    void startWithoutDiskDoesNotHideThatAMachineWasRestored() {
        SimulatedNode node = cluster.getNode("node-0");
        Runnable restoreMachine = node.takeImage(true);
        client.putValue("value");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        restoreMachine.run();
        Runnable restoreDisk = startWithEmptyDisk(node);
        cluster.runUntilConverged(3);

        restoreDisk.run();

        assertThat(node.raftStore.open(node.id, node.process).getOrigin()).isEqualTo(Origin.LOST_WRITES);
    }

    @Test
    void diskThatReturnsDoesNotVoteForTheOneThatReplacedIt() {
        SimulatedNode node = cluster.getNode("node-0");
        SimulatedNode stale = cluster.getNode("node-1");
        SimulatedNode witness = cluster.getNode("node-2");
        client.putValue("old");
        Runnable restoreDisk = startWithEmptyDisk(node);
        cluster.runUntilConverged(3);
        stale.kill();
        client.putValue("new");
        witness.kill();

        restoreDisk.run();
        node.start();
        stale.start();

        assertThatThrownBy(new SimulatedClient(cluster, "new")::getValue).isInstanceOf(UnavailableException.class);
        witness.start();
        cluster.runUntilConverged(3);
        assertThat(client.getValue()).isEqualTo("new");
    }
}
