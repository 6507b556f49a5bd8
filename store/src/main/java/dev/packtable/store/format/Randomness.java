package dev.packtable.store.format;

import java.nio.ByteBuffer;

/** Recognizes encrypted and already compressed data in a fraction of the time that zlib needs to give up on it. */
public final class Randomness {
    private static final int BYTE_VALUE_COUNT = 256;
    private static final int HASH_BITS = 11;
    private static final int HASH_MULTIPLIER = 0x9e3779b1;
    private static final int BYTES_PER_ALLOWED_MATCH = 64;

    /** Only about one word in this many is a candidate, chosen by its hash, so a repeat at any distance has the same ones. */
    private static final int WORDS_PER_CANDIDATE = 8;

    private Randomness() {}

    /** Returns whether neither Huffman codes nor back references would save over a few percent of {@code content}, of up to 32 KiB. */
    public static boolean isIncompressible(ByteBuffer content) {
        return hasUniformBytes(content) && !hasRepeats(content);
    }

    /** Uniform bytes have one equal pair in 256. A quarter more costs a third of a bit per byte at most. */
    private static boolean hasUniformBytes(ByteBuffer content) {
        int[] counts = new int[BYTE_VALUE_COUNT];
        long equalPairCount = 0;
        for (int index = content.position(); index < content.limit(); index++) {
            equalPairCount += counts[Byte.toUnsignedInt(content.get(index))]++;
        }
        long pairCount = (long) content.remaining() * (content.remaining() - 1) / 2;
        return equalPairCount * BYTE_VALUE_COUNT <= pairCount + pairCount / 4;
    }

    private static boolean hasRepeats(ByteBuffer content) {
        int[] lastWords = new int[1 << HASH_BITS];
        int matchCount = 0;
        for (int index = content.position(); index <= content.limit() - Integer.BYTES; index++) {
            int word = content.getInt(index);
            int hash = word * HASH_MULTIPLIER;
            if ((hash >>> 16) % WORDS_PER_CANDIDATE == 0) {
                int slot = hash >>> (Integer.SIZE - HASH_BITS);
                matchCount += lastWords[slot] == word ? 1 : 0;
                lastWords[slot] = word;
            }
        }
        return matchCount * WORDS_PER_CANDIDATE > content.remaining() / BYTES_PER_ALLOWED_MATCH;
    }
}
