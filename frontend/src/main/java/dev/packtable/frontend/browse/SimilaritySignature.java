package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The number of a file's bytes by span hash. A span ends after a line feed or 64 bytes. The hash function is git's,
 * because its collisions are part of git's similarity score. Immutable, and under 1 MiB for any file.
 */
final class SimilaritySignature {
    private static final int MAX_SPAN_BYTES = 64;
    private static final int HASH_MODULUS = 107_927;
    private static final int BUFFER_BYTES = 8_192;

    private final int[] sortedHashes;
    private final int[] byteCounts;

    private SimilaritySignature(Int2IntOpenHashMap byteCountsByHash) {
        sortedHashes = byteCountsByHash.keySet().intStream().sorted().toArray();
        byteCounts = Arrays.stream(sortedHashes).map(byteCountsByHash).toArray();
    }

    /** Unless {@code isBinary} holds, the CR of each CRLF is ignored. */
    static SimilaritySignature compute(GitObject blob, boolean isBinary) throws IOException {
        SpanCounter spans = new SpanCounter();
        boolean hasPendingCr = false;
        try (InputStream content = blob.openStream()) {
            for (byte[] block = content.readNBytes(BUFFER_BYTES);
                    block.length > 0;
                    block = content.readNBytes(BUFFER_BYTES)) {
                for (byte value : block) {
                    if (hasPendingCr && value != '\n') {
                        spans.addByte('\r');
                    }
                    hasPendingCr = !isBinary && value == '\r';
                    if (!hasPendingCr) {
                        spans.addByte(Byte.toUnsignedInt(value));
                    }
                }
            }
        }
        if (hasPendingCr) {
            spans.addByte('\r');
        }
        spans.endSpan();
        return new SimilaritySignature(spans.byteCountsByHash);
    }

    int getSizeBytes() {
        return 2 * Integer.BYTES * sortedHashes.length;
    }

    long countCommonBytes(SimilaritySignature other) {
        long commonBytes = 0;
        for (int i = 0, j = 0; i < sortedHashes.length && j < other.sortedHashes.length; ) {
            if (sortedHashes[i] < other.sortedHashes[j]) {
                i++;
            } else if (sortedHashes[i] > other.sortedHashes[j]) {
                j++;
            } else {
                commonBytes += Math.min(byteCounts[i++], other.byteCounts[j++]);
            }
        }
        return commonBytes;
    }

    private static final class SpanCounter {
        private final Int2IntOpenHashMap byteCountsByHash = new Int2IntOpenHashMap();
        private long state;
        private int spanBytes;

        void addByte(int value) {
            long rotated = Long.rotateLeft(state, 7);
            // The sum does not carry into the upper half.
            state = (rotated & 0xFFFF_FFFF_0000_0000L) | Integer.toUnsignedLong((int) rotated + value);
            if (++spanBytes == MAX_SPAN_BYTES || value == '\n') {
                endSpan();
            }
        }

        void endSpan() {
            int hash = (int) state + 97 * (int) (state >>> Integer.SIZE);
            byteCountsByHash.addTo(Integer.remainderUnsigned(hash, HASH_MODULUS), spanBytes);
            state = 0;
            spanBytes = 0;
        }
    }
}
