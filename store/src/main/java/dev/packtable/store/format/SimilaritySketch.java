package dev.packtable.store.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A fixed-size summary of some content, from which its similarity to other content can be estimated. Immutable.
 *
 * <p>It is a one-permutation MinHash of all substrings of 16 bytes, which is the shortest match of a delta. Each hash falls into
 * one of 128 buckets, and the sketch keeps one byte of each bucket's minimum. The minimum of every 8 buckets is also an anchor.
 * Two contents have an equal bucket or anchor with a probability that is their Jaccard index.
 */
public final class SimilaritySketch {
    public static final int ANCHOR_COUNT = 16;
    public static final int HEAP_BYTES = 250;

    /** The value of an anchor whose buckets are all empty. */
    public static final int NO_ANCHOR = Integer.MAX_VALUE;

    private static final int SUBSTRING_BYTES = 2 * Long.BYTES;
    private static final int BUCKET_BITS = 7;
    private static final long FIRST_FACTOR = 0x9e3779b97f4a7c15L;
    private static final long SECOND_FACTOR = 0xc2b2ae3d27d4eb4fL;
    private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;

    /** One byte per bucket, which is 0 only for an empty one. */
    private final long[] buckets = new long[ANCHOR_COUNT];

    private final int[] anchors = new int[ANCHOR_COUNT];

    public SimilaritySketch(ByteBuffer content) {
        int[] minima = computeMinima(content.slice().order(ByteOrder.LITTLE_ENDIAN));
        Arrays.fill(anchors, NO_ANCHOR);
        for (int bucket = 0; bucket < minima.length; bucket++) {
            if (minima[bucket] != NO_ANCHOR) {
                int group = bucket / Long.BYTES;
                buckets[group] |= (1L + minima[bucket] % 255) << (bucket % Long.BYTES * Byte.SIZE);
                anchors[group] = Math.min(anchors[group], minima[bucket]);
            }
        }
    }

    public int getAnchor(int index) {
        return anchors[index];
    }

    /** Estimates the share of both contents' substrings that they have in common, from 0 to 1. */
    public double estimateSimilarity(SimilaritySketch other) {
        int usedCount = 0;
        int differentCount = 0;
        for (int i = 0; i < buckets.length; i++) {
            usedCount += countNonzeroBytes(buckets[i] | other.buckets[i]);
            differentCount += countNonzeroBytes(buckets[i] ^ other.buckets[i]);
        }
        return (double) (usedCount - differentCount) / Math.max(1, usedCount);
    }

    private static int[] computeMinima(ByteBuffer content) {
        int[] minima = new int[1 << BUCKET_BITS];
        Arrays.fill(minima, NO_ANCHOR);
        for (int offset = 0; offset <= content.limit() - SUBSTRING_BYTES; offset++) {
            long hash = (Long.rotateLeft(content.getLong(offset) * FIRST_FACTOR, Integer.SIZE)
                            ^ content.getLong(offset + Long.BYTES))
                    * SECOND_FACTOR;
            int bucket = (int) (hash >>> -BUCKET_BITS);
            int value = (int) (hash >>> (Integer.SIZE + 1 - BUCKET_BITS)) & Integer.MAX_VALUE;
            if (value < minima[bucket]) {
                minima[bucket] = value;
            }
        }
        return minima;
    }

    private static int countNonzeroBytes(long word) {
        return Long.bitCount((((word & LOW_BITS) + LOW_BITS) | word) & ~LOW_BITS);
    }
}
