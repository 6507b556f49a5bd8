package dev.packtable.cluster.node;

import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Times the writes of a store, one at a time, so that no two samples share a sync. Thread-safe. */
final class SyncLatencies {
    private static final int MIN_SLOW_SAMPLE_COUNT = 3;

    /** A pending write that exceeds the limit by this much counts at once, since its sync may never return. */
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier nanoClock;
    private final LatencyWindow window = new LatencyWindow();
    private boolean timing;
    private long startNanos;

    SyncLatencies(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized void recordWrite(CompletableFuture<Done> durable) {
        if (!timing) {
            timing = true;
            startNanos = nanoClock.getAsLong();
            Futures.onCompletion(durable, _ -> addSample(), _ -> addSample());
        }
    }

    private synchronized void addSample() {
        window.add(getPendingNanos());
        timing = false;
    }

    /** Returns the age of the write that is being timed, or 0. */
    synchronized long getPendingNanos() {
        return timing ? nanoClock.getAsLong() - startNanos : 0;
    }

    synchronized boolean isAbove(long limitNanos) {
        return window.countAbove(limitNanos, MIN_SLOW_SAMPLE_COUNT) == MIN_SLOW_SAMPLE_COUNT
                || getPendingNanos() - STALL_NANOS > limitNanos;
    }

    synchronized OptionalLong findUpperNanos() {
        return window.findUpperNanos().stream()
                .map(nanos -> Math.max(nanos, getPendingNanos()))
                .findAny();
    }
}
