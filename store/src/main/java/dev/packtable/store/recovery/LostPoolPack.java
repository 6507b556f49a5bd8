package dev.packtable.store.recovery;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Saves the objects of a pool that has chunks but no metadata. Nothing points to its segment headers, so each chunk is tried
 * as one, which misses a header of several chunks. The pack can have duplicates, and deltas whose base is lost.
 */
public record LostPoolPack(ChunkStore chunks) {
    /** A data chunk whose cells are all readable. */
    private record EntryRun(DataChunkAddress chunk, int entryCount) {}

    /** {@code keys} are all chunks of the pool. Creates no file if they have no readable object. */
    public void saveObjects(List<CellKey> keys, SalvageListener listener) throws IOException {
        List<EntryRun> runs = new ArrayList<>();
        for (CellKey key : keys) {
            tryRead(new ChunkAddress.Stored(key, /* size= */ 0)).flatMap(LostPoolPack::tryParseHeader).stream()
                    .flatMap(header -> header.getDataChunksList().stream()
                            .map(record -> DataChunkAddress.of(key.column(), record, header.getTrailingChunk())))
                    .forEach(chunk -> findRun(chunk).ifPresent(runs::add));
        }
        int objectCount = runs.stream().mapToInt(EntryRun::entryCount).sum();
        if (objectCount > 0) {
            SalvagedPack.writePack(
                    listener.createPackFile(objectCount),
                    runs.getFirst().chunk().format(),
                    objectCount,
                    output -> writeRuns(runs, output));
        }
    }

    private void writeRuns(List<EntryRun> runs, OutputStream output) throws IOException {
        for (EntryRun run : runs) {
            DataChunk chunk = new DataChunk(readChunk(run.chunk().data()));
            output.write(chunk.getBytes(), 0, chunk.getOffset(chunk.getEntryCount()));
            for (ChunkAddress continuation : run.chunk().continuations()) {
                output.write(readChunk(continuation));
            }
        }
    }

    private Optional<EntryRun> findRun(DataChunkAddress chunk) {
        ChunkAddress data = chunk.data();
        List<ChunkAddress> continuations = chunk.continuations();
        return tryRead(data)
                .filter(_ ->
                        continuations.stream().allMatch(part -> tryRead(part).isPresent()))
                .map(bytes -> new EntryRun(chunk, new DataChunk(bytes).getEntryCount()));
    }

    /** Other chunks can be valid messages too, but not with these fields and no others. */
    private static Optional<SegmentHeader> tryParseHeader(byte[] chunk) {
        try {
            return Optional.of(DiscardUnknownFieldsParser.wrap(SegmentHeader.parser())
                            .parseFrom(chunk))
                    .filter(header -> header.getSerializedSize() == chunk.length && header.getLocatorPagesCount() > 0);
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    private Optional<byte[]> tryRead(ChunkAddress address) {
        try {
            return Optional.of(readChunk(address));
        } catch (DataLossException | StaleSnapshotException _) {
            return Optional.empty();
        }
    }

    private byte[] readChunk(ChunkAddress address) {
        return chunks.readOnce(List.of(address)).getFirst();
    }
}
