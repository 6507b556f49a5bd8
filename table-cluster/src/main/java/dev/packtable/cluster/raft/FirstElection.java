package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import java.time.Duration;

/**
 * Lets only the first member of a split's child become a candidate for a moment. All members start within milliseconds, so they
 * would vote for themselves, and the child's partitions would wait for an election timeout.
 */
final class FirstElection {
    /** Below the election timeout, after which every member may be a candidate. */
    private static final Duration DURATION = Duration.ofMillis(300);

    private final RaftReplica replica;
    private final RaftTiming timing;
    private boolean active;

    FirstElection(RaftReplica replica, RaftTiming timing) {
        this.replica = replica;
        this.timing = timing;
    }

    void start(Scheduler scheduler) {
        active = true;
        scheduler.schedule(DURATION, () -> active = false);
    }

    /** Returns whether the replica should ignore a granted pre-vote. */
    boolean isYielding() {
        return active && !isFirstMember();
    }

    /** A member's pre-vote shows that it has started. It has missed an earlier request of the first member. */
    void handlePreVote() {
        if (active && isFirstMember()) {
            timing.execute(() -> {
                if (replica.getRaftState().role() == RaftRole.FOLLOWER) {
                    ((RaftNodeImpl) replica.getNode()).runPreVote();
                }
            });
        }
    }

    private boolean isFirstMember() {
        return Endpoint.of(replica.getLog().getRecord().getInitialMembers().getVoters(0))
                .equals(replica.getEndpoint());
    }
}
