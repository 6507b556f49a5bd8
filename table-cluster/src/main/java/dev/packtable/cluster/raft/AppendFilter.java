package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.model.message.AppendEntriesRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Drops the empty appends with which MicroRaft announces each commit, which are half of the messages of a single write.
 * Followers serve no reads, so they can learn of a commit from the next append or heartbeat.
 */
final class AppendFilter {
    /** A heartbeat is an empty append too, so this is small beside the heartbeat period. */
    private static final Duration QUIET_PERIOD = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final Map<String, Long> lastAppendNanos = new HashMap<>();

    AppendFilter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    boolean admitAppend(Endpoint follower, AppendEntriesRequest append) {
        // Only an append whose response the leader waits for has a flow control number.
        if (append.getFlowControlSequenceNumber() != 0) {
            lastAppendNanos.put(follower.nodeId(), scheduler.getNanoTime());
            return true;
        }
        Long lastNanos = lastAppendNanos.get(follower.nodeId());
        return lastNanos == null || scheduler.hasElapsed(lastNanos, QUIET_PERIOD);
    }
}
