package dev.packtable.cluster.simulation;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.KnownIssue;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void emptiedNodeThatTwoClustersDialHarmsNeither(int busierIndex) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedCluster other = new SimulatedCluster(cluster.simulation, 3, 2);
        List<SimulatedCluster> clusters = List.of(cluster, other);
        IntStream.range(0, 20).forEach(index -> clusters.get(busierIndex).client.putValue("value " + index));
        cluster.client.putValue("own");
        other.client.putValue("other");
        other.getNode("node-0").kill();
        SimulatedNode emptied = cluster.getNode("node-0");
        emptied.emptyDisk();
        // Slow answers from its seeds keep the node without a cluster ID while both clusters ping it.
        cluster.network.interceptor = (targetId, _) -> Duration.ofMillis(targetId.equals("node-0") ? 0 : 1500);
        emptied.start();
        other.network.redirect("node-0", cluster.network);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.network.interceptor = (_, _) -> Duration.ZERO;

        assertThat(cluster.client.getValue()).isEqualTo("own");
        assertThat(other.client.getValue()).isEqualTo("other");
        cluster.runUntilCaughtUp();
    }

    @Test
    void nodeWithoutClusterIdDoesNotDiscreditItsNamesakeInAnotherCluster() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedCluster other = new SimulatedCluster(cluster.simulation, 3, 2);
        cluster.client.putValue("value");
        SimulatedNode namesake = cluster.getNode("node-0");
        SimulatedProcess process = namesake.process;
        other.getNode("node-1").kill();
        other.network.redirect("node-1", cluster.network);
        other.getNode("node-0").emptyDisk();

        other.getNode("node-0").start();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(process.isKilled())
                .as("whether the node discarded its stores")
                .isFalse();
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
        SimulatedClient client = new SimulatedClient(cluster, "new");
        // A read would also fail after the adoption, unless the foreign seed leads its partition. This needs only the
        // map.
        assertFixed(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> client.await(client.metadata.getClusterVersion(client.process)))
                        .isInstanceOf(UnavailableException.class));
    }
}
