package dev.packtable.store.segment;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.DataChunkRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.CellKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The chunks that hold one run of pack entries.
 *
 * @param data a {@link DataChunk}
 * @param index its local index of {@link ObjectInfo} rows
 * @param continuations the payload of the only entry, if that exceeds a chunk
 * @param chainBases see {@link #findChainBase}; can be empty
 */
public record DataChunkAddress(
        ChunkAddress data,
        ChunkAddress index,
        List<ChunkAddress> continuations,
        List<Integer> chainBases,
        ObjectFormat format) {
    static DataChunkAddress of(ByteString writeId, DataChunkRecord record) {
        return of(writeId, record, ByteString.EMPTY);
    }

    /** {@code trailingChunk} is that of the header with {@code record}. */
    public static DataChunkAddress of(ByteString writeId, DataChunkRecord record, ByteString trailingChunk) {
        return new DataChunkAddress(
                record.getData().getSourceCase() == ChunkPointer.SourceCase.SOURCE_NOT_SET
                        ? new ChunkAddress.Inline(trailingChunk.toByteArray())
                        : ChunkAddress.of(writeId, record.getData()),
                ChunkAddress.of(writeId, record.getIndex()),
                record.getContinuationsList().stream()
                        .map(part -> ChunkAddress.of(writeId, part))
                        .toList(),
                record.getChainBasesList(),
                Codecs.decodeFormat(record.getObjectFormat()));
    }

    /** Returns whether {@link #data} is empty, because it is the trailing chunk of a header of which only the outline was read. */
    public boolean isDataOmitted() {
        return data.size() == 0;
    }

    /**
     * Returns what {@link DataChunk#findExternalBase} would, without the chunk, or {@link DeltaSource#NO_BASE} if the header does
     * not say.
     */
    public int findChainBase(int entry) {
        return chainBases.isEmpty() ? DeltaSource.NO_BASE : chainBases.get(entry) - 1;
    }

    int getEntryCount() {
        return index.size() / ObjectInfo.getRowBytes(format);
    }

    public int getContinuationBytes() {
        return continuations.isEmpty()
                ? 0
                : continuations.stream().mapToInt(ChunkAddress::size).sum();
    }

    public List<CellKey> listKeys() {
        return ChunkAddress.listKeys(
                Stream.concat(Stream.of(data, index), continuations.stream()).toList());
    }

    /** Returns the payload of {@code entry} of {@code chunk}, which must be the content of {@link #data}. */
    public Payload readPayload(DataChunk chunk, int entry, ChunkStore chunks, ScratchSpace scratch) {
        Payload payload = chunk.getPayload(entry, format);
        if (continuations.isEmpty()) {
            return payload;
        }
        ByteBuffer deflated = scratch.allocate(getContinuationBytes());
        continuations.forEach(part -> deflated.put(chunks.read(part)));
        return new Payload(deflated.flip(), payload.inflatedSize());
    }
}
