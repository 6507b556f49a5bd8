package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.metadata.SnapshotDecoder;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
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
        return openState(writer.write(RaftKeys.deleteState(new Batch(), replica.getGroupId()))
                .thenCompose(_ -> Batches.runSequentially(
                        IntStream.range(0, snapshot.getChunkCount()).boxed().toList(),
                        context.workers(),
                        chunkIndex -> importChunk(decoder, snapshot, chunkIndex))));
    }

    private CompletableFuture<Done> importChunk(SnapshotDecoder decoder, SnapshotChunkRecord snapshot, int chunkIndex) {
        byte[] stored =
                context.store().get(RaftKeys.ofSnapshotChunk(replica.getGroupId(), snapshot.getIndex(), chunkIndex));
        if (stored == null) {
            throw new IllegalStateException("group %d has no chunk %d of the snapshot at index %d"
                    .formatted(replica.getGroupId(), chunkIndex, snapshot.getIndex()));
        }
        Batch batch = decoder.decodeChunk(StorageException.parseOrThrow(SnapshotChunkRecord.parser(), stored)
                .getState());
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
