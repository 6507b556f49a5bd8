package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.table.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of the replicated table that no other test class shows. */
class KnownTableIssuesTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void recoveryIsRefusedInsideAMinorityPartition() {
        SimulatedClient client = cluster.client;
        SimulatedNode survivor = cluster.findLeader(TabletMap.PLACEMENT_GROUP_ID);
        cluster.isolateFromNodes(survivor);
        cluster.getNodesExcept(survivor).forEach(node -> cluster.network.cutBothWays(client.id, node.id));
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertFixed(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() ->
                                client.await(client.admin.recoverTablet(client.process, TabletMap.PLACEMENT_GROUP_ID)))
                        .hasMessageContaining("quorum"));
    }
}
