package dev.packtable.store.pack;

import dev.packtable.store.pool.Pool;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives one response a recent state of its pool, with a bounded rate of metadata reads. Thread-safe. */
final class PoolRefresher {
    /** Far below the grace period, within which a response must notice a compaction. */
    static final Duration INTERVAL = Duration.ofSeconds(1);

    private volatile Pool pool;
    private volatile long expiryNanos;

    /** Whether the last read failed, which delays its caller by the table's timeout. */
    private volatile boolean hasReadFailed;

    private final AtomicBoolean isReading = new AtomicBoolean();

    /** {@code pool} must have just been read. */
    PoolRefresher(Pool pool) {
        this.pool = pool;
        resetExpiry();
    }

    /** Returns the pool as of at most {@link #INTERVAL} ago, or the last state that could be read. */
    Pool getRecentPool() {
        if (pool.getRuntime().getMonotonicNanos() - expiryNanos >= 0 && isReading.compareAndSet(false, true)) {
            if (hasReadFailed) {
                pool.getRuntime().startIoTask(this::readPool);
            } else {
                readPool();
            }
        }
        return pool;
    }

    private void readPool() {
        try {
            resetExpiry();
            pool = pool.refresh();
            hasReadFailed = false;
        } catch (UnavailableException _) {
            // A running response needs neither a metadata quorum nor its repository.
            hasReadFailed = true;
        } finally {
            isReading.set(false);
        }
    }

    private void resetExpiry() {
        expiryNanos = pool.getRuntime().getMonotonicNanos() + INTERVAL.toNanos();
    }
}
