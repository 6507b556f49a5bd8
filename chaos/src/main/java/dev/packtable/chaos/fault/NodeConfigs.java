package dev.packtable.chaos.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The configuration files of the local cluster in {@code directory}. */
record NodeConfigs(Path directory) {
    static final Duration DEAD_NODE_TIMEOUT = Duration.ofSeconds(20);
    static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);

    /** Keeps the default cache and timeout. The other front ends read from storage more, and time out sooner. */
    static final String DEFAULT_FRONTEND_ID = "frontend-0";

    /** Proxies exist in advance for this many storage node IDs, since a running node does not reread its configuration. */
    private static final int MAX_STORAGE_ID_COUNT = 12;

    private static final ObjectMapper YAML = new YAMLMapper();

    List<String> listNodeIds() throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> child.getFileName().toString())
                    .filter(id -> Files.exists(getFile(id)))
                    .toList();
        }
    }

    boolean canAddNode() {
        return !Files.exists(getFile("storage-" + (MAX_STORAGE_ID_COUNT - 1)));
    }

    /** Routes the node's connections through {@code network}, and shortens its intervals. */
    void applyTestSettings(String id, ProxyNetwork network) throws IOException {
        ObjectNode overrides = YAML.createObjectNode();
        for (int index = 0; index < MAX_STORAGE_ID_COUNT; index++) {
            overrides.put("storage-" + index, network.getProxyAddress(id, "storage-" + index));
        }
        editConfig(id, config -> {
            config.withObjectProperty("cluster").set("dial_overrides", overrides);
            if (ChaosCluster.isStorageNode(id)) {
                config.put("dead_node_timeout", DEAD_NODE_TIMEOUT.toSeconds() + "s")
                        .put("tablet_split_size", "4MiB");
                return;
            }
            config.put("grace_period", "5s")
                    .put("retention_period", "5s")
                    .put("sweep_interval", SWEEP_INTERVAL.toSeconds() + "s");
            if (id.equals(DEFAULT_FRONTEND_ID)) {
                // The others' timeout would apply to the requests that it forwarded.
                config.put("affinity", false);
            } else {
                config.put("cache_size", "1MiB").withObjectProperty("cluster").put("request_timeout", "3s");
            }
        });
    }

    /** The edit takes effect when the node next starts, and survives a power loss. */
    void editConfig(String id, Consumer<ObjectNode> edit) throws IOException {
        ObjectNode config = readConfig(id);
        edit.accept(config);
        Files.write(
                getFile(id),
                YAML.writeValueAsBytes(config),
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
    }

    String readZone(String id) throws IOException {
        return readConfig(id).required("zone").asText();
    }

    int readRpcPort(String id) throws IOException {
        String address = readConfig(id).required("listen").asText();
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    private ObjectNode readConfig(String id) throws IOException {
        return YAML.readValue(getFile(id).toFile(), ObjectNode.class);
    }

    private Path getFile(String id) {
        return directory.resolve(id).resolve("config.yaml");
    }
}
