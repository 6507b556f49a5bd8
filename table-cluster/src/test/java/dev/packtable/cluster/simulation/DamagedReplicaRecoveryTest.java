package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The recovery of a content tablet keeps every cell of which a reachable replica has a good copy. */
class DamagedReplicaRecoveryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode first = cluster.nodes.get(0);
    private final SimulatedNode second = cluster.nodes.get(1);
    private final SimulatedNode lost = cluster.nodes.get(2);

    private List<Cell> writeToAllReplicas(int cellCount) {
        List<Cell> cells = client.writeNewCells(cellCount);
        cluster.assertFullyReplicated(cells);
        return cells;
    }

    /** The node loses its last write, and keeps all earlier ones. */
    private void rollBackContentStore(SimulatedNode node) {
        Runnable restoreImage = node.contentStore.takeImage(false);
        client.writeNewCells(10);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        node.kill();
        restoreImage.run();
    }

    /** Background repair is suspended, since anti-entropy and the scrubber would exchange some of the cells. */
    private void restartWithoutLostNode() {
        cluster.network.interceptor = (_, request) -> request.getBackground() ? Duration.ofDays(1) : Duration.ZERO;
        lost.kill();
        first.start();
        second.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private void recoverTablets() {
        List<Long> tabletIds = client.collectNodeReports().listTabletsWithoutQuorum();
        assertThat(tabletIds).isNotEmpty();
        tabletIds.forEach(tabletId -> client.await(client.admin.recoverTablet(client.process, tabletId)));
    }

    private List<Cell> writeCellsThatOnlyDamagedReplicaKeeps() {
        first.kill();
        List<Cell> cells = client.writeNewCells(20);
        rollBackContentStore(second);
        restartWithoutLostNode();
        assertThat(cells).noneMatch(first::hasCell).allMatch(second::hasCell);
        return cells;
    }

    @Test
    void intactSurvivorGetsTheWritesThatItMissed() {
        List<Cell> cells = writeCellsThatOnlyDamagedReplicaKeeps();

        recoverTablets();

        client.assertRowsReadable(cells);
    }

    /** The cells fill several pages of a scan, and every other one is missing from each replica. */
    @Test
    void damagedReplicasAreMerged() {
        List<Cell> cells = writeToAllReplicas(5000);
        rollBackContentStore(first);
        rollBackContentStore(second);
        for (int index = 0; index < cells.size(); index++) {
            cluster.nodes.get(index % 2).contentStore.entries.remove(SimulatedNode.encodeKey(cells.get(index)));
        }
        restartWithoutLostNode();

        recoverTablets();

        client.assertRowsReadable(cells);
    }

    @Test
    void survivorKeepsGoodCopiesAndGetsThoseThatItLacks() {
        List<Cell> cells = writeToAllReplicas(20);
        rollBackContentStore(second);
        first.kill();
        cells.subList(0, 10).forEach(first::corruptCell);
        cells.subList(10, 20).forEach(second::corruptCell);
        restartWithoutLostNode();

        recoverTablets();

        assertThat(cells).allMatch(first::hasGoodCopy);
    }

    @Test
    void recoveryIsRefusedWhileTheSurvivorCannotStoreTheCells() {
        first.freeDiskBytes = 0;
        List<Cell> cells = writeCellsThatOnlyDamagedReplicaKeeps();

        assertThatThrownBy(this::recoverTablets)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContainingAll(second.id, "the disk is full");

        first.freeDiskBytes = SimulatedNode.DISK_BYTES;
        recoverTablets();
        client.assertRowsReadable(cells);
    }
}
