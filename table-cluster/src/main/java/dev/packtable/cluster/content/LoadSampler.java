package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.table.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** Counts the keys that are read from one tablet, and finds a row that divides that load. Thread-safe. */
final class LoadSampler {
    private static final int MIN_SAMPLE_COUNT = 32;
    private static final int MAX_SAMPLE_COUNT = 256;

    /** Of the samples, on each side of a split key. */
    private static final double MIN_SIDE_SHARE = 0.3;

    private final int stride;
    private final List<ByteString> samples = new ArrayList<>();
    private long keyCount;
    private int nextSampleIndex;
    private ByteString median = ByteString.EMPTY;
    private ByteString splitKey = ByteString.EMPTY;

    /** A load of {@code hotKeysPerSecond} fills the sample in about a second. */
    LoadSampler(long hotKeysPerSecond) {
        stride = (int) Math.max(1, hotKeysPerSecond / MAX_SAMPLE_COUNT);
    }

    synchronized void recordRead(List<ByteString> keys) {
        keyCount += keys.size();
        for (; nextSampleIndex < keys.size(); nextSampleIndex += stride) {
            if (samples.size() < MAX_SAMPLE_COUNT) {
                samples.add(ByteString.copyFrom(keys.get(nextSampleIndex).toByteArray()));
            }
        }
        nextSampleIndex -= keys.size();
    }

    /** Returns the number of keys since the last call. */
    synchronized long takeKeyCount() {
        long count = keyCount;
        keyCount = 0;
        return count;
    }

    /**
     * Returns the median row of the previous sample if it also divides the new one, and otherwise no bytes. So neither one
     * popular row nor a scan, such as that of an import, gets a split, which would not spread them.
     */
    synchronized ByteString findSplitKey() {
        if (samples.size() >= MIN_SAMPLE_COUNT) {
            long lowerCount = samples.stream()
                    .filter(key -> KeyRange.KEY_ORDER.compare(key, median) < 0)
                    .count();
            boolean isBalanced = Math.min(lowerCount, samples.size() - lowerCount) >= MIN_SIDE_SHARE * samples.size();
            splitKey = isBalanced ? median : ByteString.EMPTY;
            samples.sort(KeyRange.KEY_ORDER);
            median = ContentKeys.getRowPrefix(samples.get(samples.size() / 2));
            samples.clear();
        }
        return splitKey;
    }
}
