package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.SnapshotDecoder;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import io.microraft.impl.log.RaftLog;

/**
 * Recognizes a message that would replace entries of {@code log} up to {@code commitIndex}, or a state that
 * has reached {@code position}. Only a leader that was elected
 * without acknowledged writes sends one.
 */
record DivergenceCheck(RaftLog log, long commitIndex, HistoryPosition position) {
    /** {@code message} is an append or a snapshot chunk, of the replica's term or a later one. */
    boolean replacesCommittedEntry(RaftEnvelope message) {
        if (!message.hasSnapshot()) {
            return isFromNewLeaderWithShortLog(message)
                    || hasOtherTerm(message.getLogIndex(), message.getLogTerm())
                    || message.getEntriesList().stream()
                            .anyMatch(entry -> hasOtherTerm(entry.getIndex(), entry.getTerm()));
        }
        SnapshotChunkRecord chunk = message.getSnapshot();
        return chunk.getIndex() < commitIndex
                ? hasOtherTerm(chunk.getIndex(), chunk.getTerm())
                : message.getHasSnapshotState() && chunk.getChunkIndex() == 0 && lacksCommit(chunk);
    }

    /** MicroRaft would acknowledge its commit index. A leader whose entries are in the log may just have been delayed. */
    private boolean isFromNewLeaderWithShortLog(RaftEnvelope append) {
        return append.getTerm() > log.lastLogOrSnapshotTerm() && append.getSenderLastLogIndex() < commitIndex;
    }

    private boolean hasOtherTerm(long index, int term) {
        if (index == 0 || index > commitIndex) {
            return false;
        }
        return index == log.snapshotIndex()
                ? log.snapshotEntry().getTerm() != term
                : log.containsLogEntry(index) && log.getLogEntry(index).getTerm() != term;
    }

    /** The first chunk of a snapshot holds its term history. */
    private boolean lacksCommit(SnapshotChunkRecord firstChunk) {
        try {
            return SnapshotDecoder.decodeHistory(firstChunk.getIndex(), firstChunk.getState())
                    .hasLost(position);
        } catch (IllegalArgumentException _) {
            // The state machine reports this when it installs the snapshot.
            return false;
        }
    }
}
