package dev.packtable.chaos.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.chaos.workload.Probes;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The local cluster under test. Its nodes reach each other through a {@link ProxyNetwork}, unless it is attached. */
public final class ChaosCluster implements Closeable {
    /** What a storage node logs when a disk fault hits it. */
    private static final String DISK_FAILURE_MESSAGE = "has failed and will reopen its stores";

    final LocalCluster nodes;
    final NodeConfigs configs;
    final ProxyNetwork network;
    private final boolean isAttached;

    /** With {@code isAttached}, the cluster is already running. It keeps its configuration, and is left running. */
    public ChaosCluster(LocalCluster nodes, boolean isAttached) {
        this.isAttached = isAttached;
        this.nodes = nodes;
        configs = new NodeConfigs(nodes.getDirectory());
        network = new ProxyNetwork(configs::readRpcPort);
    }

    /** Starts every node that is not running. {@code launcherOptions} apply only to a new cluster. */
    public void startCluster(List<String> launcherOptions) throws IOException {
        if (isAttached) {
            nodes.runLauncher("status");
            startNodes(listStoppedIds());
            return;
        }
        if (!Files.exists(nodes.getDirectory().resolve("cluster.json"))) {
            nodes.startCluster(launcherOptions.toArray());
            killNodes(listNodeIds());
        }
        for (String id : configs.listNodeIds()) {
            configs.applyTestSettings(id, network);
        }
        nodes.startCluster();
    }

    public List<LocalCluster.Node> getFrontends() {
        return nodes.getFrontends();
    }

    public List<String> listStorageIds() {
        return nodes.getStorageNodes().stream().map(LocalCluster.Node::id).toList();
    }

    public List<String> listFrontendIds() {
        return getFrontends().stream().map(LocalCluster.Node::id).toList();
    }

    /** Returns the front ends whose request timeout outlasts a leader election. */
    List<String> listDefaultTimeoutFrontendIds() {
        return isAttached ? listFrontendIds() : List.of(NodeConfigs.DEFAULT_FRONTEND_ID);
    }

    /** Returns the IDs of the storage nodes of each zone. */
    List<List<String>> listZones() throws IOException {
        Map<String, List<String>> idsByZone = new TreeMap<>();
        for (String id : listStorageIds()) {
            idsByZone
                    .computeIfAbsent(configs.readZone(id), _ -> new ArrayList<>())
                    .add(id);
        }
        return List.copyOf(idsByZone.values());
    }

    /** Returns the IDs of the storage nodes in the zone of {@code id}. */
    List<String> listZoneMembers(String id) throws IOException {
        return listZones().stream()
                .filter(zone -> zone.contains(id))
                .findFirst()
                .orElseThrow();
    }

    List<String> listNodeIds() {
        return nodes.getNodes().stream().map(LocalCluster.Node::id).toList();
    }

    /** Sends SIGKILL to all of {@code ids} at once. */
    public void killNodes(List<String> ids) throws IOException {
        Parallel.forEachIndex(ids.size(), ids.size(), index -> nodes.killNode(ids.get(index)));
    }

    /** Sends SIGTERM to all of {@code ids} at once, and waits until they have exited. */
    void stopNodes(List<String> ids) throws IOException {
        for (String id : ids) {
            requireRunning(id);
            ProcessHandle.of(nodes.getNode(id).pid()).ifPresent(ProcessHandle::destroy);
        }
        Timing.waitUntil(
                ids + " have exited", Probes.TIMEOUT, () -> ids.stream().noneMatch(nodes::isRunning));
    }

    public void startNodes(List<String> ids) throws IOException {
        if (isAttached && ids.size() > 1) {
            // One launcher call starts all stopped nodes, which would hide a node that has exited by itself.
            for (String id : listNodeIds()) {
                if (!ids.contains(id)) {
                    requireRunning(id);
                }
            }
            nodes.startCluster();
            return;
        }
        for (String id : ids) {
            nodes.startNode(id);
        }
    }

    /** Throws if a node has exited by itself, or is not ready in time. */
    public void waitUntilReady() throws IOException {
        waitUntilReady(listNodeIds());
    }

    void waitUntilReady(List<String> ids) throws IOException {
        for (String id : ids) {
            LocalCluster.Node node = nodes.getNode(id);
            RestClient client = new RestClient(node.endpoint().withTimeout(Duration.ofSeconds(5)));
            Timing.waitUntil(
                    node.id() + " is ready", Probes.TIMEOUT, () -> client.isReady() || !nodes.isRunning(node.id()));
            requireRunning(node.id());
        }
    }

    /** Waits until each tablet has three caught-up replicas and none is moving. */
    public void waitUntilReplicated() throws IOException {
        waitForTablets(
                "all tablets have 3 healthy replicas",
                tablets -> tablets.valueStream().allMatch(ChaosCluster::isReplicated));
    }

    /** Like {@link #waitUntilReplicated}, and until each tablet has a replica in each zone. */
    void waitForDistinctZones() throws IOException {
        List<List<String>> zones = listZones();
        waitForTablets(
                "all tablets have a healthy replica in each zone",
                tablets -> tablets.valueStream()
                        .allMatch(tablet -> isReplicated(tablet)
                                && zones.stream()
                                        .allMatch(zone -> zone.stream().anyMatch(id -> hasReplica(tablet, id)))));
    }

    private static boolean isReplicated(JsonNode tablet) {
        return tablet.required("healthy_replica_count").asInt() == 3
                && tablet.required("moving_to").isEmpty();
    }

    private static boolean hasReplica(JsonNode tablet, String id) {
        return tablet.required("replicas").valueStream().map(JsonNode::asText).anyMatch(id::equals);
    }

    /** Waits until each tablet has three caught-up replicas. Tablets may still be moving to even out the load. */
    public void waitForThreeReplicas() throws IOException {
        waitForTablets(
                "no tablet has under 3 healthy replicas",
                tablets -> tablets.valueStream()
                        .allMatch(tablet ->
                                tablet.required("healthy_replica_count").asInt() >= 3));
    }

    /** Throws if a node has logged an error. A client cannot see one in a background task or after a response began. */
    public void requireNoLoggedError() throws IOException {
        List<String> errors = new ArrayList<>();
        for (String id : configs.listNodeIds()) {
            try (Stream<String> lines = Files.lines(nodes.getDirectory().resolve(id, "node.log"), ISO_8859_1)) {
                lines.filter(line -> line.contains("\"level\":\"ERROR\"") && !line.contains(DISK_FAILURE_MESSAGE))
                        .forEach(line -> errors.add(id + ": " + line));
            }
        }
        if (!errors.isEmpty()) {
            throw new IOException(errors.size() + " errors, such as that of " + errors.getFirst());
        }
    }

    void waitForTablets(String description, Predicate<JsonNode> condition) throws IOException {
        long startNanos = System.nanoTime();
        while (!condition.test(readTablets())) {
            if (System.nanoTime() - startNanos > Probes.TIMEOUT.toNanos()) {
                throw new IOException(
                        "timed out after " + Probes.TIMEOUT.toSeconds() + " s waiting until " + description);
            }
            Timing.sleep(Duration.ofSeconds(2));
        }
    }

    JsonNode readTablets() throws IOException {
        return new ObjectMapper()
                .readTree(nodes.runLauncher("status", "--json"))
                .requiredAt("/table/tablets");
    }

    /** Returns the estimated size of the tablets that have a replica on the node. */
    long readStoredBytes(String id) throws IOException {
        return readTablets()
                .valueStream()
                .filter(tablet -> hasReplica(tablet, id))
                .mapToLong(tablet -> tablet.required("stored_bytes").asLong())
                .sum();
    }

    /** Adds a node in the zone of {@code peerId}. It uses another node's proxies until it is restarted. */
    String addNode(String peerId) throws IOException {
        nodes.runLauncher("add-node", "--zone", configs.readZone(peerId));
        String id = listStorageIds().getLast();
        configs.applyTestSettings(id, network);
        return id;
    }

    void removeNode(String id) throws IOException {
        runRemoveNode(id);
        waitUntilReplicated();
    }

    void splitMetadata(long tabletCount) throws IOException {
        Subprocess.of(nodes.getExecutable())
                .run("cluster", "split-metadata", "--dir", nodes.getDirectory(), tabletCount);
    }

    /** The launcher waits for the tablets to move without a limit of its own. */
    void runRemoveNode(String id) throws IOException {
        Subprocess.of("timeout", 2 * Probes.TIMEOUT.toSeconds(), nodes.getExecutable())
                .run("cluster", "remove-node", "--dir", nodes.getDirectory(), id);
    }

    @Override
    public void close() throws IOException {
        try (network) {
            if (!isAttached) {
                killNodes(listNodeIds());
                nodes.close();
            }
        }
    }

    static boolean isStorageNode(String id) {
        return id.startsWith("storage-");
    }

    private List<String> listStoppedIds() {
        return listNodeIds().stream().filter(id -> !nodes.isRunning(id)).toList();
    }

    private void requireRunning(String id) throws IOException {
        if (!nodes.isRunning(id)) {
            throw new IOException(id + " has exited");
        }
    }
}
