package dev.packtable.cluster.raft;

import dev.packtable.cluster.placement.TabletMap;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;

/** Counts a leader's own copy of an entry only once it is durable, so that two followers can commit without it. */
final class LeaderFlush {
    /** A leader whose disk is further behind waits for it, since those entries stay on its heap. */
    private static final long MAX_PENDING_BYTES = 4 << 20;

    private final RaftReplica replica;

    LeaderFlush(RaftReplica replica) {
        this.replica = replica;
    }

    /** Replaces MicroRaft's flush task, which counts the leader's copy as soon as the flush has started. */
    void start() {
        RaftState state = replica.getRaftState();
        state.log().flush();
        LeaderState leader = state.leaderState();
        if (leader != null) {
            leader.flushTaskSubmitted(false);
            long logIndex = state.log().lastLogOrSnapshotIndex();
            replica.getLog().runWhenDurable(logIndex, () -> finish(leader, logIndex));
        }
    }

    private void finish(LeaderState leader, long logIndex) {
        if (!replica.isStopped()
                && leader.equals(replica.getRaftState().leaderState())
                && logIndex > leader.flushedLogIndex()) {
            leader.flushedLogIndex(logIndex);
            ((RaftNodeImpl) replica.getNode()).tryAdvanceCommitIndex();
        }
    }

    /**
     * Runs {@code action}, which counts or reveals the entries up to {@code logIndex}, once they are durable here. It runs
     * at once in a group of exactly three members, where any two copies are a quorum. During a move two followers may share a
     * zone, and a sole voter commits its first entry without {@link #start}.
     */
    void runWhenSafe(long logIndex, Runnable action) {
        RaftState state = replica.getRaftState();
        RaftGroupMembersState members = state.effectiveGroupMembers();
        if (members.getLogIndex() == state.committedGroupMembers().getLogIndex()
                && members.memberCount() == TabletMap.REPLICATION_FACTOR
                && members.votingMemberCount() == TabletMap.REPLICATION_FACTOR
                && replica.getLog().getPendingEntryBytes() <= MAX_PENDING_BYTES) {
            action.run();
        } else {
            replica.getLog().runWhenDurable(logIndex, action);
        }
    }
}
