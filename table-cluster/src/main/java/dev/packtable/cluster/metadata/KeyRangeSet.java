package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import dev.packtable.table.KeyRange;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A union of key ranges. Not thread-safe. */
final class KeyRangeSet {
    private static final int RANGE_OVERHEAD_BYTES = 160;

    /** Neither overlapping nor adjacent. Arrays compare faster than {@link ByteString}s. */
    private final NavigableMap<byte[], KeyRange> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);

    private long heapBytes;

    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the lowest key of {@code range} that this set lacks, or null if it lacks none. */
    @Nullable
    ByteString findFirstMissingKey(KeyRange range) {
        Map.Entry<byte[], KeyRange> floor =
                rangesByStart.floorEntry(range.start().toByteArray());
        if (floor == null || !floor.getValue().contains(range.start())) {
            return range.start();
        }
        ByteString end = floor.getValue().end();
        return !end.isEmpty() && range.contains(end) ? end : null;
    }

    void add(KeyRange range) {
        Map.Entry<byte[], KeyRange> floor =
                rangesByStart.floorEntry(range.start().toByteArray());
        ByteString start = floor != null && reaches(floor.getValue().end(), range.start())
                ? floor.getValue().start()
                : range.start();
        ByteString end = range.end();
        for (Iterator<KeyRange> ranges =
                        rangesByStart.tailMap(start.toByteArray()).values().iterator();
                ranges.hasNext(); ) {
            KeyRange next = ranges.next();
            if (!reaches(end, next.start())) {
                break;
            }
            if (!end.isEmpty() && reaches(next.end(), end)) {
                end = next.end();
            }
            ranges.remove();
            heapBytes -= estimateHeapBytes(next);
        }
        KeyRange merged = new KeyRange(start, end);
        rangesByStart.put(start.toByteArray(), merged);
        heapBytes += estimateHeapBytes(merged);
    }

    /** Returns whether a range that ends at {@code end} leaves no gap before {@code key}. */
    private static boolean reaches(ByteString end, ByteString key) {
        return end.isEmpty() || KeyRange.KEY_ORDER.compare(key, end) <= 0;
    }

    private static long estimateHeapBytes(KeyRange range) {
        return RANGE_OVERHEAD_BYTES + 2L * range.start().size() + range.end().size();
    }
}
