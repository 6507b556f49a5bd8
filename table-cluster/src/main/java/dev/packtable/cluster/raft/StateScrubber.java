package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.StateKeys;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StoreView;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Reads all stored cells now and then, which makes the store verify their checksums. Otherwise the damage to a cell that nobody
 * reads would be found only when a snapshot needs it, and so when another replica has been lost already.
 */
final class StateScrubber {
    private static final int PAGE_BYTES = 256 << 10;
    private static final Duration PAGE_DELAY = Duration.ofMillis(50);
    private static final int REST_RATIO = 20;
    private static final Duration MIN_REST = Duration.ofMinutes(1);
    private static final Duration MAX_REST = Duration.ofDays(1);

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Executor workers;
    private final Consumer<Throwable> onFailure;

    StateScrubber(KeyValueStore store, Scheduler scheduler, Executor workers, Consumer<Throwable> onFailure) {
        this.store = store;
        this.scheduler = scheduler;
        this.workers = workers;
        this.onFailure = onFailure;
    }

    /** Starts a pass after {@code delay}, and repeats it for as long as the scheduler runs. */
    void schedulePass(Duration delay) {
        scheduler.schedule(delay, () -> scrubFrom(new byte[] {StateKeys.PREFIX}, scheduler.getNanoTime()));
    }

    private void scrubFrom(byte[] start, long passStartNanos) {
        scheduler.onCompletion(
                CompletableFuture.supplyAsync(() -> readPage(start), workers),
                next -> next.ifPresentOrElse(
                        key -> scheduler.schedule(PAGE_DELAY, () -> scrubFrom(key, passStartNanos)),
                        () -> schedulePass(Duration.ofNanos(Math.clamp(
                                REST_RATIO * (scheduler.getNanoTime() - passStartNanos),
                                MIN_REST.toNanos(),
                                MAX_REST.toNanos())))),
                onFailure);
    }

    /** Returns the start of the next page. A view's reads do not fill the block cache. */
    private Optional<byte[]> readPage(byte[] start) {
        AtomicReference<byte[]> next = new AtomicReference<>();
        AtomicLong sizeBytes = new AtomicLong();
        try (StoreView view = store.openView()) {
            view.scan(start, new byte[] {StateKeys.PREFIX + 1}, (key, value) -> {
                if (sizeBytes.getAndAdd(key.length + value.length) >= PAGE_BYTES) {
                    next.set(key);
                }
                return next.get() == null;
            });
        }
        return Optional.ofNullable(next.get());
    }
}
