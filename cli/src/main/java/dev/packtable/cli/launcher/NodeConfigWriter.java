package dev.packtable.cli.launcher;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.packtable.cli.config.ConfigReader;
import dev.packtable.cli.config.FrontendSettings;
import dev.packtable.cli.config.StorageSettings;
import dev.packtable.cli.support.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the nodes' configuration files. Their paths are relative, so the cluster's directory can be moved. */
final class NodeConfigWriter {
    private static final int ZONE_COUNT = 3;
    private static final String SECRETS = "../secrets/";

    private final ObjectMapper yaml = YAMLMapper.builder()
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
            .build();
    private final ClusterDirectory directory;

    NodeConfigWriter(ClusterDirectory directory) {
        this.directory = directory;
    }

    void createConfigs(ClusterManifest manifest) throws IOException {
        ObjectNode cluster = yaml.createObjectNode().put("secret_file", SECRETS + Credentials.CLUSTER_SECRET);
        ArrayNode members = cluster.putArray("initial_members");
        for (LocalNode node : manifest.listNodes(Role.STORAGE)) {
            members.addObject()
                    .put("id", node.id())
                    .put("zone", getDefaultZone(node))
                    .put("address", node.formatSecondAddress());
        }
        for (LocalNode node : manifest.nodes()) {
            ObjectNode config = node.role() == Role.STORAGE
                    ? describeStorageNode(node, getDefaultZone(node))
                    : describeFrontend(node);
            writeConfig(node, config.set("cluster", cluster));
        }
    }

    /** Configures a storage node that joins the cluster through {@code peers}, with the tuning of the first. */
    void createJoiningConfig(LocalNode node, @Nullable String zone, List<LocalNode> peers) throws IOException {
        ObjectNode config = readConfig(peers.getFirst());
        config.remove("advertise");
        setKey(config, "cluster.initial_members", describeMembers(peers));
        writeConfig(node, config.setAll(describeStorageNode(node, zone == null ? getDefaultZone(node) : zone)));
    }

    /** Points the front ends at the current storage nodes, so that they can start after all the first ones are removed. */
    void updateFrontendSeeds(ClusterManifest manifest) throws IOException {
        ArrayNode members = describeMembers(manifest.listNodes(Role.STORAGE));
        for (LocalNode node : manifest.listNodes(Role.FRONTEND)) {
            ObjectNode config = readConfig(node);
            setKey(config, "cluster.initial_members", members);
            writeConfig(node, config);
        }
    }

    private ArrayNode describeMembers(List<LocalNode> storageNodes) throws IOException {
        ArrayNode members = yaml.createArrayNode();
        for (LocalNode node : storageNodes) {
            StorageSettings settings = ConfigReader.read(directory.getConfigFile(node), StorageSettings.class);
            members.addObject()
                    .put("id", settings.id())
                    .put("zone", settings.zone())
                    .put(
                            "address",
                            settings.advertise().orElse(settings.listen()).toString());
        }
        return members;
    }

    /** Changes only the keys that {@code options} name, and returns the node with the URL that it now serves. */
    LocalNode applyOptions(LocalNode node, LaunchOptions options) throws IOException {
        ObjectNode original = readConfig(node);
        ObjectNode config = original.deepCopy();
        if (node.role() == Role.FRONTEND) {
            // A local cluster has no load balancer to wait for.
            config.putIfAbsent("drain_delay", config.textNode("0s"));
            // Its front ends would all warm up at once, on the same cores.
            config.putIfAbsent("warm_up_time", config.textNode("0s"));
        }
        if (options.useTls != null && node.role() == Role.FRONTEND) {
            setKey(config, "tls", options.useTls ? describeCertificate() : yaml.nullNode());
        }
        if (options.useSsh && node.role() == Role.FRONTEND) {
            config.putObject("ssh")
                    .put("listen", node.formatSecondAddress())
                    .put("host_key_file", SECRETS + Credentials.SSH_HOST_KEY);
        }
        if (options.useMutualTls != null) {
            JsonNode files = describeCertificate().put("ca_file", SECRETS + Credentials.CERTIFICATE);
            setKey(config, "cluster.tls", options.useMutualTls ? files : yaml.nullNode());
        }
        for (Map.Entry<String, String> setting :
                options.collectSettings(node.role()).entrySet()) {
            setKey(config, setting.getKey(), yaml.readTree(setting.getValue()));
        }
        if (!config.equals(original)) {
            writeConfig(node, config);
        }
        return node.withScheme(config.hasNonNull("tls") ? "https" : "http");
    }

    /** A null {@code value} removes the key. */
    private static void setKey(ObjectNode config, String dottedKey, JsonNode value) {
        JsonPointer key = JsonPointer.compile("/" + dottedKey.replace('.', '/'));
        ObjectNode mapping = config.withObject(key.head());
        mapping.set(key.last().getMatchingProperty(), value);
        mapping.removeNulls();
    }

    private ObjectNode describeStorageNode(LocalNode node, String zone) {
        return yaml.createObjectNode()
                .put("id", node.id())
                .put("zone", zone)
                .put("listen", node.formatSecondAddress())
                .put("monitoring_listen", node.formatHttpAddress())
                .put("data_dir", "data")
                .put("state_dir", "state");
    }

    private ObjectNode describeFrontend(LocalNode node) {
        return yaml.createObjectNode()
                .put("listen", node.formatHttpAddress())
                .put("scratch_dir", "data")
                .put("admin_token_file", SECRETS + Credentials.ADMIN_TOKEN)
                .put("token_signing_key_file", SECRETS + Credentials.TOKEN_SIGNING_KEY);
    }

    private ObjectNode describeCertificate() {
        return yaml.createObjectNode()
                .put("certificate_file", SECRETS + Credentials.CERTIFICATE)
                .put("private_key_file", SECRETS + Credentials.PRIVATE_KEY);
    }

    private static String getDefaultZone(LocalNode node) {
        int nodeIndex = Integer.parseInt(node.id().substring(node.id().indexOf('-') + 1));
        return "zone-" + nodeIndex % ZONE_COUNT;
    }

    private ObjectNode readConfig(LocalNode node) throws IOException {
        Path file = directory.getConfigFile(node);
        validateConfig(file, node.role());
        return yaml.readValue(file.toFile(), ObjectNode.class);
    }

    /** Validates a copy first, so that a mistyped option does not leave a cluster that cannot start. */
    private void writeConfig(LocalNode node, JsonNode config) throws IOException {
        Path file = directory.getConfigFile(node);
        Path candidate =
                PrivateFiles.createDirectories(requireNonNull(file.getParent())).resolve("config.yaml.new");
        String content = yaml.writeValueAsString(config);
        try {
            validateConfig(Files.writeString(candidate, content), node.role());
        } finally {
            Files.deleteIfExists(candidate);
        }
        PrivateFiles.writeString(file, content);
    }

    private static void validateConfig(Path file, Role role) throws IOException {
        switch (role) {
            case STORAGE -> ConfigReader.read(file, StorageSettings.class);
            case FRONTEND -> ConfigReader.read(file, FrontendSettings.class);
        }
    }
}
