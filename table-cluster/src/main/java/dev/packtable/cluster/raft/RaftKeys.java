package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.metadata.StateKeys;
import dev.packtable.cluster.proto.CheckpointRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.storage.Batch;
import java.nio.ByteBuffer;

/** The keys of the Raft store: a kind byte, the group ID and, for entries and snapshots, a log index. */
final class RaftKeys {
    private static final byte REPLICA = 1;
    private static final byte ENTRY = 2;
    private static final byte SNAPSHOT = 3;

    /** {@link StateKeys#PREFIX} follows it. Release 0.3.0 ignores both. */
    private static final byte CHECKPOINT = 5;

    private RaftKeys() {}

    static byte[] ofReplica(long groupId) {
        return encode(REPLICA, groupId, 0, 0);
    }

    static byte[] ofEntry(long groupId, long logIndex) {
        return encode(ENTRY, groupId, logIndex, 0);
    }

    static byte[] ofSnapshotChunk(long groupId, long logIndex, int chunkIndex) {
        return encode(SNAPSHOT, groupId, logIndex, chunkIndex);
    }

    static byte[] ofCheckpoint(long groupId) {
        return encode(CHECKPOINT, groupId, 0, 0);
    }

    static long decodeGroupId(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    /** Deletes the checkpoint and its cells. */
    static Batch deleteState(Batch batch, HashRange range) {
        return new StateKeys(range.groupId()).deleteAll(batch.delete(ofCheckpoint(range.groupId())), range.depth());
    }

    /** Deletes the chunks of the snapshots from {@code startIndex} to {@code endIndex}, exclusive. */
    static Batch deleteSnapshots(Batch batch, long groupId, long startIndex, long endIndex) {
        return batch.deleteRange(ofSnapshotChunk(groupId, startIndex, 0), ofSnapshotChunk(groupId, endIndex, 0));
    }

    static Batch putChunk(Batch batch, long groupId, SnapshotChunkRecord chunk) {
        return batch.put(ofSnapshotChunk(groupId, chunk.getIndex(), chunk.getChunkIndex()), chunk.toByteArray());
    }

    static Batch putCheckpoint(Batch batch, ReplicaRecord replica, SnapshotChunkRecord header) {
        return batch.put(
                ofCheckpoint(replica.getGroupId()),
                CheckpointRecord.newBuilder()
                        .setEndpoint(replica.getEndpoint())
                        .setHeader(header)
                        .build()
                        .toByteArray());
    }

    static Batch deleteGroup(Batch batch, ReplicaRecord replica) {
        long groupId = replica.getGroupId();
        return deleteState(batch, StoredReplica.getRange(replica))
                .delete(ofReplica(groupId))
                .deleteRange(ofEntry(groupId, 0), ofEntry(groupId + 1, 0))
                .deleteRange(ofSnapshotChunk(groupId, 0, 0), ofSnapshotChunk(groupId + 1, 0, 0));
    }

    static Batch deleteAllGroups() {
        return new Batch()
                .deleteRange(new byte[] {REPLICA}, new byte[] {SNAPSHOT + 1})
                .deleteRange(new byte[] {CHECKPOINT}, new byte[] {StateKeys.PREFIX + 1});
    }

    private static byte[] encode(byte kind, long groupId, long logIndex, int chunkIndex) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES)
                .put(kind)
                .putLong(groupId)
                .putLong(logIndex)
                .putInt(chunkIndex)
                .array();
    }
}
