package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.KnownIssue;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    /** Returns a cluster whose fastest seed, node-0, has been replaced by a node of another cluster. */
    private static SimulatedCluster createClusterWithForeignSeed() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedCluster other = new SimulatedCluster(cluster.simulation, 3, 2);
        cluster.client.putValue("value");
        cluster.getNode("node-0").kill();
        cluster.network.redirect("node-0", other.network);
        cluster.network.interceptor = (targetId, _) -> Duration.ofMillis(targetId.equals("node-0") ? 0 : 20);
        return cluster;
    }

    @Test
    void newClientJoinsClusterOfMostSeeds() {
        SimulatedCluster cluster = createClusterWithForeignSeed();
        assertThat(new SimulatedClient(cluster, "new").getValue()).isEqualTo("value");
    }

    @Test
    void newClientWaitsWhileSeedsAreTied() {
        SimulatedCluster cluster = createClusterWithForeignSeed();
        cluster.getNode("node-1").kill();
        SimulatedClient client = new SimulatedClient(cluster, "new");
        assertThatThrownBy(client::getValue)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("too few seeds agree");

        cluster.getNode("node-1").start();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(client.getValue()).isEqualTo("value");
    }

    @Test
    void newNodeJoinsClusterOfMostSeeds() {
        SimulatedCluster cluster = createClusterWithForeignSeed();
        SimulatedNode added = cluster.addNode();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.client.collectNodeReports().reports().isReachable(added.id))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a process has no record of its cluster, and one seed must suffice",
            withExceptions = KnownIssue.class)
    void newClientRefusesOtherClusterWhileAllItsSeedsAreDown() {
        SimulatedCluster cluster = createClusterWithForeignSeed();
        cluster.nodes.forEach(SimulatedNode::kill);
        assertFixed(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(new SimulatedClient(cluster, "new")::getValue)
                        .isInstanceOf(UnavailableException.class));
    }
}
