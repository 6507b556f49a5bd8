package dev.packtable.cluster.metadata;

/**
 * Bounds the memory and the log of a node's metadata tablets.
 *
 * @param cacheBytes the heap for the cached cells of all groups
 * @param checkpointBytes a group writes its changes to the store once they or their log entries amount to this much
 * @param snapshotChunkBytes the size at which a chunk of a snapshot ends
 * @param minRetainedLogBytes how much of its log a small group keeps before its checkpoint, for followers that lag
 * @param snapshotInterval how many log entries the heap holds. A rollback needs the value of release 0.3.0.
 */
public record MetadataLimits(
        long cacheBytes, int checkpointBytes, int snapshotChunkBytes, long minRetainedLogBytes, int snapshotInterval) {
    /** A checkpoint or a chunk delays the node's other Raft writes and messages by a few milliseconds. */
    public static MetadataLimits withCacheBytes(long cacheBytes) {
        return new MetadataLimits(cacheBytes, 128 << 10, 256 << 10, 1 << 20, 8192);
    }
}
