package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The recovery of a metadata tablet cancels earlier deletes, even in a content tablet that has lost no replica. */
class DeletionFenceTest {
    private static final Duration MESSAGE_DELAY = Duration.ofMinutes(1);

    private final SimulatedCluster cluster = new SimulatedCluster(1, 6, 4);
    private final SimulatedClient client = cluster.client;
    private final TabletMap map = cluster.runUntilConverged(TabletMap.REPLICATION_FACTOR);
    private final List<String> lostIds =
            map.getTablet(SimulatedCluster.METADATA_GROUP_ID).getReplicas().subList(0, 2);
    private final Cell cell = client.writeNewCells(50).stream()
            .filter(written -> Collections.disjoint(getTablet(written).getReplicas(), lostIds))
            .findFirst()
            .orElseThrow();
    private final List<CellKey> keys = List.of(cell.key());
    private final List<SimulatedNode> replicas =
            getTablet(cell).getReplicas().stream().map(cluster::getNode).toList();

    @Test
    void pausedClientDeletesNothing() {
        long fence = client.content.getDeletionFence();
        recoverMetadata();

        assertThatThrownBy(() -> client.await(client.content.delete(client.process, keys, fence)))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("was recovered");
        assertThat(replicas).allMatch(node -> node.hasCell(cell));
    }

    @Test
    void delayedRequestDeletesNothing() {
        cluster.network.interceptor =
                (_, request) -> request.getWriteCells().getDeletedKeysCount() > 0 ? MESSAGE_DELAY : Duration.ZERO;
        assertThatThrownBy(() -> client.deleteCells(keys)).isInstanceOf(UnavailableException.class);
        recoverMetadata();

        cluster.simulation.runFor(MESSAGE_DELAY);

        assertThat(replicas).allMatch(node -> node.hasCell(cell));
    }

    @Test
    void hintFromBeforeTheRecoveryDeletesNothing() {
        SimulatedNode hintHolder = replicas.getFirst();
        cluster.getNodesExcept(hintHolder).forEach(node -> cluster.network.cutBothWays(client.id, node.id));
        cluster.network.interceptor = (_, request) -> request.hasPullHints() ? Duration.ofDays(1) : Duration.ZERO;
        assertThatThrownBy(() -> client.deleteCells(keys)).isInstanceOf(UnavailableException.class);
        assertThat(hintHolder.hasCell(cell)).isFalse();
        cluster.network.heal();
        recoverMetadata();

        cluster.network.interceptor = (_, _) -> Duration.ZERO;
        cluster.simulation.runFor(Duration.ofSeconds(30));

        client.assertCellsReadable(List.of(cell));
    }

    @Test
    void hintFromAfterTheRecoveryIsApplied() {
        recoverMetadata();
        cluster.network.cutBothWays(client.id, replicas.getFirst().id);

        client.deleteCells(keys);
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(replicas).noneMatch(node -> node.hasCell(cell));
    }

    private Tablet getTablet(Cell written) {
        return map.getContentTablet(ByteString.copyFrom(SimulatedNode.encodeKey(written)));
    }

    private void recoverMetadata() {
        lostIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
        for (long tabletId : client.collectNodeReports().listTabletsWithoutQuorum()) {
            client.await(client.admin.recoverTablet(client.process, tabletId));
        }
    }
}
