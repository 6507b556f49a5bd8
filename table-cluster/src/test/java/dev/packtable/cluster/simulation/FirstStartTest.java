package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstStartTest {
    /** Every node loses its Raft store's write at {@code writeIndex}, and all later ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void clusterFormsAfterEveryNodeCrashedInItsFirstWrites(int writeIndex) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        cluster.nodes.forEach(SimulatedNode::replaceMachine);
        for (SimulatedNode node : cluster.nodes) {
            AtomicInteger writeCount = new AtomicInteger();
            node.raftStore.beforeSync = () -> {
                if (node.isRunning() && writeCount.getAndIncrement() == writeIndex) {
                    node.kill();
                    cluster.simulation.schedule(Duration.ofSeconds(2).toNanos(), node::start);
                }
            };
            node.start();
        }

        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.runUntilCaughtUp();

        SimulatedClient client = new SimulatedClient(cluster, "new");
        client.putValue("value");
        assertThat(client.getValue()).isEqualTo("value");
    }
}
