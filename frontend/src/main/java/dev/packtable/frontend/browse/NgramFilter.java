package dev.packtable.frontend.browse;

import dev.packtable.store.BulkReader;
import dev.packtable.store.ObjectId;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A Bloom filter of the 4-byte sequences of a file, without ASCII case. It has a bit for each byte of the file, and lets a
 * search for another pattern, or in another commit, skip the file. Immutable once it is cached.
 */
final class NgramFilter {
    /** Matches nothing, for a binary file. */
    static final NgramFilter EMPTY = new NgramFilter(new long[0]);

    private static final int MIN_WORD_COUNT = 4;
    private static final int MAX_WORD_COUNT = 16 << 10;
    private static final int CASE_BITS = 0x2020_2020;
    private static final int HASH_MULTIPLIER = 0x9E37_79B1;
    private static final VarHandle NGRAM = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    record Key(ObjectId blobId) implements BulkReader.CacheKey<NgramFilter> {
        @Override
        public int getSizeBytes(NgramFilter value) {
            return 96 + Long.BYTES * value.words.length;
        }
    }

    private final long[] words;

    private NgramFilter(long[] words) {
        this.words = words;
    }

    static NgramFilter createFor(long fileBytes) {
        return new NgramFilter(new long[Math.clamp(fileBytes / Long.SIZE, MIN_WORD_COUNT, MAX_WORD_COUNT)]);
    }

    /** Adds the first {@code length} bytes of {@code lines}. */
    void addLines(byte[] lines, int length) {
        for (int i = 0; i <= length - Integer.BYTES; i++) {
            int bit = getBitIndex(lines, i);
            words[bit >>> 6] |= 1L << bit;
        }
    }

    boolean mightContain(byte[] literal) {
        boolean isPossible = words.length > 0;
        for (int i = 0; isPossible && i <= literal.length - Integer.BYTES; i++) {
            int bit = getBitIndex(literal, i);
            isPossible = (words[bit >>> 6] & (1L << bit)) != 0;
        }
        return isPossible;
    }

    private int getBitIndex(byte[] bytes, int offset) {
        int hash = ((int) NGRAM.get(bytes, offset) | CASE_BITS) * HASH_MULTIPLIER;
        return (int) ((Integer.toUnsignedLong(hash) * words.length * Long.SIZE) >>> Integer.SIZE);
    }
}
