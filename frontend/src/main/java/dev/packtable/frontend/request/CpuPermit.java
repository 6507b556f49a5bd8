package dev.packtable.frontend.request;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * One response's share of a limit on the responses that compute at once. Not thread-safe.
 *
 * <p>The limit is soft, because the other holders may be waiting for storage: a response that times out continues without
 * a permit to its end.
 */
final class CpuPermit {
    /** Bounds the delay of a pack's first byte. */
    private static final Duration TIMEOUT = Duration.ofMillis(400);

    private final Semaphore permits;
    private boolean isHeld;
    private boolean hasTimedOut;

    CpuPermit(Semaphore permits) {
        this.permits = permits;
    }

    void acquire() {
        try {
            isHeld = !hasTimedOut && permits.tryAcquire(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        hasTimedOut = !isHeld;
    }

    void release() {
        if (isHeld) {
            isHeld = false;
            permits.release();
        }
    }
}
