package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.table.Cell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which each node has more peers than it pings per second. */
class LargeClusterTest {
    private static final int CLUSTER_SIZE = 30;

    private final SimulatedCluster cluster = new SimulatedCluster(1, CLUSTER_SIZE, 2 * CLUSTER_SIZE);
    private final SimulatedNode node = cluster.getNodesExcept(cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID))
            .getFirst();

    @Test
    void idleNodePingsEveryPeerAtTwoPingsPerSecond() {
        List<String> pingedIds = new ArrayList<>();
        cluster.network.interceptor = (targetId, request) -> {
            if (request.getPing().getHeartbeat().getNodeId().equals(node.id)) {
                pingedIds.add(targetId);
            }
            return Duration.ZERO;
        };
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(pingedIds).hasSizeLessThanOrEqualTo(40).containsAll(cluster.initialMap.getPeerIds(node.id));
    }

    @Test
    void runningNodeCopiesTheWritesThatItMissed() {
        cluster.network.cutOneWay(cluster.client.id, node.id);
        List<Cell> cells = cluster.client.writeNewCells(500);
        assertThat(cells).noneMatch(node::hasCell);

        cluster.network.heal();
        cluster.assertFullyReplicated(cells);
    }
}
