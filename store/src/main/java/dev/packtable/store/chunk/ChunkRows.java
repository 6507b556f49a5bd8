package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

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
        return runPrefix.concat(id).concat(Codecs.encodeLongs(computeChecksum(chunk)));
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
        return hasChecksum(row) ? row.endsWith(Codecs.encodeLongs(computeChecksum(chunk))) : matchesId(row, chunk);
    }

    static boolean hasChecksum(ByteString row) {
        return row.size() == CHECKSUM_OFFSET + Long.BYTES;
    }

    /** The polynomials of CRC-32C and CRC-32 are coprime, so the pair is a CRC of 64 bits. The JVM has intrinsics for both. */
    private static long computeChecksum(ByteBuffer chunk) {
        CRC32C high = new CRC32C();
        high.update(chunk.duplicate());
        CRC32 low = new CRC32();
        low.update(chunk.duplicate());
        return high.getValue() << Integer.SIZE | low.getValue();
    }
}
