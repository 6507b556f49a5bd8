package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tablets move off a node, and their destination crashes. The source remains one of their three voters. */
class MoveSourceReadinessTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final SimulatedNode source = cluster.getNode(cluster.initialMap
            .getTablet(SimulatedCluster.METADATA_GROUP_ID)
            .getReplicas()
            .getFirst());
    private final SimulatedNode destination = cluster.addNodeInZoneOf(source);

    MoveSourceReadinessTest() {
        cluster.client.putValue("before");
        cluster.runUntilConverged(3);
        var _ = cluster.client.admin.removeNode(cluster.client.process, source.id);
        cluster.simulation.runUntil(
                "the destination has a Raft replica",
                () -> destination.getReport().getReplicasList().stream()
                        .anyMatch(replica -> replica.getTabletId() == SimulatedCluster.METADATA_GROUP_ID));
        destination.kill();
        source.kill();
    }

    @Test
    void emptiedSourceIsNotReadyUntilTheMoveEnds() {
        source.emptyDisk();
        source.start();
        cluster.simulation.runFor(Duration.ofSeconds(6));

        assertThat(source.getReport().getReady()).isFalse();

        destination.start();
        cluster.pollUntil("the source is ready", () -> source.getReport().getReady());
        cluster.getNodesExcept(source).getFirst().kill();
        assertThat(cluster.client.getValue()).isEqualTo("before");
    }

    @Test
    void intactSourceIsReadyDuringTheMove() {
        source.start();
        cluster.simulation.runFor(Duration.ofSeconds(6));

        assertThat(source.getReport().getReady()).isTrue();
    }
}
