package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.metadata.SnapshotDecoder;
import dev.packtable.cluster.metadata.StateSummary;
import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.proto.RaftEnvelope;
import io.microraft.impl.log.RaftLog;
import java.util.Optional;

/**
 * Keeps a follower of a group that has split from writing the cells of another replica on its node, and from dropping a child's
 * only copies.
 */
record SplitGuard(RaftReplica replica, RaftStateMachine stateMachine) {
    /** Returns whether the replica needs a snapshot first. It must neither apply the log from its start nor become leader. */
    boolean isAwaitingSnapshot() {
        return getRange().depth() > 0 && replica.getLog().getLastIndex() == 0;
    }

    private HashRange getRange() {
        return StoredReplica.getRange(replica.getLog().getRecord());
    }

    /** Returns the message that the replica may handle instead of {@code message}, if any. */
    Optional<RaftEnvelope> filterMessage(RaftEnvelope message) {
        if (message.getKind() == RaftEnvelope.Kind.APPEND) {
            return isAwaitingSnapshot() && message.getLogIndex() == 0
                    ? Optional.of(message.toBuilder()
                            .clearEntries()
                            .clearCommitIndex()
                            .build())
                    : Optional.of(message);
        }
        if (!message.getHasSnapshotState() || message.getSnapshot().getChunkIndex() != 0) {
            return Optional.of(message);
        }
        StateSummary snapshot;
        try {
            snapshot = SnapshotDecoder.decodeHistory(
                    message.getSnapshot().getIndex(), message.getSnapshot().getState());
        } catch (IllegalArgumentException _) {
            // The state machine reports this when it installs the snapshot.
            return Optional.of(message);
        }
        if (snapshot.getRange(replica.getGroupId()).depth() < getRange().depth()) {
            return Optional.empty();
        }
        // The majority that committed a split must create the child with its cells, which the snapshot lacks.
        for (GroupSplit split : snapshot.getSplits()) {
            if (split.getDepth() > getRange().depth()) {
                if (split.getLogIndex() <= stateMachine.getCommittedIndex() && split.getVoterTokensCount() > 0) {
                    return Optional.empty();
                }
                if (isInLog(split)) {
                    return Optional.of(createCommit(message, split));
                }
            }
        }
        return Optional.of(message);
    }

    private boolean isInLog(GroupSplit split) {
        RaftLog log = replica.getRaftState().log();
        return log.containsLogEntry(split.getLogIndex())
                && log.getLogEntry(split.getLogIndex()).getTerm() == split.getLogTerm();
    }

    /** Returns the heartbeat that the sender of {@code chunk} could send if it still had the entry of {@code split}. */
    private static RaftEnvelope createCommit(RaftEnvelope chunk, GroupSplit split) {
        return chunk.toBuilder()
                .setKind(RaftEnvelope.Kind.APPEND)
                .clearSnapshot()
                .clearHasSnapshotState()
                .clearFlowControlSequence()
                .setLogIndex(split.getLogIndex())
                .setLogTerm(split.getLogTerm())
                .setCommitIndex(split.getLogIndex())
                .build();
    }
}
