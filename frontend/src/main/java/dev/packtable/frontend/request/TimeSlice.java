package dev.packtable.frontend.request;

/** Virtual threads are not preempted, so long work must yield, or it keeps its core from polls. Not thread-safe. */
public final class TimeSlice {
    private static final long DURATION_NANOS = 2_000_000;

    private long startNanos = System.nanoTime();

    public void yieldIfExpired() {
        if (System.nanoTime() - startNanos > DURATION_NANOS) {
            Thread.yield();
            startNanos = System.nanoTime();
        }
    }
}
