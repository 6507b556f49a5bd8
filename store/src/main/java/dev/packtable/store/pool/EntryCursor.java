package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored entries of delta chains. Not thread-safe. It keeps its last chunk, so a base in the same chunk needs neither a
 * locator page nor a second read of that chunk.
 */
final class EntryCursor implements DeltaSource {
    private final ObjectLoader loader;
    private final ChunkStore chunks;
    private final ScratchSpace scratch;

    /** The base of the last entry, if that is in the same chunk. */
    private @Nullable Position localBase;

    private record Position(DataChunkAddress address, DataChunk chunk, int entry) {}

    EntryCursor(ObjectLoader loader, ChunkStore chunks, ScratchSpace scratch) {
        this.loader = loader;
        this.chunks = chunks;
        this.scratch = scratch;
    }

    @Override
    public Entry getEntry(int number) {
        Position position = localBase != null && localBase.chunk().getNumber(localBase.entry()) == number
                ? localBase
                : seekObject(number);
        DataChunk chunk = position.chunk();
        int baseEntry = chunk.getLocalBase(position.entry());
        localBase = baseEntry < 0 ? null : new Position(position.address(), chunk, baseEntry);
        return new Entry(
                chunk.getBaseNumber(position.entry()),
                position.address().readPayload(chunk, position.entry(), chunks, scratch));
    }

    @Override
    public @Nullable ByteBuffer findContent(int number) {
        return loader.findContent(number);
    }

    private Position seekObject(int number) {
        ObjectLocation location = loader.locate(number);
        return new Position(
                location.chunk(), new DataChunk(chunks.read(location.chunk().data())), location.entry());
    }
}
