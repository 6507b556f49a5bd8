package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.runtime.Done;
import dev.packtable.table.Cell;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Crashes a node at each of its disk writes during a move or a split, each time in a new cluster. Every node takes its
 * turn, which covers the source, the destination, the other replicas and the placement leader.
 */
class CrashPointTest {
    private static final String SOURCE_ID = "node-0";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void movesOfContentTabletsAndRaftGroupsSurviveEveryCrash(int nodeIndex) {
        int writeIndex = 0;
        while (moveTabletsWithCrash(nodeIndex, writeIndex)) {
            writeIndex++;
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void splitSurvivesEveryCrash(int nodeIndex) {
        int writeIndex = 0;
        while (splitTabletWithCrash(nodeIndex, writeIndex)) {
            writeIndex++;
        }
        assertThat(writeIndex).as("crash points").isGreaterThan(3);
    }

    /** Returns false if the node made at most {@code writeIndex} writes, and so did not crash. */
    private static boolean moveTabletsWithCrash(int nodeIndex, int writeIndex) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedClient client = cluster.client;
        List<Cell> cells = new ArrayList<>(client.writeNewCells(20));
        client.putValue("value");
        cluster.addNode();
        BooleanSupplier hasCrashed = scheduleCrash(cluster, nodeIndex, writeIndex);
        cluster.pollUntil(
                "the destination joins",
                () -> client.collectNodeReports().map().getNodes().size() == 4);

        CompletableFuture<Done> removal = client.admin.removeNode(client.process, SOURCE_ID);
        cluster.pollUntil("the removal ends", () -> {
            cells.addAll(client.writeNewCells(2));
            return removal.isDone();
        });
        client.await(removal);

        cluster.assertFullyReplicated(cells);
        assertThat(cluster.runUntilConverged(3).getHostedTablets(SOURCE_ID)).isEmpty();
        client.assertRowsReadable(cells);
        assertThat(client.getValue()).isEqualTo("value");
        return hasCrashed.getAsBoolean();
    }

    private static boolean splitTabletWithCrash(int nodeIndex, int writeIndex) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        BooleanSupplier hasCrashed = scheduleCrash(cluster, nodeIndex, writeIndex);

        List<Cell> cells = cluster.client.writeNewCells(300);

        cluster.assertFullyReplicated(cells);
        assertThat(cluster.runUntilConverged(3).getTablets())
                .hasSizeGreaterThan(cluster.initialMap.getTablets().size());
        cluster.client.assertRowsReadable(cells);
        return hasCrashed.getAsBoolean();
    }

    /** The node loses the write at {@code writeIndex} and all later pending ones, and restarts after 2 s. */
    static BooleanSupplier scheduleCrash(SimulatedCluster cluster, int nodeIndex, int writeIndex) {
        SimulatedNode node = cluster.nodes.get(nodeIndex);
        AtomicInteger writeCount = new AtomicInteger();
        Runnable countWrite = () -> {
            if (writeCount.getAndIncrement() == writeIndex) {
                node.kill();
                cluster.simulation.schedule(Duration.ofSeconds(2).toNanos(), node::start);
            }
        };
        node.raftStore.beforeSync = countWrite;
        node.contentStore.beforeSync = countWrite;
        return () -> writeCount.get() > writeIndex;
    }
}
