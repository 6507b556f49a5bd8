package dev.packtable.store.pack;

import dev.packtable.store.pool.Pool;
import dev.packtable.table.UnavailableException;
import java.time.Duration;

/** Gives one response a recent state of its pool, with a bounded rate of metadata reads. Thread-safe. */
final class PoolRefresher {
    /** Far below the grace period, within which a response must notice a compaction. */
    static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A failed read has delayed the response by the table's timeout. */
    private static final Duration INTERVAL_AFTER_FAILURE = Duration.ofMinutes(2);

    private volatile Pool pool;
    private volatile long expiryNanos;

    /** {@code pool} must have just been read. */
    PoolRefresher(Pool pool) {
        this.pool = pool;
        expireAfter(INTERVAL);
    }

    /** Returns the pool as of at most {@link #INTERVAL} ago, or the last state that could be read. */
    Pool getRecentPool() {
        if (pool.getRuntime().getMonotonicNanos() - expiryNanos >= 0) {
            try {
                expireAfter(INTERVAL);
                pool = pool.refresh();
            } catch (UnavailableException _) {
                // A running response needs neither a metadata quorum nor its repository.
                expireAfter(INTERVAL_AFTER_FAILURE);
            }
        }
        return pool;
    }

    private void expireAfter(Duration interval) {
        expiryNanos = pool.getRuntime().getMonotonicNanos() + interval.toNanos();
    }
}
