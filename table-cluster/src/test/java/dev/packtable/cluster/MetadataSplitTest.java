package dev.packtable.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.table.Counters;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Splits of metadata groups with real threads, sockets and RocksDB. */
class MetadataSplitTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("count");
    private static final int TABLET_COUNT = 26;

    private final List<ByteString> partitions = IntStream.range(0, 200)
            .mapToObj(index -> ByteString.copyFromUtf8("partition/" + index))
            .toList();

    @Test
    void eachIncrementIsAppliedOnceAndSurvivesARestart(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = new LocalCluster(directory, 3)) {
            MetadataTable table = cluster.connect().getMetadataTable();
            incrementCounters(table);
            TableClient operator = cluster.connect();
            CompletableFuture<Void> splits =
                    CompletableFuture.runAsync(() -> operator.splitMetadata(TABLET_COUNT), Thread::startVirtualThread);
            long roundCount = 1;
            for (; !splits.isDone(); roundCount++) {
                incrementCounters(table);
            }
            splits.join();
            IntStream.range(0, 3).forEach(cluster::stopNode);
            for (int index = 0; index < 3; index++) {
                cluster.startNode(index);
            }

            MetadataTable reopened = cluster.connect().getMetadataTable();
            assertThat(partitions)
                    .extracting(partition -> Counters.decodeValue(
                            reopened.readCell(partition, KEY).orElseThrow().value()))
                    .containsOnly(roundCount);
            assertThat(partitions).extracting(reopened::getTabletIndex).contains(TABLET_COUNT - 2, TABLET_COUNT - 1);
        }
    }

    private void incrementCounters(MetadataTable table) {
        partitions.parallelStream()
                .forEach(partition -> table.write(partition, List.of(), List.of(new Mutation.Increment(KEY, 1))));
    }
}
