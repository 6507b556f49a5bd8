package dev.packtable.store.chunk;

import dev.packtable.store.support.SharedCache;
import dev.packtable.table.CellRange;
import dev.packtable.table.ValueChecksum;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A part of a chunk that can be read and verified by itself.
 *
 * @param checksum the {@link ValueChecksum} of that part
 */
public record ChunkRange(ChunkAddress.Stored chunk, int offset, int size, long checksum)
        implements SharedCache.Key<byte[]> {
    /** Returns all of {@code address} as a range, if its row has a checksum. */
    public static Optional<ChunkRange> ofWholeChunk(ChunkAddress address) {
        return address instanceof ChunkAddress.Stored stored
                        && ChunkRows.hasChecksum(stored.key().row())
                ? Optional.of(new ChunkRange(
                        stored,
                        0,
                        stored.size(),
                        ChunkRows.getChecksum(stored.key().row())))
                : Optional.empty();
    }

    public static long computeChecksum(byte[] chunk, int offset, int size) {
        return ValueChecksum.compute(ByteBuffer.wrap(chunk, offset, size));
    }

    CellRange toCellRange() {
        return new CellRange(chunk.key(), offset, size, checksum);
    }

    @Override
    public int getSizeBytes(byte[] value) {
        return value.length;
    }
}
