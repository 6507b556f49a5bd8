package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.table.Cell;
import dev.packtable.table.CellRange;
import dev.packtable.table.DataLossException;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bad copies during a read of ranges. */
class RangeReadTest {
    private static final int VALUE_BYTES = 100;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation;
    private final SimulatedClient client = cluster.client;
    private final List<Cell> cells =
            TestCells.createCells(simulation.random, TestCells.createBytes(simulation.random, 4), 40, VALUE_BYTES);
    private final List<List<Integer>> requestedSizes = new ArrayList<>();

    @BeforeEach
    void writeCells() {
        client.await(client.content.write(client.process, cells));
        simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void adjacentRowsTakeOneRequestForOnlyTheirRanges() {
        readLastBytes(_ -> {});
        assertThat(requestedSizes).containsExactly(Collections.nCopies(cells.size(), 10));
    }

    @Test
    void corruptCopyIsReadWholeElsewhereAndRewritten() {
        readLastBytes(node -> node.corruptCell(cells.get(7)));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(requestedSizes).hasSize(2).endsWith(List.of(0));
        assertThat(cluster.nodes).allMatch(node -> node.hasGoodCopy(cells.get(7)));
    }

    @Test
    void rangeWithoutGoodCopyIsLost() {
        assertThatThrownBy(() -> readLastBytes(_ -> cluster.nodes.forEach(node -> node.corruptCell(cells.get(7)))))
                .isInstanceOf(DataLossException.class)
                .hasMessageContaining(cells.get(7).key().toString());
    }

    /** Applies {@code fault} to the node that is asked first. */
    private void readLastBytes(Consumer<SimulatedNode> fault) {
        cluster.network.interceptor = (targetId, request) -> {
            if (request.hasReadCells() && !request.getBackground()) {
                if (requestedSizes.isEmpty()) {
                    fault.accept(cluster.getNode(targetId));
                }
                requestedSizes.add(request.getReadCells().getValueSizesList());
            }
            return Duration.ZERO;
        };
        List<CellRange> ranges = cells.stream()
                .map(cell -> TestCells.createRange(cell, VALUE_BYTES - 10, 10))
                .toList();
        assertThat(client.await(client.content.readRanges(client.process, ranges)))
                .containsExactlyElementsOf(cells.stream()
                        .map(cell -> Arrays.copyOfRange(cell.value(), VALUE_BYTES - 10, VALUE_BYTES))
                        .toList());
    }
}
