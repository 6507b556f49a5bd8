package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.runtime.Batches;
import dev.packtable.table.Cell;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The concurrency and the rate of an emptied node's copy, in simulated time. */
class CatchUpRateTest {
    private static final int VALUE_BYTES = 12 << 10;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, /* tabletsPerTable= */ 8);
    private final SimulatedNode node = cluster.nodes.getFirst();

    @Test
    void copiesFourTabletsConcurrently() {
        List<Cell> cells = cluster.client.writeNewCells(100);
        cluster.assertFullyReplicated(cells);
        Set<Long> scannedTabletIds = new HashSet<>();
        cluster.network.interceptor = (_, request) -> {
            if (!request.hasScanKeys()) {
                return Duration.ZERO;
            }
            scannedTabletIds.add(request.getTabletId());
            return Duration.ofSeconds(1);
        };
        node.emptyDisk();
        node.start();

        cluster.simulation.runUntil("the copy has started", () -> !scannedTabletIds.isEmpty());
        cluster.simulation.runFor(Duration.ofMillis(900));

        assertThat(scannedTabletIds).hasSize(4);
        cluster.assertFullyReplicated(cells);
    }

    @Test
    void concurrentCopiesShareTheLimitOf100MebibytesPerSecond() {
        List<Cell> cells = TestCells.createCells(cluster.simulation.random, 2048, VALUE_BYTES);
        Batches.split(cells, 64, cell -> cell.value().length)
                .forEach(batch -> cluster.client.await(cluster.client.content.write(cluster.client.process, batch)));
        cluster.assertFullyReplicated(cells);
        NavigableMap<Long, Long> requestedBytesByNanoTime = new TreeMap<>();
        cluster.network.interceptor = (_, request) -> {
            long requestedBytes = (long) request.getReadCells().getKeysCount() * VALUE_BYTES;
            requestedBytesByNanoTime.merge(cluster.simulation.getNanoTime(), requestedBytes, Long::sum);
            return Duration.ZERO;
        };
        node.emptyDisk();
        node.start();
        cluster.assertFullyReplicated(cells);

        long windowNanos = Duration.ofMillis(50).toNanos();
        long peakBytes = requestedBytesByNanoTime.keySet().stream()
                .mapToLong(start -> requestedBytesByNanoTime.subMap(start, start + windowNanos).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .max()
                .orElseThrow();
        // The limit allows 5 MiB per window, and each of the four copies requests 1 MiB before it pauses.
        assertThat(peakBytes).isBetween(4L << 20, 9L << 20);
    }
}
