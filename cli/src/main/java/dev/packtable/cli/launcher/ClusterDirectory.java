package dev.packtable.cli.launcher;

import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The files of a local cluster: {@code cluster.json}, {@code secrets/} and one directory per node. */
record ClusterDirectory(Path path) {
    private static final String MANIFEST_FILE_NAME = "cluster.json";

    boolean hasManifest() {
        return Files.exists(path.resolve(MANIFEST_FILE_NAME));
    }

    ClusterManifest readManifest() throws IOException {
        Path file = path.resolve(MANIFEST_FILE_NAME);
        ClusterManifest manifest = Json.readVersionedFile(file, ClusterManifest.FORMAT_VERSION, ClusterManifest.class);
        // The directory may have been moved or copied since the manifest was written.
        return manifest.withNodes(manifest.nodes().stream()
                .map(node -> new LocalNode(node.id(), node.role(), node.pid(), node.url(), getDataDirectory(node.id())))
                .toList());
    }

    void writeManifest(ClusterManifest manifest) throws IOException {
        PrivateFiles.writeString(path.resolve(MANIFEST_FILE_NAME), Json.format(manifest) + "\n");
    }

    /** Excludes other launcher processes until the returned channel is closed. */
    FileChannel acquireLock() throws IOException {
        FileChannel channel =
                FileChannel.open(path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    LocalNode describeNode(Role role, int index, int port) {
        String id = role.getCommandName() + "-" + index;
        return new LocalNode(id, role, 0, URI.create("http://" + LocalNode.HOST + ":" + port), getDataDirectory(id));
    }

    private String getDataDirectory(String nodeId) {
        return path.resolve(nodeId, "data").toString();
    }

    Path getConfigFile(LocalNode node) {
        return path.resolve(node.id(), "config.yaml");
    }

    Path getLogFile(LocalNode node) {
        return path.resolve(node.id(), "node.log");
    }

    AotCache getAotCache(Role role) {
        return new AotCache(path.resolve(role.getCommandName() + ".aot"));
    }

    Path getSecretFile(String name) {
        return path.resolve("secrets", name);
    }
}
