package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.TabletMap;
import io.microraft.RaftConfig.RaftConfigBuilder;

/**
 * Bounds the length of a group's log, and the bytes that are not committed.
 *
 * @param snapshotInterval the log on the heap is truncated at each multiple of this log index
 */
record LogLimits(int snapshotInterval) {
    private static final int MAX_UNCOMMITTED_ENTRIES = 1024;
    /** Far above what a leader admits, because a new leader whose log is full cannot start its term. */
    private static final int UNCOMMITTED_CAPACITY = 4 * MAX_UNCOMMITTED_ENTRIES;

    private static final int MAX_UNCOMMITTED_BYTES = 8 << 20;

    /** Each entry of the placement group holds a whole tablet map, so it keeps few. */
    static LogLimits forGroup(long groupId, MetadataLimits limits) {
        return new LogLimits(groupId == TabletMap.PLACEMENT_GROUP_ID ? 32 : limits.snapshotInterval());
    }

    RaftConfigBuilder applyTo(RaftConfigBuilder config) {
        return config.setCommitCountToTakeSnapshot(snapshotInterval).setMaxPendingLogEntryCount(UNCOMMITTED_CAPACITY);
    }

    /** MicroRaft keeps up to this many entries before a snapshot, for followers that lag a little. */
    int getRetainedEntryCount() {
        return snapshotInterval / 10;
    }

    /** Bounds the entries that a restart applies again. */
    int getMaxEntriesPerCheckpoint() {
        return snapshotInterval / 4;
    }

    /** A follower stores at most this many entries after the state from which it would restart, since MicroRaft must hold them all. */
    int getMaxStoredEntryCount() {
        return snapshotInterval + UNCOMMITTED_CAPACITY;
    }

    /** {@code storedEntryCount} is as in {@link #getMaxStoredEntryCount}. The leader stays well below its followers' limit. */
    boolean canAppend(long unappliedEntryCount, long uncommittedBytes, long storedEntryCount) {
        return unappliedEntryCount < MAX_UNCOMMITTED_ENTRIES
                && uncommittedBytes < MAX_UNCOMMITTED_BYTES
                && storedEntryCount < getMaxStoredEntryCount() - MAX_UNCOMMITTED_ENTRIES;
    }

    /** Returns whether a multiple of the snapshot interval follows {@code previousIndex}, and is at most {@code index}. */
    boolean crossesInterval(long previousIndex, long index) {
        return index / snapshotInterval > previousIndex / snapshotInterval;
    }

    /**
     * Returns whether release 0.3.0 may be given a snapshot at {@code index}. If its next one followed within the retained entry
     * count, MicroRaft would move the start of its log back over entries that it does not have.
     */
    boolean isSafeForRollback(long index) {
        return index % snapshotInterval <= snapshotInterval - getRetainedEntryCount();
    }
}
