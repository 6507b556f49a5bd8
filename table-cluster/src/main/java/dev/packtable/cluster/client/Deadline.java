package dev.packtable.cluster.client;

import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.function.Supplier;

/** The time limit of one operation, and the growing delay between its retries. Confined to its scheduler. */
final class Deadline {
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(150);

    private final Scheduler scheduler;
    private final Duration timeout;
    private final long startNanos;
    private Supplier<UnavailableException> pendingFailure = () -> createFailure("the table", "no response");
    private Runnable cancelAction = () -> {};
    private boolean cancelled;

    Deadline(Scheduler scheduler, Duration timeout) {
        this.scheduler = scheduler;
        this.timeout = timeout;
        this.startNanos = scheduler.getNanoTime();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    private long getElapsedNanos() {
        return scheduler.getNanoTime() - startNanos;
    }

    boolean isExpired() {
        return cancelled || scheduler.hasElapsed(startNanos, timeout);
    }

    /** Expires now, since the caller has gone. */
    void cancel() {
        cancelled = true;
        cancelAction.run();
    }

    void setCancelAction(Runnable action) {
        cancelAction = action;
    }

    /** A call gets all the time that is left. Sending it again to a node that is only slow would add to the overload. */
    Duration getCallTimeout() {
        return timeout.minusNanos(getElapsedNanos());
    }

    /** Half of the time spent so far. Operations that began at different times therefore retry at different times. */
    Duration getRetryDelay() {
        return Duration.ofNanos(
                Math.clamp(getElapsedNanos() / 2, MIN_RETRY_DELAY.toNanos(), MAX_RETRY_DELAY.toNanos()));
    }

    void setPendingFailure(Supplier<UnavailableException> failure) {
        pendingFailure = failure;
    }

    /** Describes what the operation is waiting for, for the others that have waited behind it. */
    UnavailableException createPendingFailure() {
        return pendingFailure.get();
    }

    UnavailableException createFailure(Object subject, Object reasons) {
        return new UnavailableException(subject + " was unavailable for " + timeout.toMillis() + " ms: " + reasons);
    }
}
