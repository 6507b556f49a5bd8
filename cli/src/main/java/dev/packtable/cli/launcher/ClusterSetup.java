package dev.packtable.cli.launcher;

import dev.packtable.cli.support.CommandException;
import dev.packtable.frontend.ssh.HostKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates a cluster's directory, or applies launch options to an existing one. Starts no node. */
final class ClusterSetup {
    private static final int MAX_NODES_PER_ROLE = 5000;

    private ClusterSetup() {}

    static void prepareDirectory(ClusterDirectory directory, LaunchOptions options)
            throws IOException, InterruptedException {
        NodeConfigWriter configWriter = new NodeConfigWriter(directory);
        ClusterManifest manifest =
                directory.hasManifest() ? directory.readManifest() : createCluster(directory, options, configWriter);
        checkUnchanged(
                "--storage-nodes",
                options.storageNodeCount,
                manifest.listNodes(Role.STORAGE).size());
        checkUnchanged(
                "--frontends",
                options.frontendCount,
                manifest.listNodes(Role.FRONTEND).size());
        checkUnchanged(
                "--base-port",
                options.basePort,
                manifest.nodes().getFirst().url().getPort());

        Path certificate = directory.getSecretFile(Credentials.CERTIFICATE);
        if (options.needsCertificate() && !Files.exists(certificate)) {
            Credentials.createCertificate(directory);
        }
        Path hostKey = directory.getSecretFile(Credentials.SSH_HOST_KEY);
        if (options.useSsh && !Files.exists(hostKey)) {
            HostKeys.generate(hostKey);
        }
        List<LocalNode> nodes = new ArrayList<>();
        for (LocalNode node : manifest.nodes()) {
            nodes.add(configWriter.applyOptions(node, options));
        }
        ClusterManifest updated = new ClusterManifest(
                ClusterManifest.FORMAT_VERSION,
                manifest.adminToken(),
                nodes,
                Files.exists(certificate) ? certificate.toString() : null,
                options.frontendHeap == null
                        ? manifest.frontendHeapBytes()
                        : Long.valueOf(options.frontendHeap.bytes()),
                Objects.requireNonNullElse(options.largeFrontendCount, manifest.largeFrontendCount()),
                options.jvmOptions.isEmpty() ? manifest.jvmOptions() : options.jvmOptions);
        // A refused size must not be stored, or later starts would fail too.
        var _ = JvmSizing.compute(Machine.detect(), updated);
        directory.writeManifest(updated);
    }

    private static ClusterManifest createCluster(
            ClusterDirectory directory, LaunchOptions options, NodeConfigWriter configWriter) throws IOException {
        int storageNodeCount =
                Objects.requireNonNullElse(options.storageNodeCount, LaunchOptions.DEFAULT_STORAGE_NODE_COUNT);
        int frontendCount = Objects.requireNonNullElse(options.frontendCount, LaunchOptions.DEFAULT_FRONTEND_COUNT);
        if (Math.min(storageNodeCount, frontendCount) < 1
                || Math.max(storageNodeCount, frontendCount) > MAX_NODES_PER_ROLE) {
            throw new CommandException("--storage-nodes and --frontends must be from 1 to " + MAX_NODES_PER_ROLE);
        }
        // Refuses a cluster that is too large for this machine before any file is written.
        var _ = JvmSizing.compute(Machine.detect(), storageNodeCount, frontendCount, 0, null);
        int basePort = Ports.selectBasePort(options.basePort, storageNodeCount + frontendCount);

        List<LocalNode> nodes = new ArrayList<>();
        for (Role role : Role.values()) {
            for (int index = 0; index < (role == Role.STORAGE ? storageNodeCount : frontendCount); index++) {
                nodes.add(directory.describeNode(role, index, basePort + nodes.size() * Ports.PORTS_PER_NODE));
            }
        }
        if (nodes.stream().anyMatch(node -> Files.exists(Path.of(node.dataDir())))) {
            throw new CommandException(
                    directory.path() + " has node data but no cluster.json; restore that file or choose another --dir");
        }
        ClusterManifest manifest = new ClusterManifest(
                ClusterManifest.FORMAT_VERSION, Credentials.createSecrets(directory), nodes, null, null, 0, List.of());
        configWriter.createConfigs(manifest);
        return manifest;
    }

    /** Only warns, so that the command that created a cluster still restarts it after nodes were added or removed. */
    private static void checkUnchanged(String option, @Nullable Integer requestedValue, int actualValue) {
        if (requestedValue != null && requestedValue != actualValue) {
            System.err.println("packtable: ignoring " + option + " " + requestedValue + ": the existing cluster has "
                    + actualValue);
        }
    }
}
