package dev.packtable.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.packtable.table.ContentTable;
import dev.packtable.table.ContentTableContract;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.MetadataTableContract;
import dev.packtable.table.Mutation;
import dev.packtable.table.TestCells;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterContractTest {
    private static LocalCluster cluster;
    private static TableClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new LocalCluster(directory, 4);
        client = cluster.connect();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Nested
    class Content extends ContentTableContract {
        @Override
        protected ContentTable getTable() {
            return client.getContentTable("chunk");
        }
    }

    @Nested
    class Metadata extends MetadataTableContract {
        @Override
        protected MetadataTable getTable() {
            return client.getMetadataTable();
        }
    }

    @Test
    void statusDescribesEveryNodeAndTablet() {
        ClusterStatus status = client.getStatus();
        assertThat(status.nodes())
                .extracting(node -> node.member().id())
                .containsExactly("node-0", "node-1", "node-2", "node-3");
        assertThat(status.tablets())
                .extracting(ClusterStatus.TabletStatus::table)
                .containsOnly("placement", "metadata", "chunk", "object_index");
        assertThat(status.tablets()).allMatch(tablet -> tablet.replicas().size() == 3);
    }

    @Test
    void onlyAnAppliedWriteIsOnAllReplicas() {
        MetadataTable table = client.getMetadataTable();
        ByteString key = ByteString.copyFromUtf8("replicated");
        var write = (WriteResult.Applied) table.write(key, List.of(), List.of(new Mutation.Put(key, key)));

        await().until(() -> table.isOnAllReplicas(key, write.version()));
        assertThat(table.isOnAllReplicas(key, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void refusesClientWithAnotherSecret() {
        TableClient unauthorizedClient = cluster.connect(
                Duration.ofSeconds(2), new NetworkConfig(List.of("the secret of another cluster"), null, Map.of()));
        assertThatThrownBy(unauthorizedClient::getStatus)
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("cluster secret");
        assertThat(unauthorizedClient.isReady()).isFalse();
    }

    @Test
    void refusesInputAboveTheLimits() {
        RandomGenerator random = new SplittableRandom(1);
        ContentTable chunks = client.getContentTable("chunk");
        List<Mutation> largeWrite = List.of(
                new Mutation.Put(ByteString.EMPTY, TestCells.createBytes(random, MetadataTable.MAX_WRITE_BYTES + 1)));
        List<Runnable> calls = List.of(
                () -> chunks.write(TestCells.createCells(random, 1, ContentTable.MAX_VALUE_BYTES + 1)),
                () -> chunks.write(TestCells.createCells(
                        random, TestCells.createBytes(random, ContentTable.MAX_KEY_PART_BYTES), 1, 1)),
                () -> client.getMetadataTable().write(ByteString.EMPTY, List.of(), largeWrite));
        calls.forEach(call -> assertThatThrownBy(call::run)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("exceeds the limit"));
    }

    @Test
    void refusesOperatorActionsThatDoNotApply() {
        assertThat(client.listTabletsWithoutQuorum()).isEmpty();
        assertThatThrownBy(() -> client.removeNode("node-9", Set.of()))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("there is no node 'node-9'");
        assertThatThrownBy(() -> client.recoverTablets(List.of(1L), _ -> {}))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("has a quorum");
        assertThatThrownBy(() -> client.recoverTablets(List.of(9999L), _ -> {}))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("there is no tablet 9999");
    }

    @Test
    void interruptedCallFailsAndKeepsTheFlag() {
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> client.getMetadataTable().write(ByteString.EMPTY, List.of(), List.of()))
                .isInstanceOf(UnavailableException.class);
        assertThat(Thread.interrupted()).isTrue();
    }
}
