package dev.packtable.frontend.browse;

/**
 * The number of a file's bytes by span hash, in no order. Immutable, and under 1 MiB for any file. {@link SpanTable} computes and compares these.
 */
@SuppressWarnings("ArrayRecordComponent") // no caller modifies or compares the arrays
record SimilaritySignature(int[] hashes, int[] byteCounts) {
    int getSizeBytes() {
        return 2 * Integer.BYTES * hashes.length;
    }
}
