package dev.packtable.store.ingest;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps the commits of a pool near 200 a second, however many processes push into it. Thread-safe. Each commit costs the pool's Raft
 * group an entry, and every other process a segment. The interval between the commits of one process therefore grows with the number of
 * processes, which the newest segment records tell. See journal/group-commit.md.
 */
final class CommitPacer {
    static final Duration MAX_INTERVAL = Duration.ofMillis(200);

    private static final Duration INTERVAL_PER_PROCESS = Duration.ofMillis(5);
    private static final int MAX_EXAMINED_SEGMENT_COUNT = 128;

    private final StoreServices services;
    private final StoreRuntime runtime;
    private final int writerTag;

    /** Oldest first. Guarded by this. */
    private final SequencedMap<PoolId, Long> lastStartNanos = new LinkedHashMap<>();

    CommitPacer(StoreServices services) {
        this.services = services;
        runtime = services.runtime();
        writerTag = (int) runtime.getRandom().nextLong();
    }

    /** Returns {@code record}, that of a push or batch, with the fields by which other processes count this one. */
    SegmentRecord addWriterTag(SegmentRecord record) {
        return services.metadata().isEnabled(ClusterVersion.V4)
                ? record.toBuilder()
                        .setWriterTag(writerTag)
                        .setEpochMillis(runtime.getEpochMillis())
                        .build()
                : record;
    }

    synchronized void recordStart(PoolId pool) {
        long nowNanos = runtime.getMonotonicNanos();
        lastStartNanos.putLast(pool, nowNanos);
        while (nowNanos - lastStartNanos.firstEntry().getValue() > MAX_INTERVAL.toNanos()) {
            lastStartNanos.pollFirstEntry();
        }
    }

    /** Returns the nanoseconds until this process may start its next commit, or 0. */
    synchronized long computeDelayNanos(PoolSnapshot snapshot) {
        Long startNanos = lastStartNanos.get(snapshot.id());
        return startNanos == null
                ? 0
                : Math.max(0, startNanos + computeIntervalNanos(snapshot) - runtime.getMonotonicNanos());
    }

    private long computeIntervalNanos(PoolSnapshot snapshot) {
        long otherCount = snapshot.manifest().getSegments().reversed().stream()
                .limit(MAX_EXAMINED_SEGMENT_COUNT)
                .filter(segment -> segment.isRecentPush(runtime))
                .mapToInt(segment -> segment.record().getWriterTag())
                .filter(tag -> tag != writerTag)
                .distinct()
                .count();
        return Math.clamp(
                (otherCount - runtime.getThreshold(Threshold.UNPACED_PROCESS_COUNT)) * INTERVAL_PER_PROCESS.toNanos(),
                0,
                MAX_INTERVAL.toNanos());
    }
}
