package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.SnapshotEncoder;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StoreView;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads a replica's last durable checkpoint as the chunks of a snapshot, on the workers. Later writes do not affect it. Thread-safe. */
final class CheckpointReader {
    private final RaftContext context;
    private final long groupId;
    private final StoreView view;
    private final SnapshotEncoder encoder;
    private final CompletableFuture<SnapshotChunkRecord> header = new CompletableFuture<>();

    /** The caller must call {@link #close}. */
    CheckpointReader(RaftContext context, ReplicaRecord replica) {
        this.context = context;
        groupId = replica.getGroupId();
        view = context.store().openView();
        encoder = new SnapshotEncoder(view, groupId, context.limits().snapshotChunkBytes());
        findChunks(replica);
    }

    /** Takes one task per chunk, so that it does not monopolize a worker. */
    private void findChunks(ReplicaRecord replica) {
        Futures.onCompletion(
                CompletableFuture.runAsync(
                                () -> {
                                    if (encoder.findNextChunk()) {
                                        findChunks(replica);
                                    } else {
                                        header.complete(StoredReplica.readCheckpointHeader(view, replica).toBuilder()
                                                .setChunkCount(encoder.getChunkCount())
                                                .build());
                                    }
                                },
                                context.workers())
                        .thenApply(_ -> Done.DONE),
                _ -> {},
                header::completeExceptionally);
    }

    /** Returns the header with its chunk count, after one pass over the cells. Its index is 0 if there is no checkpoint. */
    CompletableFuture<SnapshotChunkRecord> getHeader() {
        return header;
    }

    CompletableFuture<SnapshotChunkRecord> readChunk(int chunkIndex) {
        return header.thenApplyAsync(
                found -> found.toBuilder()
                        .setChunkIndex(chunkIndex)
                        .setState(encoder.encodeChunk(chunkIndex))
                        .build(),
                context.workers());
    }

    /**
     * Stores the checkpoint as the group's only snapshot, closes this reader, and returns the header. {@code finalChanges} are
     * atomic with the chunk that completes the snapshot.
     */
    CompletableFuture<SnapshotChunkRecord> storeSnapshot(BatchWriter writer, Batch finalChanges) {
        return header.thenCompose(found -> Batches.runSequentially(
                                IntStream.range(0, found.getChunkCount())
                                        .boxed()
                                        .toList(),
                                context.workers(),
                                chunkIndex -> readChunk(chunkIndex)
                                        .thenCompose(chunk -> writer.write(createBatch(chunk, finalChanges))))
                        .thenApply(_ -> found))
                .whenComplete((_, _) -> close());
    }

    private Batch createBatch(SnapshotChunkRecord chunk, Batch finalChanges) {
        Batch batch = new Batch();
        if (chunk.getChunkIndex() == 0) {
            // A partly received snapshot can have the same index.
            RaftKeys.deleteSnapshots(batch, groupId, chunk.getIndex(), chunk.getIndex() + 1);
        }
        if (chunk.getChunkIndex() == chunk.getChunkCount() - 1) {
            RaftKeys.deleteSnapshots(batch, groupId, 0, chunk.getIndex()).addAll(finalChanges);
        }
        return RaftKeys.putChunk(batch, groupId, chunk);
    }

    /** Reads in progress may fail. */
    void close() {
        context.workers().execute(view::close);
    }
}
