package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.placement.TabletMap;
import io.microraft.RaftConfig.RaftConfigBuilder;

/**
 * Bounds the length of a group's log, and the bytes that are not committed.
 *
 * @param snapshotInterval MicroRaft takes a snapshot at each multiple of this log index
 */
record LogLimits(int snapshotInterval) {
    private static final int MAX_UNCOMMITTED_ENTRIES = 1024;
    /** Far above what a leader admits, because a new leader whose log is full cannot start its term. */
    private static final int UNCOMMITTED_CAPACITY = 4 * MAX_UNCOMMITTED_ENTRIES;

    private static final int MAX_UNCOMMITTED_BYTES = 8 << 20;
    private static final int MIN_SNAPSHOT_LOG_BYTES = 256 << 10;

    /** Each entry of the placement group holds a whole tablet map, so it keeps few. */
    static LogLimits forGroup(long groupId) {
        return new LogLimits(groupId == TabletMap.PLACEMENT_GROUP_ID ? 32 : 8192);
    }

    RaftConfigBuilder applyTo(RaftConfigBuilder config) {
        return config.setCommitCountToTakeSnapshot(snapshotInterval).setMaxPendingLogEntryCount(UNCOMMITTED_CAPACITY);
    }

    /** MicroRaft keeps up to this many entries before a snapshot, for followers that lag a little. */
    private int getRetainedEntryCount() {
        return snapshotInterval / 10;
    }

    int getMaxEntryCount() {
        return snapshotInterval + getRetainedEntryCount() + UNCOMMITTED_CAPACITY;
    }

    boolean canAppend(long uncommittedEntryCount, long uncommittedBytes) {
        return uncommittedEntryCount < MAX_UNCOMMITTED_ENTRIES && uncommittedBytes < MAX_UNCOMMITTED_BYTES;
    }

    /**
     * A snapshot is due when the log outweighs the state. Two snapshots must be further apart than the retained entry
     * count, or MicroRaft moves the start of its log back over entries that it has already dropped.
     */
    boolean isSnapshotDue(RaftStateMachine stateMachine, long lastLogIndex) {
        MetadataState state = stateMachine.getState();
        long nextAutomaticIndex = (state.getAppliedIndex() / snapshotInterval + 1) * snapshotInterval;
        return stateMachine.getBytesSinceSnapshot() > Math.max(MIN_SNAPSHOT_LOG_BYTES, state.getSizeBytes())
                && state.getAppliedIndex() - stateMachine.getSnapshotIndex() > getRetainedEntryCount()
                && nextAutomaticIndex - lastLogIndex > getRetainedEntryCount() + MAX_UNCOMMITTED_ENTRIES;
    }
}
