package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.DataLossException;
import dev.packtable.table.ExpectedCells;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults during the bulk read of one run of adjacent cells. */
class BulkReadTest {
    private static final int RUN_CELL_COUNT = 16;

    private record SentRead(SimulatedNode node, int keyCount) {}

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final List<Cell> cells =
            TestCells.createCells(simulation.random, TestCells.createBytes(simulation.random, 4), RUN_CELL_COUNT, 100);
    private final List<SentRead> reads = new ArrayList<>();

    @BeforeEach
    void writeRun() {
        client.await(client.content.write(client.process, cells));
        simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void runTakesOneRequest() {
        readRun(_ -> {}, Duration.ZERO);

        assertThat(reads).extracting(SentRead::keyCount).containsExactly(RUN_CELL_COUNT);
    }

    @Test
    void corruptCopyIsReadElsewhereAndRewrittenAlthoughItsArrayIsReused() {
        Cell corrupt = cells.get(7);
        readRun(node -> node.corruptCell(corrupt), Duration.ZERO);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(reads).extracting(SentRead::keyCount).containsExactly(RUN_CELL_COUNT, 1);
        assertThat(cluster.nodes).allMatch(node -> node.hasGoodCopy(corrupt));
    }

    @Test
    void runWithoutGoodCopyOfOneCellIsLost() {
        assertThatThrownBy(() ->
                        readRun(_ -> cluster.nodes.forEach(node -> node.corruptCell(cells.get(7))), Duration.ZERO))
                .isInstanceOf(DataLossException.class)
                .hasMessageContaining(cells.get(7).key().toString());
    }

    @Test
    void nodeThatIsKilledDuringTheReadIsReplaced() {
        Duration elapsed = cluster.measureTime(
                () -> readRun(node -> simulation.schedule(1_000_000, node::kill), Duration.ofMillis(5)));

        assertThat(reads).extracting(SentRead::node).hasSize(2).doesNotHaveDuplicates();
        assertThat(elapsed).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void slowNodeIsHedged() {
        Duration elapsed = cluster.measureTime(() -> readRun(_ -> {}, Duration.ofSeconds(1)));

        assertThat(reads).extracting(SentRead::node).hasSize(2).doesNotHaveDuplicates();
        assertThat(elapsed).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void transferTimeOfARunCausesNoHedge() {
        readRun(_ -> {}, Duration.ofMillis(30));

        assertThat(reads).hasSize(1);
    }

    /** Applies {@code fault} to the node that is asked first, and delays that request by {@code firstDelay}. */
    private void readRun(Consumer<SimulatedNode> fault, Duration firstDelay) {
        cluster.network.interceptor = (targetId, request) -> {
            if (!request.hasReadCells() || request.getBackground()) {
                return Duration.ZERO;
            }
            reads.add(new SentRead(
                    cluster.getNode(targetId), request.getReadCells().getKeysCount()));
            if (reads.size() > 1) {
                return Duration.ZERO;
            }
            fault.accept(reads.getFirst().node());
            return firstDelay;
        };
        ExpectedCells receiver = new ExpectedCells(cells);
        receiver.checkAndOverwrite(
                client.await(client.content.readBulk(client.process, TestCells.getKeys(cells), receiver)));
    }
}
