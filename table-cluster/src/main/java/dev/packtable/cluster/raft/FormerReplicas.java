package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.Watermark;
import java.util.List;

/**
 * Records, outside the Raft store, which replicas of a replaced store must not resume if that store returns. The others
 * were only paused as far as Raft can tell, and may hold the last copy of acknowledged writes.
 *
 * <p>A group's watermark is the {@link SequencedStore#getGenerationStart} of the store that raised it, plus the lowest
 * tablet epoch in which a replica may have been created to resume. So it applies only to the stores before that one.
 */
public final class FormerReplicas {
    private static final int WATERMARKS_PER_SUFFIX = 1 + HashRange.ROOT_COUNT;

    /** Enough for every group that splits can create. */
    public static final int WATERMARK_COUNT = WATERMARKS_PER_SUFFIX * HashRange.BUCKET_COUNT;

    private final SequencedStore store;
    private final List<Watermark> groupWatermarks;

    FormerReplicas(SequencedStore store, List<Watermark> groupWatermarks) {
        this.store = store;
        this.groupWatermarks = groupWatermarks;
    }

    /** Rejects the former store's replica of the group. Only the first call syncs. */
    void rejectReplica(long groupId) {
        rejectReplicaCreatedBefore(groupId, SequencedStore.SEQUENCE_GAP - 1);
    }

    /** Does nothing before the store's first durable write, until which it has not replaced the former one. */
    void rejectReplicaCreatedBefore(long groupId, long epoch) {
        long generationStart = store.getGenerationStart();
        if (generationStart > 0 && epoch > 0) {
            getWatermark(groupId).raise(generationStart + epoch);
        }
    }

    /** Must be called before the store's first write, which must delete the rejected replicas. */
    boolean isRejected(ReplicaRecord replica) {
        return store.hasReturned()
                && getWatermark(replica.getGroupId()).get()
                        > SequencedStore.toGenerationStart(store.getBootWatermark()) + replica.getCreatedEpoch();
    }

    /** For a group of which this store has had no replica, returns whether another store's replica or a recovery has replaced the initial one. */
    boolean isInitialMemberRejected(long groupId) {
        return getWatermark(groupId).get() > 0;
    }

    private Watermark getWatermark(long groupId) {
        return groupWatermarks.get(HashRange.getRootId(groupId) + WATERMARKS_PER_SUFFIX * HashRange.getSuffix(groupId));
    }
}
