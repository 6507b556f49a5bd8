package dev.packtable.store.ingest;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.QuarantineProbe;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.SharedCache;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs one {@link QuarantineProbe} of a quarantine at a time in this process. Its confirmation serves all callers that
 * arrived before it started, so parallel reads do not multiply the writes and polls. Thread-safe.
 */
final class SharedProbe {
    private final Mutex mutex;
    private final AtomicLong startedProbeCount = new AtomicLong();
    private long lastConfirmedProbeNumber;

    private SharedProbe(StoreRuntime runtime) {
        mutex = new Mutex(runtime);
    }

    static QuarantineProbe.Result awaitResult(
            StoreRuntime runtime, PoolMetadata metadata, ObjectLoader loader, QuarantineId id, Duration timeout) {
        return loader.computeIfAbsent(new Key(id), () -> new SharedProbe(runtime))
                .awaitResult(new QuarantineProbe(metadata, runtime, loader.getPoolId(), id.getKey()), timeout);
    }

    private QuarantineProbe.Result awaitResult(QuarantineProbe probe, Duration timeout) {
        StoreRuntime runtime = probe.runtime();
        long startNanos = runtime.getMonotonicNanos();
        long earlierProbeCount = startedProbeCount.get();
        return mutex.callLocked(() -> {
            if (lastConfirmedProbeNumber > earlierProbeCount) {
                return QuarantineProbe.Result.CONFIRMED;
            }
            Duration remaining = timeout.minusNanos(runtime.getMonotonicNanos() - startNanos);
            if (!remaining.isPositive()) {
                // Without a quorum, even one read would delay every later caller by the table's timeout.
                return QuarantineProbe.Result.TIMED_OUT;
            }
            long probeNumber = startedProbeCount.incrementAndGet();
            QuarantineProbe.Result result = probe.awaitResult(remaining);
            if (result == QuarantineProbe.Result.CONFIRMED) {
                lastConfirmedProbeNumber = probeNumber;
            }
            return result;
        });
    }

    private record Key(QuarantineId id) implements SharedCache.Key<SharedProbe> {
        @Override
        public int getSizeBytes(SharedProbe probe) {
            return 300;
        }
    }
}
