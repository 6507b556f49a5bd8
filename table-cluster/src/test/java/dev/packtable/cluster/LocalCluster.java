package dev.packtable.cluster;

import dev.packtable.table.PortBlock;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/** Storage nodes in this process, on real loopback sockets and real directories. */
final class LocalCluster implements AutoCloseable {
    static final NetworkConfig PLAIN_NETWORK = new NetworkConfig(List.of("secret of the test cluster"), null, Map.of());

    final MeterRegistry meters = new SimpleMeterRegistry();
    private final PortBlock ports = PortBlock.reserveAny();
    private final Path directory;
    private final NetworkConfig network;
    private final long memoryBudgetBytes;
    private final List<Member> initialMembers;
    private final Map<Integer, Member> members = new HashMap<>();
    private final Map<Integer, StorageNode> nodes = new ConcurrentHashMap<>();
    private final List<TableClient> clients = new ArrayList<>();

    LocalCluster(Path directory, int nodeCount) throws IOException {
        this(directory, nodeCount, PLAIN_NETWORK);
    }

    LocalCluster(Path directory, int nodeCount, NetworkConfig network) throws IOException {
        this(directory, nodeCount, network, 64 << 20);
    }

    LocalCluster(Path directory, int nodeCount, NetworkConfig network, long memoryBudgetBytes) throws IOException {
        this.memoryBudgetBytes = memoryBudgetBytes;
        this.directory = directory;
        this.network = network;
        this.initialMembers =
                IntStream.range(0, nodeCount).mapToObj(this::getMember).toList();
        for (int index = 0; index < nodeCount; index++) {
            startNode(index);
        }
        waitUntilReady();
    }

    Member getMember(int index) {
        return members.computeIfAbsent(
                index,
                _ -> new Member(
                        "node-" + index, "zone-" + index % 3, new Address("127.0.0.1", ports.getPort(members.size()))));
    }

    Path getDataDirectory(int index) {
        return directory.resolve("data-" + index);
    }

    void startNode(int index) throws IOException {
        startNode(index, initialMembers);
    }

    private void startNode(int index, List<Member> seeds) throws IOException {

        Member self = getMember(index);
        nodes.put(
                index,
                StorageNode.start(
                        new StorageNodeConfig(
                                self,
                                self.address(),
                                seeds,
                                getDataDirectory(index),
                                directory.resolve("state-" + index),
                                memoryBudgetBytes,
                                StorageNodeConfig.DEFAULT_DEAD_NODE_TIMEOUT,
                                0,
                                StorageNodeConfig.DEFAULT_TABLET_SPLIT_BYTES,
                                network),
                        meters));
    }

    void startNodeAt(int index, Address address, List<Member> seeds) throws IOException {
        members.put(index, new Member(getMember(index).id(), getMember(index).zone(), address));
        startNode(index, seeds);
    }

    void stopNode(int index) {
        nodes.remove(index).close();
    }

    boolean isReady(int index) {
        return nodes.get(index).isReady();
    }

    void waitUntilReady() {
        waitUntil(() -> nodes.values().stream().allMatch(StorageNode::isReady));
    }

    static void waitUntil(Callable<Boolean> condition) {
        Awaitility.await().atMost(Duration.ofMinutes(2)).until(condition);
    }

    TableClient connect() {
        return connect(Duration.ofSeconds(60), network);
    }

    TableClient connect(Duration deadline, NetworkConfig clientNetwork) {
        TableClient client =
                TableClient.connect(new TableClientConfig("", "", initialMembers, deadline, clientNetwork), meters);
        clients.add(client);
        return client;
    }

    @Override
    public void close() {
        clients.forEach(TableClient::close);
        nodes.values().forEach(StorageNode::close);
        ports.close();
    }
}
