package dev.packtable.store.chunk;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;

/**
 * A chunk's two digests. Its ID is its SHA-256. The fast digest, XXH3-128, detects corruption but does not resist a chosen
 * collision, so it is never a key, and only a response that copies the chunk may rely on it.
 */
final class ChunkDigests {
    private ChunkDigests() {}

    static ByteString computeId(byte[] chunk) {
        return UnsafeByteOperations.unsafeWrap(Codecs.createDigest("SHA-256").digest(chunk));
    }

    static ByteString computeFastDigest(byte[] chunk) {
        HashValue128 digest = Hashing.xxh3_128().hashBytesTo128Bits(chunk);
        return Codecs.encodeLongs(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
    }

    /** Returns the ID in {@code key}: the end of its column in a shared row, or else its row. */
    static ByteString parseId(CellKey key) {
        return key.column().size() > WriteId.BYTES ? key.column().substring(WriteId.BYTES) : key.row();
    }

    static boolean matchesId(CellKey key, byte[] chunk) {
        return computeId(chunk).equals(parseId(key));
    }
}
