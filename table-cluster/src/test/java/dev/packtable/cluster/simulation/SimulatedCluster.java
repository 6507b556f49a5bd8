package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.StorageNodeConfig;
import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.InitialMap;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.table.Cell;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A running cluster with one metadata group and, by default, two tablets per content table, and a client. */
final class SimulatedCluster {
    static final long METADATA_GROUP_ID = 1;

    /** The product's, except that a thousand writes are enough to truncate the log. */
    private static final MetadataLimits DEFAULT_LIMITS =
            new MetadataLimits(32 << 20, 128 << 10, 256 << 10, 128 << 10, 8192);

    /** A few writes cause an eviction, a checkpoint and a truncation, and a few cells fill a chunk. */
    static final MetadataLimits TINY_LIMITS = new MetadataLimits(8 << 10, 1 << 10, 512, 1 << 10, 64);

    final MetadataLimits metadataLimits;
    final Simulation simulation;
    final SimulatedNetwork network;
    final MeterRegistry meters = new SimpleMeterRegistry();
    final List<SimulatedNode> nodes = new ArrayList<>();
    TabletMap initialMap;
    long tabletSplitBytes = StorageNodeConfig.DEFAULT_TABLET_SPLIT_BYTES;
    final SimulatedClient client;

    SimulatedCluster(long seed, int nodeCount) {
        this(seed, nodeCount, 2);
    }

    SimulatedCluster(long seed, int nodeCount, int tabletsPerTable) {
        this(new Simulation(seed), nodeCount, tabletsPerTable);
    }

    SimulatedCluster(Simulation simulation, int nodeCount, int tabletsPerTable) {
        this(simulation, nodeCount, tabletsPerTable, ClusterVersions.THIS_BUILD, DEFAULT_LIMITS);
    }

    SimulatedCluster(
            Simulation simulation,
            int nodeCount,
            int tabletsPerTable,
            Software software,
            MetadataLimits metadataLimits) {
        this.metadataLimits = metadataLimits;
        this.simulation = simulation;
        network = new SimulatedNetwork(simulation);
        IntStream.range(0, nodeCount).forEach(index -> nodes.add(new SimulatedNode(this, index)));
        initialMap = InitialMap.create(nodes.stream().map(node -> node.record).toList(), 1, tabletsPerTable);
        client = new SimulatedClient(this, "client");
        nodes.forEach(node -> node.software = software);
        nodes.forEach(SimulatedNode::start);
        runUntilCaughtUp();
        simulation.runFor(Duration.ofSeconds(3));
    }

    /** Returns 3 nodes that have been upgraded to this build from {@code clusterVersion}, without a finalization. */
    static SimulatedCluster createAtVersion(int clusterVersion) {
        return createAtVersion(clusterVersion, 1, 3, DEFAULT_LIMITS);
    }

    static SimulatedCluster createAtVersion(int clusterVersion, long seed, int nodeCount, MetadataLimits limits) {
        Software former = ClusterVersions.THIS_BUILD.toBuilder()
                .setMaxClusterVersion(clusterVersion)
                .build();
        SimulatedCluster cluster = new SimulatedCluster(new Simulation(seed), nodeCount, 2, former, limits);
        for (SimulatedNode node : cluster.nodes) {
            node.kill();
            node.software = ClusterVersions.THIS_BUILD;
            node.start();
        }
        assertThat(cluster.runUntilConverged(3).getClusterVersion()).isEqualTo(clusterVersion);
        return cluster;
    }

    void restartWithSplitBytes(long sizeBytes) {
        tabletSplitBytes = sizeBytes;
        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(SimulatedNode::start);
        runUntilCaughtUp();
    }

    /** Starts to split the metadata groups until there are {@code groupCount}, and tries again after any timeout. */
    void requestGroupCount(int groupCount) {
        client.process.onCompletion(client.admin.splitMetadata(client.process, groupCount), _ -> {}, failure -> {
            assertThat(failure).isInstanceOf(UnavailableException.class);
            requestGroupCount(groupCount);
        });
    }

    void runUntilGroupCount(int minGroupCount) {
        pollUntil("SplitsFinish", () -> {
            TabletMap map = client.collectNodeReports().map();
            return map.getMetadataGroupCount() >= minGroupCount
                    && map.findPendingChild().isEmpty();
        });
    }

    SimulatedNode addNode() {
        return addNode(new SimulatedNode(this, nodes.size()));
    }

    SimulatedNode addNodeInZoneOf(SimulatedNode neighbor) {
        return addNode(new SimulatedNode(this, nodes.size(), neighbor.record.getZone()));
    }

    private SimulatedNode addNode(SimulatedNode node) {
        nodes.add(node);
        node.start();
        return node;
    }

    SimulatedNode getNode(String nodeId) {
        return nodes.stream().filter(node -> node.id.equals(nodeId)).findFirst().orElseThrow();
    }

    List<SimulatedNode> getNodesExcept(SimulatedNode excluded) {
        return nodes.stream().filter(node -> !node.equals(excluded)).toList();
    }

    SimulatedNode findLeader(long groupId) {
        AdminClient.ClusterSnapshot snapshot = client.collectNodeReports();
        return getNode(snapshot.reports()
                .findLeaderId(snapshot.map().getTablet(groupId))
                .orElseThrow());
    }

    /** Returns a transport for hand-made requests, to which it adds the cluster's ID. */
    Transport createTransport(String sourceId) {
        TabletMap map = client.collectNodeReports().map();
        Transport transport = network.createTransport(sourceId);
        return new Transport() {
            @Override
            public CompletableFuture<Reply> call(NodeRecord node, Request request, Duration timeout) {
                return transport.call(node, map.addClusterId(request), timeout);
            }

            @Override
            public void send(NodeRecord node, Request request) {
                transport.send(node, map.addClusterId(request));
            }
        };
    }

    void isolateFromNodes(SimulatedNode isolated) {
        getNodesExcept(isolated).forEach(other -> network.cutBothWays(isolated.id, other.id));
    }

    Duration measureTime(Runnable action) {
        long startNanos = simulation.getNanoTime();
        action.run();
        return Duration.ofNanos(simulation.getNanoTime() - startNanos);
    }

    /** Checks {@code condition} once per simulated second, so it may be costly and may run the simulation itself. */
    void pollUntil(String description, BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            assertThat(seconds)
                    .as(() -> description + "; behind: " + describeLaggingReplicas())
                    .isLessThan(120);
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private List<String> describeLaggingReplicas() {
        return nodes.stream()
                .flatMap(node -> node.getReport().getReplicasList().stream()
                        .filter(replica -> !replica.getCaughtUp())
                        .map(replica -> node + " " + replica.toString().replace('\n', ' ')))
                .toList();
    }

    void runUntilCaughtUp() {
        pollUntil(
                "RecoversByItself",
                () -> nodes.stream().filter(SimulatedNode::isRunning).allMatch(SimulatedNode::isCaughtUp));
    }

    /** Waits until every tablet rests on {@code replicaCount} caught-up replicas, and returns the map. */
    TabletMap runUntilConverged(int replicaCount) {
        AtomicReference<TabletMap> map = new AtomicReference<>();
        pollUntil("MovesFinish", () -> {
            long previousEpoch = client.collectNodeReports().map().getEpoch();
            simulation.runFor(Duration.ofSeconds(4));
            AdminClient.ClusterSnapshot snapshot = client.collectNodeReports();
            map.set(snapshot.map());
            return snapshot.map().getEpoch() == previousEpoch
                    && snapshot.map().getTablets().stream()
                            .allMatch(tablet ->
                                    !tablet.isMoving() && snapshot.reports().countCaughtUp(tablet) == replicaCount);
        });
        return map.get();
    }

    void assertFullyReplicated(List<Cell> cells) {
        TabletMap map = runUntilConverged(TabletMap.REPLICATION_FACTOR);
        pollUntil(
                "EveryReplicaEndsWithEveryCell",
                () -> cells.stream()
                        .allMatch(
                                cell -> map
                                        .getContentTablet(ByteString.copyFrom(SimulatedNode.encodeKey(cell)))
                                        .getReplicas()
                                        .stream()
                                        .allMatch(nodeId -> getNode(nodeId).hasGoodCopy(cell))));
    }
}
