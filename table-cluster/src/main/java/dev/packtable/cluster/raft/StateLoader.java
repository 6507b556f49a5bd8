package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.metadata.SnapshotDecoder;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Opens a replica's state, after it has rebuilt the cells from a stored snapshot if necessary. The heap holds one chunk at a time. */
record StateLoader(RaftContext context, ReplicaRecord replica, BatchWriter writer) {
    CompletableFuture<MetadataState> loadState(StoredReplica stored) {
        return stored.hasCurrentCheckpoint() ? openState(Done.asFuture()) : importSnapshot(stored.snapshot());
    }

    /**
     * Replaces the stored cells with those of {@code snapshot}, or with none if that header is empty. Only the last write
     * makes them a checkpoint, so after a crash the import starts again.
     */
    CompletableFuture<MetadataState> importSnapshot(SnapshotChunkRecord snapshot) {
        SnapshotDecoder decoder = new SnapshotDecoder(replica.getGroupId(), snapshot.getIndex());
        CompletableFuture<Done> deleted = snapshot.getChunkCount() == 0
                ? writer.deleteState(List.of())
                : // The chunks can be read once the writes before this one are durable.
                writer.write(new Batch())
                        .thenApplyAsync(
                                _ -> SnapshotDecoder.decodeHistory(snapshot.getIndex(), readChunk(snapshot, 0)),
                                context.workers())
                        .thenCompose(summary -> writer.deleteState(summary.getSplits()));
        return openState(deleted.thenCompose(_ -> Batches.runSequentially(
                IntStream.range(0, snapshot.getChunkCount()).boxed().toList(),
                context.workers(),
                chunkIndex -> importChunk(decoder, snapshot, chunkIndex))));
    }

    private ByteString readChunk(SnapshotChunkRecord snapshot, int chunkIndex) {
        byte[] stored =
                context.store().get(RaftKeys.ofSnapshotChunk(replica.getGroupId(), snapshot.getIndex(), chunkIndex));
        if (stored == null) {
            throw new IllegalStateException("group %d has no chunk %d of the snapshot at index %d"
                    .formatted(replica.getGroupId(), chunkIndex, snapshot.getIndex()));
        }
        return StorageException.parseOrThrow(SnapshotChunkRecord.parser(), stored)
                .getState();
    }

    private CompletableFuture<Done> importChunk(SnapshotDecoder decoder, SnapshotChunkRecord snapshot, int chunkIndex) {
        Batch batch = decoder.decodeChunk(readChunk(snapshot, chunkIndex));
        if (chunkIndex == snapshot.getChunkCount() - 1) {
            RaftKeys.putCheckpoint(
                    batch, replica, snapshot.toBuilder().clearChunkCount().build());
        }
        return writer.write(batch);
    }

    private CompletableFuture<MetadataState> openState(CompletableFuture<Done> stored) {
        return stored.thenApplyAsync(
                _ -> new MetadataState(context.store(), replica.getGroupId(), context.cacheBudget()),
                context.stateThreads());
    }
}
