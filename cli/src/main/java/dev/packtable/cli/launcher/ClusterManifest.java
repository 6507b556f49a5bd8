package dev.packtable.cli.launcher;

import dev.packtable.cli.support.CommandException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param caFile the certificate that clients must trust, if the cluster has ever used TLS
 * @param frontendHeapBytes null to size the heap from the machine's memory
 * @param largeFrontendCount how many of the first front ends get a heap for imports
 * @param jvmOptions extra options of every node's JVM
 */
public record ClusterManifest(
        int formatVersion,
        String adminToken,
        List<LocalNode> nodes,
        @Nullable String caFile,
        @Nullable Long frontendHeapBytes,
        int largeFrontendCount,
        List<String> jvmOptions) {
    static final int FORMAT_VERSION = 1;

    public List<LocalNode> listNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public LocalNode getNodeOrThrow(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException("the cluster has no node '" + id + "'; 'cluster status' lists its nodes"));
    }

    public @Nullable Path findCaFile() {
        return caFile == null ? null : Path.of(caFile);
    }

    ClusterManifest withNodes(List<LocalNode> newNodes) {
        return new ClusterManifest(
                formatVersion, adminToken, newNodes, caFile, frontendHeapBytes, largeFrontendCount, jvmOptions);
    }

    ClusterManifest replaceNode(LocalNode replacement) {
        return withNodes(nodes.stream()
                .map(node -> node.id().equals(replacement.id()) ? replacement : node)
                .toList());
    }
}
