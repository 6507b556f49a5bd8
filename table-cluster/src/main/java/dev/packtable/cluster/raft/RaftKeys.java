package dev.packtable.cluster.raft;

import dev.packtable.cluster.storage.Batch;
import java.nio.ByteBuffer;

/** The keys of the Raft store: a kind byte, the group ID and, for entries and snapshots, a log index. */
final class RaftKeys {
    private static final byte REPLICA = 1;
    private static final byte ENTRY = 2;
    private static final byte SNAPSHOT = 3;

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

    static Batch deleteGroup(Batch batch, long groupId) {
        return batch.delete(ofReplica(groupId))
                .deleteRange(ofEntry(groupId, 0), ofEntry(groupId + 1, 0))
                .deleteRange(ofSnapshotChunk(groupId, 0, 0), ofSnapshotChunk(groupId + 1, 0, 0));
    }

    static Batch deleteAllGroups() {
        return new Batch().deleteRange(new byte[] {REPLICA}, new byte[] {SNAPSHOT + 1});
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
