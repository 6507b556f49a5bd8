package dev.packtable.store.format;

import dev.packtable.store.InvalidRequestException;

/** The bounds on what a push may contain. */
public final class Limits {
    public static final int MAX_BLOB_BYTES = 2000 << 20;
    public static final int MAX_NON_BLOB_BYTES = 16 << 20;

    /** Git's default {@code core.maxTreeDepth}. */
    public static final int MAX_TREE_DEPTH = 2048;

    public static final int MAX_TAG_DEPTH = 100;

    private static final int MAX_READS_PER_TREE = 16;
    private static final long BASE_EXPANSION_BYTES = 8L << 30;
    private static final int MAX_EXPANSION_RATIO = 1000;

    private Limits() {}

    /** Returns the most bytes of one repository's refs. Requests and merges hold a few chunks, but a repair holds each ID. */
    public static long getMaxRefBytes(long heapBytes) {
        return Math.min(512 << 20, heapBytes / 4);
    }

    /** Returns the most object bytes that a pack of {@code packBytes} may expand to. */
    public static long getMaxExpandedBytes(long packBytes) {
        return BASE_EXPANSION_BYTES + MAX_EXPANSION_RATIO * packBytes;
    }

    /** Bounds the connectivity check, which reads a tree again for each commit that adds or changes it. */
    public static long getMaxComparedTreeBytes(long pushedTreeBytes) {
        return BASE_EXPANSION_BYTES + MAX_READS_PER_TREE * pushedTreeBytes;
    }

    public static int checkObjectSize(long size, int limit) {
        if (size > limit) {
            throw new InvalidRequestException(
                    "an object of " + size + " bytes exceeds the limit of " + limit + " bytes");
        }
        return (int) size;
    }
}
