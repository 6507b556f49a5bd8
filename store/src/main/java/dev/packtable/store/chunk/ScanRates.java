package dev.packtable.store.chunk;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * Estimates how often large packs scan the chunks of each write. Thread-safe. A scan reads nearly all of a segment, so one rate
 * is more exact than a frequency per chunk, and is known before any chunk is read.
 */
final class ScanRates {
    /** A scan counts for 1/e after this time. */
    private static final Duration DECAY_TIME = Duration.ofMinutes(10);

    private static final int MAX_WRITE_COUNT = 10_000;

    private record DecayedCount(double value, long updateNanos) {
        double computeValue(long nowNanos) {
            return value * StrictMath.exp((double) (updateNanos - nowNanos) / DECAY_TIME.toNanos());
        }
    }

    private final Cache<ByteString, DecayedCount> counts = Caffeine.newBuilder()
            .maximumSize(MAX_WRITE_COUNT)
            .executor(Runnable::run)
            .build();

    void recordScan(ByteString writeId, long nowNanos) {
        counts.asMap()
                .merge(
                        writeId,
                        new DecayedCount(1, nowNanos),
                        (earlier, _) -> new DecayedCount(earlier.computeValue(nowNanos) + 1, nowNanos));
    }

    /** Returns the expected time between two scans, which is infinite for a write without any. */
    double estimateIntervalNanos(ByteString writeId, long nowNanos) {
        DecayedCount count = counts.policy().getIfPresentQuietly(writeId);
        return count == null ? Double.POSITIVE_INFINITY : DECAY_TIME.toNanos() / count.computeValue(nowNanos);
    }
}
