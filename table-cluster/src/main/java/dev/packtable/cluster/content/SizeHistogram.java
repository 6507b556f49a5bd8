package dev.packtable.cluster.content;

import dev.packtable.cluster.placement.ContentKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Bytes by key range, for the one table whose values are outside RocksDB and so outside its size estimates. Thread-safe. */
final class SizeHistogram {
    private static final int BUCKET_BITS = 13;

    private final AtomicLongArray bucketBytes = new AtomicLongArray(1 << BUCKET_BITS);

    void add(byte[] key, int sizeBytes) {
        bucketBytes.addAndGet(getBucket(key), sizeBytes);
    }

    long sumBytes(byte[] startKey, byte[] endKey) {
        return IntStream.range(getBucket(startKey), getBucket(endKey))
                .mapToLong(bucketBytes::get)
                .sum();
    }

    /** Keys of later tables map to the end. */
    private int getBucket(byte[] key) {
        int leadingBits =
                ByteBuffer.wrap(Arrays.copyOf(key, Integer.BYTES)).getInt() - (ContentKeys.LARGE_VALUE_TABLE_ID << 24);
        return Math.min(leadingBits >> (24 - BUCKET_BITS), bucketBytes.length());
    }
}
