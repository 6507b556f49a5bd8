package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.client.RemovalRisk;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Cell;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica has missed a write, one has a corrupt copy of it, and the third is down with the only good copy. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class LastGoodCopyTest {
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final SimulatedNode corrupt;
    private final SimulatedNode stale;
    private final SimulatedNode holder;
    private final List<Cell> cells;
    private final Cell damagedCell;

    LastGoodCopyTest(int clusterVersion) {
        cluster = SimulatedCluster.createAtVersion(clusterVersion);
        client = cluster.client;
        corrupt = cluster.nodes.get(0);
        stale = cluster.nodes.get(1);
        holder = cluster.nodes.get(2);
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

        assertRemovalLosesOnlyDamagedCell(/* acceptsDataLoss= */ false);
    }

    @Test
    void corruptCopyBlocksNoMoveIfAnotherSurvivorHasAGoodOne() {
        holder.start();
        cluster.assertFullyReplicated(cells);
        holder.kill();
        corrupt.corruptCell(damagedCell);
        addReplacement();
        assertThat(cluster.runUntilConverged(3).getHostedTablets(holder.id)).isEmpty();
        cluster.assertFullyReplicated(cells);
    }

    @Test
    void acceptedLossEndsTheWait() {
        assertRemovalLosesOnlyDamagedCell(/* acceptsDataLoss= */ true);
    }

    @Test
    void removedNodeHandsOffItsCopyButNoDeletedCell() {
        assertRemovalLosesOnlyDamagedCell(/* acceptsDataLoss= */ true);
        Cell deletedCell = cells.getLast();
        client.deleteCells(List.of(deletedCell.key()));

        holder.start();

        cluster.pollUntil(
                "the removed node has deleted its cells", () -> cells.stream().noneMatch(holder::hasCell));
        cluster.assertFullyReplicated(List.of(damagedCell));
        assertThat(cluster.nodes).noneMatch(node -> node.hasCell(deletedCell));
    }

    @Test
    void removalWaitsForTheGoodCopyUnlessItsLossIsAccepted() {
        addReplacement();
        CompletableFuture<Done> removal =
                client.admin.removeNode(client.process, holder.id, Set.of(RemovalRisk.FEWER_ZONES));
        cluster.simulation.runFor(SimulatedNode.DEAD_NODE_TIMEOUT.multipliedBy(3));
        assertThat(removal).isNotDone();
        corrupt.emptyDisk();
        corrupt.start();

        holder.start();

        client.await(removal);
        cluster.assertFullyReplicated(cells);
    }

    private void assertRemovalLosesOnlyDamagedCell(boolean acceptsDataLoss) {
        addReplacement();
        client.await(client.admin.removeNode(
                client.process,
                holder.id,
                acceptsDataLoss ? Set.of(RemovalRisk.values()) : Set.of(RemovalRisk.FEWER_ZONES)));

        cluster.assertFullyReplicated(cells.subList(1, cells.size()));
        assertThatThrownBy(() -> client.assertCellsReadable(cells)).isInstanceOf(DataLossException.class);
    }
}
