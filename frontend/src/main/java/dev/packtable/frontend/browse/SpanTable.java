package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts one file's bytes by span hash, with a slot for every hash, so that a comparison needs no search. A span ends after a line feed or
 * 64 bytes. The hash function is git's, because its collisions are part of git's similarity score. Not thread-safe.
 */
final class SpanTable {
    private static final int MAX_SPAN_BYTES = 64;
    private static final int HASH_MODULUS = 107_927;
    private static final int BUFFER_BYTES = 8_192;

    static final int HEAP_BYTES = Integer.BYTES * HASH_MODULUS + BUFFER_BYTES;

    private final int[] byteCountsByHash = new int[HASH_MODULUS];
    private final byte[] buffer = new byte[BUFFER_BYTES];

    /** The hashes whose count is not 0. */
    private final IntArrayList hashes = new IntArrayList();

    /** The signature whose counts the table has, if they are complete. */
    private @Nullable SimilaritySignature selected;

    /** Unless {@code isBinary} holds, the CR of each CRLF is ignored. */
    SimilaritySignature computeSignature(GitObject blob, boolean isBinary) throws IOException {
        clearCounts();
        long state = 0;
        int spanBytes = 0;
        try (InputStream content = blob.openStream()) {
            // A CR at the end of a full buffer waits for the byte that follows it.
            int heldCount = 0;
            for (boolean isLast = false; !isLast; ) {
                int length = heldCount + content.readNBytes(buffer, heldCount, BUFFER_BYTES - heldCount);
                isLast = length < BUFFER_BYTES;
                heldCount = !isLast && buffer[length - 1] == '\r' ? 1 : 0;
                for (int i = 0; i < length - heldCount; i++) {
                    int value = Byte.toUnsignedInt(buffer[i]);
                    if (value == '\r' && !isBinary && i + 1 < length && buffer[i + 1] == '\n') {
                        continue;
                    }
                    long rotated = Long.rotateLeft(state, 7);
                    // The sum does not carry into the upper half.
                    state = (rotated & 0xFFFF_FFFF_0000_0000L) | Integer.toUnsignedLong((int) rotated + value);
                    if (++spanBytes == MAX_SPAN_BYTES || value == '\n') {
                        addSpan(state, spanBytes);
                        state = 0;
                        spanBytes = 0;
                    }
                }
                buffer[0] = '\r';
            }
        }
        if (spanBytes > 0) {
            addSpan(state, spanBytes);
        }
        selected = new SimilaritySignature(
                hashes.toIntArray(),
                hashes.intStream().map(hash -> byteCountsByHash[hash]).toArray());
        return selected;
    }

    /** Consecutive calls with the same {@code second} are faster. */
    @SuppressWarnings("ReferenceEquality") // each file has one signature
    long countCommonBytes(SimilaritySignature first, SimilaritySignature second) {
        if (second != selected) {
            clearCounts();
            hashes.addElements(0, second.hashes());
            for (int i = 0; i < hashes.size(); i++) {
                byteCountsByHash[second.hashes()[i]] = second.byteCounts()[i];
            }
            selected = second;
        }
        long commonBytes = 0;
        for (int i = 0; i < first.hashes().length; i++) {
            commonBytes += Math.min(first.byteCounts()[i], byteCountsByHash[first.hashes()[i]]);
        }
        return commonBytes;
    }

    private void addSpan(long state, int spanBytes) {
        int hash = Integer.remainderUnsigned((int) state + 97 * (int) (state >>> Integer.SIZE), HASH_MODULUS);
        if (byteCountsByHash[hash] == 0) {
            hashes.add(hash);
        }
        byteCountsByHash[hash] += spanBytes;
    }

    private void clearCounts() {
        hashes.forEach((int hash) -> byteCountsByHash[hash] = 0);
        hashes.clear();
        selected = null;
    }
}
