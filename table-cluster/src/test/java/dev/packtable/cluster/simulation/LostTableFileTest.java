package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.storage.Batch;
import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node misses a write, and another loses it but keeps its later writes. The only node that has it is down. */
class LostTableFileTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode damaged = cluster.nodes.get(0);
    private final SimulatedNode intact = cluster.nodes.get(1);
    private final SimulatedNode stale = cluster.nodes.get(2);

    private void loseRecentWrites(SimulatedStore store) {
        damaged.kill();
        intact.kill();
        var _ = store.open(damaged.id, new SimulatedProcess(cluster.simulation)).write(new Batch());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        store.loseLastTableFile();
        damaged.start();
        stale.start();
    }

    @Test
    void nodeWithShortenedLogDoesNotVote() {
        client.putValue("old");
        damaged.kill();
        damaged.start();
        cluster.runUntilCaughtUp();
        stale.kill();
        client.putValue("new");
        loseRecentWrites(damaged.raftStore);

        SimulatedClient newClient = new SimulatedClient(cluster, "other");
        assertThatThrownBy(newClient::getValue).isInstanceOf(UnavailableException.class);
        intact.start();
        cluster.runUntilCaughtUp();
        assertThat(newClient.getValue()).isEqualTo("new");
    }

    @Test
    void nodeWithMissingCellsLeavesReadQuorum() {
        damaged.kill();
        damaged.start();
        cluster.runUntilCaughtUp();
        stale.kill();
        List<Cell> cells = client.writeNewCells(20);
        loseRecentWrites(damaged.contentStore);

        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(UnavailableException.class);
        intact.start();
        cluster.runUntilCaughtUp();
        assertThat(cells).allMatch(damaged::hasCell);
    }

    /** Release 0.2.0 could leave such a store, whose write chain is intact. */
    @Test
    void nodeWithMissingLogEntryRebuildsItsRaftStore() {
        client.putValue("old");
        client.putValue("new");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        damaged.kill();
        byte[] entryPrefix = {2, 0, 0, 0, 0, 0, 0, 0, (byte) SimulatedCluster.METADATA_GROUP_ID};
        damaged.raftStore.entries.tailMap(entryPrefix, true).pollFirstEntry();
        damaged.start();
        cluster.runUntilCaughtUp();

        intact.kill();
        assertThat(client.getValue()).isEqualTo("new");
    }
}
