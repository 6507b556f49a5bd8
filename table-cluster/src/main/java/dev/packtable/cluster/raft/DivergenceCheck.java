package dev.packtable.cluster.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.proto.CommitRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import io.microraft.impl.log.RaftLog;
import java.util.List;

/**
 * Recognizes a message that would replace entries of {@code log} up to {@code commit}. Only a leader that was elected
 * without acknowledged writes sends one.
 */
record DivergenceCheck(RaftLog log, CommitRecord commit) {
    /** {@code message} is an append or a snapshot chunk, of the replica's term or a later one. */
    boolean replacesCommittedEntry(RaftEnvelope message) {
        if (!message.hasSnapshot()) {
            return isFromNewLeaderWithShortLog(message)
                    || hasOtherTerm(message.getLogIndex(), message.getLogTerm())
                    || message.getEntriesList().stream()
                            .anyMatch(entry -> hasOtherTerm(entry.getIndex(), entry.getTerm()));
        }
        SnapshotChunkRecord chunk = message.getSnapshot();
        return chunk.getIndex() < commit.getIndex()
                ? hasOtherTerm(chunk.getIndex(), chunk.getTerm())
                : message.getHasSnapshotState() && chunk.getChunkIndex() == 0 && lacksCommit(chunk);
    }

    /** MicroRaft would acknowledge its commit index. A leader whose entries are in the log may just have been delayed. */
    private boolean isFromNewLeaderWithShortLog(RaftEnvelope append) {
        return append.getTerm() > log.lastLogOrSnapshotTerm() && append.getSenderLastLogIndex() < commit.getIndex();
    }

    private boolean hasOtherTerm(long index, int term) {
        return index > 0
                && index <= commit.getIndex()
                && log.containsLogEntry(index)
                && log.getLogEntry(index).getTerm() != term;
    }

    /** The first chunk of a snapshot holds its term history. */
    private boolean lacksCommit(SnapshotChunkRecord firstChunk) {
        try {
            return MetadataState.restore(firstChunk.getIndex(), List.of(firstChunk.getState()))
                    .hasLost(commit.getPosition());
        } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
            // The state machine reports this when it installs the snapshot.
            return false;
        }
    }
}
