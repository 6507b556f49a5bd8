package dev.packtable.store.maintenance;

import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses segments to merge. A segment is merged once the newer ones together are 5 times its size, so a byte is
 * rewritten O(log n) times and a pool has O(log n) segments.
 *
 * <p>Two more rules keep clones small. Recent pushes are merged as soon as they are a large fraction of the pool, since
 * they may have no deltas. A pool that one delta search can hold is merged as a whole when it has grown by a quarter.
 */
final class CompactionPolicy {
    /** Bounds the size of the write that publishes a compaction. */
    static final int MAX_INPUT_COUNT = 4096;

    private static final int SIZE_RATIO = 5;

    private static final long MIN_LARGE_SEGMENT_BYTES = 1 << 20;

    private static final long MAX_SMALL_PUSH_BYTES = 2 << 20;
    private static final long MAX_OUTPUT_BYTES = 4L << 30;

    private static final int LARGE_FRACTION_DIVISOR = 32;
    private static final int FULL_MERGE_GROWTH_DIVISOR = 4;
    private static final int DELTA_SEARCH_COST_FACTOR = 16;

    /** A history of source code has fewer bytes per object if it has deltas. */
    private static final int MAX_PACKED_BYTES_PER_OBJECT = 1 << 10;

    private CompactionPolicy() {}

    /** Returns the most consecutive ones of a pool's {@code segments} that are due for a merge, and for which {@code isFree} holds. */
    static List<SegmentEntry> selectDue(
            StoreRuntime runtime, List<SegmentEntry> segments, Predicate<SegmentEntry> isFree, int maxObjectCount) {
        List<SegmentEntry> longest = List.of();
        for (int start = 0, end = 0; end <= segments.size(); end++) {
            if (end == segments.size() || !isFree.test(segments.get(end))) {
                List<SegmentEntry> due = selectDueSuffix(
                        runtime, selectLargestMergeable(segments.subList(start, end), maxObjectCount), segments);
                longest = due.size() > longest.size() ? due : longest;
                start = end + 1;
            }
        }
        return longest;
    }

    private static List<SegmentEntry> selectDueSuffix(
            StoreRuntime runtime, List<SegmentEntry> mergeable, List<SegmentEntry> segments) {
        int start =
                Math.min(findSizeTieredStart(runtime, mergeable), findUnsearchedStart(runtime, mergeable, segments));
        return start < mergeable.size() && mergeable.size() == segments.size() && isFullMergeDue(runtime, segments)
                ? mergeable
                : mergeable.subList(start, mergeable.size());
    }

    static boolean isLarge(List<SegmentEntry> inputs, List<SegmentEntry> segments) {
        return getStoredBytes(inputs) >= getStoredBytes(segments) / LARGE_FRACTION_DIVISOR;
    }

    /** Returns whether small pushes and batches arrive faster than a compaction could hash them again and search them. */
    static boolean isSaturated(StoreRuntime runtime, List<SegmentEntry> segments) {
        return runtime.exceeds(
                Threshold.SEARCHED_INFLOW_BYTES,
                getStoredBytes(segments.stream()
                        .filter(segment -> segment.record().getStoredBytes() <= MAX_SMALL_PUSH_BYTES
                                && segment.isRecentPush(runtime))
                        .toList()));
    }

    static boolean isSearchable(StoreRuntime runtime, List<SegmentEntry> segments) {
        return !runtime.exceeds(
                Threshold.DELTA_SEARCH_OBJECT_COUNT,
                segments.stream()
                        .mapToLong(segment -> segment.record().getObjectCount())
                        .sum());
    }

    private static boolean isFullMergeDue(StoreRuntime runtime, List<SegmentEntry> segments) {
        SegmentEntry oldest = segments.getFirst();
        long oldestBytes = oldest.record().getStoredBytes();
        boolean hasGrown = getStoredBytes(segments) - oldestBytes >= oldestBytes / FULL_MERGE_GROWTH_DIVISOR;
        boolean mayLackDeltas = !oldest.isCompacted()
                && oldestBytes
                        > (long) MAX_PACKED_BYTES_PER_OBJECT * oldest.record().getObjectCount();
        return (hasGrown || mayLackDeltas) && isSearchable(runtime, segments);
    }

    /** Ignores the oldest segment, so that an import is not rewritten after its first few pushes. */
    private static int findUnsearchedStart(
            StoreRuntime runtime, List<SegmentEntry> mergeable, List<SegmentEntry> segments) {
        int start = mergeable.size();
        while (start > 1 && !mergeable.get(start - 1).isCompacted()) {
            start--;
        }
        List<SegmentEntry> pushes = mergeable.subList(start, mergeable.size());
        boolean isDue = pushes.size() > 1
                && runtime.exceeds(Threshold.UNSEARCHED_PUSH_BYTES, getStoredBytes(pushes))
                && isLarge(pushes, segments)
                && isSearchable(runtime, pushes);
        return isDue ? start : mergeable.size();
    }

    private static int findSizeTieredStart(StoreRuntime runtime, List<SegmentEntry> mergeable) {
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
        return start;
    }

    /** Returns the longest suffix of {@code segments} that one compaction can hold. */
    static List<SegmentEntry> selectLargestMergeable(List<SegmentEntry> segments, int maxObjectCount) {
        int start = segments.size();
        long objectCount = 0;
        long bytes = 0;
        for (; start > Math.max(0, segments.size() - MAX_INPUT_COUNT); start--) {
            SegmentRecord record = segments.get(start - 1).record();
            objectCount += record.getObjectCount();
            bytes += record.getStoredBytes();
            if (objectCount > maxObjectCount || (bytes > MAX_OUTPUT_BYTES && start < segments.size())) {
                break;
            }
        }
        return segments.subList(start, segments.size());
    }

    /** Returns whether merging {@code inputs}, of a pool's {@code segments}, takes too long for the minor lease. */
    static boolean isMajor(StoreRuntime runtime, List<SegmentEntry> inputs, List<SegmentEntry> segments) {
        int costFactor = isLarge(inputs, segments) && isSearchable(runtime, inputs) ? DELTA_SEARCH_COST_FACTOR : 1;
        return runtime.exceeds(Threshold.MINOR_COMPACTION_BYTES, costFactor * getStoredBytes(inputs));
    }

    static long getStoredBytes(List<SegmentEntry> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .sum();
    }
}
