package dev.packtable.bench.chaos.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.packtable.bench.chaos.workload.Probes;
import dev.packtable.bench.cluster.LocalCluster;
import dev.packtable.bench.cluster.RestClient;
import dev.packtable.bench.process.Parallel;
import dev.packtable.bench.process.Subprocess;
import dev.packtable.bench.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A local cluster whose nodes reach each other only through a {@link ProxyNetwork}. */
public final class ProxiedCluster implements Closeable {
    /** Proxies exist in advance for this many storage node IDs, since a running node does not reread its configuration. */
    private static final int MAX_STORAGE_ID_COUNT = 12;

    private static final ObjectMapper YAML = new YAMLMapper();

    final LocalCluster nodes;
    final ProxyNetwork network = new ProxyNetwork(this::readRpcPort);

    public ProxiedCluster(Path directory) {
        nodes = new LocalCluster(directory, "");
    }

    /** Creates the cluster with {@code launcherOptions}, or restarts it if its directory exists. */
    public void startCluster(List<String> launcherOptions) throws IOException {
        if (!Files.exists(nodes.getDirectory().resolve("cluster.json"))) {
            nodes.startCluster(launcherOptions.toArray());
            killNodes(listNodeIds());
        }
        try (Stream<Path> children = Files.list(nodes.getDirectory())) {
            for (String id :
                    children.map(child -> child.getFileName().toString()).toList()) {
                if (Files.exists(getConfigFile(id))) {
                    configureNode(id);
                }
            }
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

    List<String> listNodeIds() {
        return nodes.getNodes().stream().map(LocalCluster.Node::id).toList();
    }

    /** Sends SIGKILL to all of {@code ids} at once. */
    public void killNodes(List<String> ids) throws IOException {
        Parallel.forEachIndex(ids.size(), ids.size(), index -> nodes.killNode(ids.get(index)));
    }

    public void startNodes(List<String> ids) throws IOException {
        for (String id : ids) {
            nodes.startNode(id);
        }
    }

    /** Throws if a node has exited by itself, or is not ready in time. */
    public void waitUntilReady() throws IOException {
        for (LocalCluster.Node node : nodes.getNodes()) {
            RestClient client = new RestClient(node.endpoint().withTimeout(Duration.ofSeconds(5)));
            Timing.waitUntil(
                    node.id() + " is ready", Probes.TIMEOUT, () -> client.isReady() || !nodes.isRunning(node.id()));
            if (!nodes.isRunning(node.id())) {
                throw new IOException(node.id() + " has exited");
            }
        }
    }

    /** Waits until each tablet has three caught-up replicas and none is moving. */
    public void waitUntilReplicated() throws IOException {
        waitForTablets(
                "all tablets have 3 healthy replicas",
                tablets -> tablets.valueStream()
                        .allMatch(tablet ->
                                tablet.required("healthy_replica_count").asInt() == 3
                                        && tablet.required("moving_to").isEmpty()));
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

    boolean canAddNode() {
        return !Files.exists(getConfigFile("storage-" + (MAX_STORAGE_ID_COUNT - 1)));
    }

    /** Adds a node in the zone of {@code peerId}. It uses another node's proxies until it is restarted. */
    String addNode(String peerId) throws IOException {
        nodes.runLauncher(
                "add-node", "--zone", readConfig(peerId).required("zone").asText());
        String id = listStorageIds().getLast();
        configureNode(id);
        return id;
    }

    /** The launcher waits for the tablets to move without a limit of its own. */
    void removeNode(String id) throws IOException {
        Path launcher = Path.of(System.getProperty("packtable.home"), "bin", "packtable");
        Subprocess.of("timeout", 2 * Probes.TIMEOUT.toSeconds(), launcher)
                .run("cluster", "remove-node", "--dir", nodes.getDirectory(), id);
        waitUntilReplicated();
    }

    /** The edit takes effect when the node next starts, and survives a power loss. */
    void editConfig(String id, Consumer<ObjectNode> edit) throws IOException {
        ObjectNode config = readConfig(id);
        edit.accept(config);
        Files.write(
                getConfigFile(id),
                YAML.writeValueAsBytes(config),
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
    }

    @Override
    public void close() throws IOException {
        try (network) {
            killNodes(listNodeIds());
            nodes.close();
        }
    }

    /** The first front end keeps the default cache and timeout. The others read from storage more, and give up sooner. */
    private void configureNode(String id) throws IOException {
        ObjectNode overrides = YAML.createObjectNode();
        for (int index = 0; index < MAX_STORAGE_ID_COUNT; index++) {
            overrides.put("storage-" + index, network.getProxyAddress(id, "storage-" + index));
        }
        editConfig(id, config -> {
            config.withObjectProperty("cluster").set("dial_overrides", overrides);
            if (isStorageNode(id)) {
                config.put("dead_node_timeout", FaultInjector.DEAD_NODE_TIMEOUT.toSeconds() + "s")
                        .put("tablet_split_size", "4MiB");
                return;
            }
            config.put("grace_period", "5s").put("sweep_interval", "10s");
            if (!id.equals("frontend-0")) {
                config.put("cache_size", "1MiB").withObjectProperty("cluster").put("request_timeout", "3s");
            }
        });
    }

    static boolean isStorageNode(String id) {
        return id.startsWith("storage-");
    }

    private int readRpcPort(String id) throws IOException {
        String address = readConfig(id).required("listen").asText();
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    private ObjectNode readConfig(String id) throws IOException {
        return YAML.readValue(getConfigFile(id).toFile(), ObjectNode.class);
    }

    private Path getConfigFile(String id) {
        return nodes.getDirectory().resolve(id).resolve("config.yaml");
    }
}
