package dev.packtable.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.cluster.raft.FormerReplicas;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.cluster.storage.WatermarkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** What a node keeps outside its data directory: its ID and a watermark for each store. One process can open it at a time. */
final class StateDirectory implements AutoCloseable {
    final WatermarkFile raftWatermark;
    final WatermarkFile formerRaftWatermark;
    final WatermarkFile groupWatermarks;
    final WatermarkFile contentWatermark;

    StateDirectory(Path directory, String nodeId) throws IOException {
        claimDirectory(directory, nodeId);
        raftWatermark = new WatermarkFile(directory.resolve("raft.watermark"));
        formerRaftWatermark = new WatermarkFile(directory.resolve("raft.former-watermark"));
        groupWatermarks = new WatermarkFile(directory.resolve("raft.group-watermarks"), FormerReplicas.WATERMARK_COUNT);
        contentWatermark = new WatermarkFile(directory.resolve("content.watermark"));
        Directories.sync(directory);
    }

    /** Creates {@code directory} if needed, and refuses one that another node has used. */
    private static void claimDirectory(Path directory, String nodeId) throws IOException {
        Path file = Directories.create(directory).resolve("node-id");
        String ownerId = Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "";
        if (ownerId.isEmpty()) {
            Files.writeString(
                    file, nodeId + "\n", StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } else if (!ownerId.equals(nodeId)) {
            throw new IOException(directory + " belongs to node '" + ownerId + "', not '" + nodeId + "'");
        }
    }

    @Override
    public void close() throws IOException {
        contentWatermark.close();
        groupWatermarks.close();
        formerRaftWatermark.close();
        raftWatermark.close();
    }
}
