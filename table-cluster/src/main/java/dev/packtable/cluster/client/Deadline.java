package dev.packtable.cluster.client;

import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.UnavailableException;
import java.time.Duration;

/** The time limit of one operation, and the growing delay between its retries. Confined to its scheduler. */
final class Deadline {
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(150);

    private final Scheduler scheduler;
    private final Duration limit;
    private final long startNanos;

    Deadline(Scheduler scheduler, Duration limit) {
        this.scheduler = scheduler;
        this.limit = limit;
        this.startNanos = scheduler.getNanoTime();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    private long getElapsedNanos() {
        return scheduler.getNanoTime() - startNanos;
    }

    boolean isExpired() {
        return scheduler.hasElapsed(startNanos, limit);
    }

    /** A call gets all the time that is left. Sending it again to a node that is only slow would add to the overload. */
    Duration getCallTimeout() {
        return limit.minusNanos(getElapsedNanos());
    }

    /** Half of the time spent so far. Operations that began at different times therefore retry at different times. */
    Duration getRetryDelay() {
        return Duration.ofNanos(
                Math.clamp(getElapsedNanos() / 2, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos()));
    }

    UnavailableException createFailure(Object subject, Object reasons) {
        return new UnavailableException(subject + " was unavailable for " + limit.toMillis() + " ms: " + reasons);
    }
}
