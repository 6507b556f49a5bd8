package dev.packtable.frontend.affinity;

import java.time.Duration;
import java.util.Optional;

/** A period that doubles each time it restarts without a reset in between. Thread-safe. */
final class Backoff {
    private static final Duration MIN_DURATION = Duration.ofSeconds(2);
    private static final int MAX_DOUBLING_COUNT = 7;

    private int startCount;
    private volatile long endNanos;

    Backoff(long nowNanos) {
        endNanos = nowNanos;
    }

    boolean isActive(long nowNanos) {
        return nowNanos - endNanos < 0;
    }

    /** Returns the duration of the new period, or nothing if one is active. So requests that fail together count once. */
    synchronized Optional<Duration> tryStart(long nowNanos) {
        if (isActive(nowNanos)) {
            return Optional.empty();
        }
        Duration duration = MIN_DURATION.multipliedBy(1L << Math.min(startCount++, MAX_DOUBLING_COUNT));
        endNanos = nowNanos + duration.toNanos();
        return Optional.of(duration);
    }

    /** Makes the next period short, and ends an active one that has doubled. */
    synchronized void reset(long nowNanos) {
        if (startCount > 1 && isActive(nowNanos)) {
            endNanos = nowNanos;
        }
        startCount = 0;
    }
}
