package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.ValueChecksum;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Encodes the rows of the chunk table. A row is the chunk's ID, which is its SHA-256. Since cluster version 4, the row of a
 * segment's chunk is a run prefix, the ID and a checksum. Chunks with one prefix are adjacent, so they share a tablet.
 */
final class ChunkRows {
    private static final int PREFIX_BYTES = 4;
    private static final int ID_BYTES = 32;
    private static final int CHECKSUM_OFFSET = PREFIX_BYTES + ID_BYTES;

    private ChunkRows() {}

    static ByteString computeId(ByteBuffer chunk) {
        MessageDigest digest = Codecs.createDigest("SHA-256");
        digest.update(chunk.duplicate());
        return UnsafeByteOperations.unsafeWrap(digest.digest());
    }

    static ByteString encode(ByteString runPrefix, ByteString id, ByteBuffer chunk) {
        return runPrefix.concat(id).concat(Codecs.encodeLongs(ValueChecksum.compute(chunk)));
    }

    /** Of an ID, returns the prefix of the run that starts with that chunk. */
    static ByteString getRunPrefix(ByteString row) {
        return row.substring(0, PREFIX_BYTES);
    }

    static ByteString getId(ByteString row) {
        return hasChecksum(row) ? row.substring(PREFIX_BYTES, CHECKSUM_OFFSET) : row;
    }

    static boolean matchesId(ByteString row, ByteBuffer chunk) {
        return computeId(chunk).equals(getId(row));
    }

    /** Compares the ID if {@code row} has no checksum. */
    static boolean matchesChecksum(ByteString row, ByteBuffer chunk) {
        return matchesChecksum(row, chunk, hasChecksum(row) ? ValueChecksum.compute(chunk) : 0);
    }

    /** {@code checksum} is the {@link ValueChecksum} of {@code chunk}. */
    static boolean matchesChecksum(ByteString row, ByteBuffer chunk, long checksum) {
        return hasChecksum(row) ? row.endsWith(Codecs.encodeLongs(checksum)) : matchesId(row, chunk);
    }

    /** {@code row} must have a checksum. */
    static long getChecksum(ByteString row) {
        return row.substring(CHECKSUM_OFFSET).asReadOnlyByteBuffer().getLong();
    }

    static boolean hasChecksum(ByteString row) {
        return row.size() == CHECKSUM_OFFSET + Long.BYTES;
    }
}
