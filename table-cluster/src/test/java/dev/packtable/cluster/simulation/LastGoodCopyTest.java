package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica has missed a write, one has a corrupt copy of it, and the third is down with the only good copy. */
class LastGoodCopyTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedClient client = cluster.client;
    private final SimulatedNode corrupt = cluster.nodes.get(0);
    private final SimulatedNode stale = cluster.nodes.get(1);
    private final SimulatedNode holder = cluster.nodes.get(2);
    private final List<Cell> cells;
    private final Cell damagedCell;

    LastGoodCopyTest() {
        stale.kill();
        cells = client.writeNewCells(20);
        damagedCell = cells.getFirst();
        holder.kill();
        corrupt.corruptCell(damagedCell);
        stale.start();
    }

    private SimulatedNode addReplacement() {
        SimulatedNode destination = cluster.addNode();
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(4));
        return destination;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedNodeSuppliesItsCopyWhenItReturns(boolean isCorruptDiskReplaced) {
        SimulatedNode destination = addReplacement();
        assertThat(cells.subList(1, cells.size())).allMatch(stale::hasGoodCopy).allMatch(destination::hasGoodCopy);
        assertThat(stale.getReport().getReady()).isTrue();
        if (isCorruptDiskReplaced) {
            corrupt.emptyDisk();
            corrupt.start();
        }

        holder.start();

        cluster.assertFullyReplicated(cells);
    }

    @Test
    void cellIsUnavailableButNeitherLostNorAbsent() {
        addReplacement();

        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isInstanceOf(UnavailableException.class);
        corrupt.kill();
        assertThatThrownBy(() -> client.assertRowsReadable(cells)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void hintIsKeptUntilTheGoodCopyIsReachable() {
        cluster.network.interceptor = (targetId, request) ->
                targetId.equals(holder.id) && request.hasPullHints() ? Duration.ofDays(1) : Duration.ZERO;
        cluster.simulation.runFor(Duration.ofSeconds(10));

        holder.start();

        cluster.pollUntil("the stale replica has the cell", () -> stale.hasGoodCopy(damagedCell));
    }

    @Test
    void cellThatIsCorruptOnEveryReplicaBlocksNoMove() {
        holder.corruptCell(damagedCell);
        holder.start();

        assertRemovalLosesOnlyDamagedCell();
    }

    @Test
    void removalOfTheDeadNodeEndsTheWait() {
        assertRemovalLosesOnlyDamagedCell();
    }

    @Test
    void removedNodeHandsOffItsCopyButNoDeletedCell() {
        assertRemovalLosesOnlyDamagedCell();
        Cell deletedCell = cells.getLast();
        client.await(client.content.delete(client.process, List.of(deletedCell.key())));

        holder.start();

        cluster.pollUntil(
                "the removed node has deleted its cells", () -> cells.stream().noneMatch(holder::hasCell));
        cluster.assertFullyReplicated(List.of(damagedCell));
        assertThat(cluster.nodes).noneMatch(node -> node.hasCell(deletedCell));
    }

    @Test
    @ExpectedToFail(value = "a cell that no replica lists looks deleted", withExceptions = DataLossException.class)
    void removedNodeHandsOffItsCopyAfterTheCorruptDiskIsReplaced() {
        assertRemovalLosesOnlyDamagedCell();
        corrupt.emptyDisk();
        corrupt.start();
        cluster.runUntilCaughtUp();

        holder.start();

        cluster.pollUntil(
                "the removed node has deleted its cells", () -> cells.stream().noneMatch(holder::hasCell));
        client.assertCellsReadable(cells);
    }

    private void assertRemovalLosesOnlyDamagedCell() {
        addReplacement();
        client.await(client.admin.removeNode(client.process, holder.id));

        cluster.assertFullyReplicated(cells.subList(1, cells.size()));
        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isInstanceOf(DataLossException.class);
    }
}
