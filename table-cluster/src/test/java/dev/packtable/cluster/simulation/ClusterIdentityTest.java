package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.UnavailableException;
import org.junit.jupiter.api.Test;

class ClusterIdentityTest {
    @Test
    void nodeOfAnotherClusterCountsTowardNoQuorum() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedCluster other = new SimulatedCluster(cluster.simulation, 3, 2);
        cluster.client.putValue("old");
        cluster.getNode("node-0").kill();
        cluster.getNode("node-1").kill();
        cluster.network.redirect("node-0", other.network);

        assertThatThrownBy(() -> cluster.client.writeNewCells(10))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("the address belongs to cluster");
        assertThatThrownBy(() -> cluster.client.putValue("value")).isInstanceOf(UnavailableException.class);
        assertThat(cluster.client.collectNodeReports().reports().isReachable("node-0"))
                .isFalse();
        assertThat(other.client.getValue()).isEmpty();
    }
}
