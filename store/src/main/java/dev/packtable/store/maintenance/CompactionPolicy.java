package dev.packtable.store.maintenance;

import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.MemoryBudget;
import java.util.List;

/**
 * Chooses segments to merge. A segment is merged once the newer ones together are 5 times its size, so a byte is
 * rewritten O(log n) times and a pool has O(log n) segments.
 */
final class CompactionPolicy {
    /** Bounds the size of the write that publishes a compaction. */
    static final int MAX_INPUT_COUNT = 4096;

    private static final int SIZE_RATIO = 5;

    private static final long MIN_LARGE_SEGMENT_BYTES = 1 << 20;

    private static final long MAX_OUTPUT_BYTES = 4L << 30;

    private CompactionPolicy() {}

    /** Returns the consecutive {@code segments}, sorted by rank, that are due for a merge. */
    static List<SegmentEntry> selectDue(StoreRuntime runtime, List<SegmentEntry> segments, int maxObjectCount) {
        List<SegmentEntry> mergeable = selectLargestMergeable(segments, maxObjectCount);
        int start = mergeable.size();
        long newerBytes = 0;
        for (int i = mergeable.size() - 1; i >= 0; i--) {
            long bytes = mergeable.get(i).record().getStoredBytes();
            boolean hasEnoughInputs = mergeable.size() - i >= runtime.getThreshold(Threshold.COMPACTION_INPUT_COUNT)
                    || (bytes >= MIN_LARGE_SEGMENT_BYTES && mergeable.size() - i > SIZE_RATIO);
            if (SIZE_RATIO * bytes <= newerBytes && hasEnoughInputs) {
                start = i;
            }
            newerBytes += bytes;
        }
        return mergeable.subList(start, mergeable.size());
    }

    /** Returns the longest suffix of {@code segments} that one compaction can hold. */
    static List<SegmentEntry> selectLargestMergeable(List<SegmentEntry> segments, int maxObjectCount) {
        int start = segments.size();
        long objectCount = 0;
        long bytes = 0;
        for (; start > Math.max(0, segments.size() - MAX_INPUT_COUNT); start--) {
            SegmentRecord record = segments.get(start - 1).record();
            objectCount += MemoryBudget.computeWeightedCount(
                    record.getObjectCount(), record.getNodeCount(), record.getNodeBytes());
            bytes += record.getStoredBytes();
            if (objectCount > maxObjectCount || (bytes > MAX_OUTPUT_BYTES && start < segments.size())) {
                break;
            }
        }
        return segments.subList(start, segments.size());
    }

    static boolean isMajor(StoreRuntime runtime, List<SegmentEntry> inputs) {
        return runtime.exceeds(Threshold.MINOR_COMPACTION_BYTES, getStoredBytes(inputs));
    }

    static long getStoredBytes(List<SegmentEntry> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .sum();
    }
}
