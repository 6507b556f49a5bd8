package dev.packtable.store.segment;

import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.support.RecordPage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * Consecutive entries of a data chunk, among them the bases of all their offset deltas.
 *
 * @param entries their bytes
 * @param tableRows their rows in the table at the end of the chunk
 * @param indexRows their rows in the local index
 */
public record ChunkSlice(int firstEntry, ChunkRange entries, ChunkRange tableRows, ChunkRange indexRows) {
    /** Returns a chunk of only these entries, given the contents of {@link #entries} and {@link #tableRows}. */
    public DataChunk assembleChunk(byte[] entryBytes, byte[] rowBytes) {
        IntBuffer rows =
                ByteBuffer.wrap(rowBytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
        RecordPage.Builder page = new RecordPage.Builder();
        while (rows.hasRemaining()) {
            int offset = rows.get();
            int number = rows.get();
            int base = rows.get();
            page.addRow(
                    offset - entries.offset(),
                    number,
                    base >= DeltaSource.NO_BASE
                            ? base
                            : DataChunk.flipLocalBase(DataChunk.flipLocalBase(base) - firstEntry));
        }
        page.append(ByteBuffer.wrap(entryBytes));
        return new DataChunk(page.build());
    }
}
