package dev.packtable.store.pack;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives one response a recent state of its pool, with a bounded rate of metadata reads. Thread-safe. */
final class PoolRefresher {
    /** Far below the grace period, within which a response must notice a compaction. */
    static final Duration INTERVAL = Duration.ofSeconds(1);

    private final StoreRuntime runtime;

    private volatile ObjectLoader loader;
    private volatile long expiryNanos;

    /** Whether the last read failed, which delays its caller by the table's timeout. */
    private volatile boolean hasReadFailed;

    private final AtomicBoolean isReading = new AtomicBoolean();

    /** {@code loader} must have just been read. */
    PoolRefresher(StoreRuntime runtime, ObjectLoader loader) {
        this.runtime = runtime;
        this.loader = loader;
        resetExpiry();
    }

    /** Returns the pool as of at most {@link #INTERVAL} ago, or the last state that could be read. */
    ObjectLoader getRecentLoader() {
        if (runtime.getMonotonicNanos() - expiryNanos >= 0 && isReading.compareAndSet(false, true)) {
            if (hasReadFailed) {
                runtime.startIoTask(this::readPool);
            } else {
                readPool();
            }
        }
        return loader;
    }

    private void readPool() {
        try {
            resetExpiry();
            loader = loader.refresh();
            hasReadFailed = false;
        } catch (UnavailableException _) {
            // A running response needs neither a metadata quorum nor its repository.
            hasReadFailed = true;
        } finally {
            isReading.set(false);
        }
    }

    private void resetExpiry() {
        expiryNanos = runtime.getMonotonicNanos() + INTERVAL.toNanos();
    }
}
