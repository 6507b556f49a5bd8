package dev.packtable.store.layout;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.format.Randomness;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;

/**
 * Finds entries that may be far larger than this server would make them: uncompressed or padded zlib streams, and deltas
 * that save nothing. Compressing every object again would cost more than the rest of a push, so it tests the sizes, and
 * compresses only a sample of a large entry. Not thread-safe.
 */
record PayloadCheck(SpooledPack pack, ContentReader reader, ScratchSpace scratch) {
    static final int MAX_UNCHECKED_BYTES = 128;
    static final int MAX_UNSAMPLED_BYTES = 16 << 10;

    /** What zlib adds to data that it cannot compress. */
    private static final int STORED_BLOCK_OVERHEAD_BYTES = 16;

    private static final int SLICE_COUNT = 4;
    private static final int MIN_SLICE_BYTES = 1 << 10;
    private static final int MAX_SLICE_BYTES = 64 << 10;
    private static final int BYTES_PER_SAMPLED_BYTE = 32;

    /** Reads no payload. An entry for which this is false is stored as it was pushed. */
    static boolean needsCheck(SpooledPack pack, int entry) {
        Payload payload = pack.getEntry(entry).payload();
        int storedBytes = payload.deflated().remaining();
        return storedBytes > MAX_UNCHECKED_BYTES
                && (storedBytes > MAX_UNSAMPLED_BYTES
                        || storedBytes >= payload.inflatedSize()
                        || isOversizedDelta(pack, entry));
    }

    /** Git and JGit send an object whole if its delta has over half of its size. */
    static boolean isOversizedDelta(SpooledPack pack, int entry) {
        return pack.getBaseKey(entry) != DeltaSource.NO_BASE
                && pack.getEntry(entry).payload().inflatedSize() > pack.getObjectSize(entry) / 2;
    }

    /** Returns whether a new encoding of {@code entry}, which passed {@link #needsCheck}, may be smaller. */
    boolean mayShrink(int entry) {
        Payload payload = pack.getEntry(entry).payload();
        int storedBytes = payload.deflated().remaining();
        if (isOversizedDelta(pack, entry)) {
            return true;
        }
        if (storedBytes <= MAX_UNSAMPLED_BYTES) {
            return storedBytes > payload.inflatedSize() + STORED_BLOCK_OVERHEAD_BYTES
                    || !Randomness.isIncompressible(payload.inflate(scratch));
        }
        return isFarSmaller(estimateDeflatedBytes(reader.read(entry)), storedBytes)
                || (pack.getBaseKey(entry) != DeltaSource.NO_BASE
                        && isFarSmaller(estimateDeflatedBytes(payload.inflate(scratch)), storedBytes));
    }

    private static boolean isFarSmaller(long estimatedBytes, int storedBytes) {
        return estimatedBytes < storedBytes - storedBytes / 8;
    }

    private long estimateDeflatedBytes(ByteBuffer content) {
        int size = content.remaining();
        int sliceBytes = Math.clamp(size / (SLICE_COUNT * BYTES_PER_SAMPLED_BYTE), MIN_SLICE_BYTES, MAX_SLICE_BYTES);
        if (size <= SLICE_COUNT * sliceBytes) {
            return size;
        }
        ByteBuffer sample = ByteBuffer.allocate(SLICE_COUNT * sliceBytes);
        for (int i = 0; i < SLICE_COUNT; i++) {
            sample.put(content.slice(content.position() + i * (size / SLICE_COUNT), sliceBytes));
        }
        return (long) Payload.deflate(sample.flip(), scratch).deflated().remaining() * size / sample.capacity();
    }
}
