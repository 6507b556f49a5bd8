package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.EntryReader.Position;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored entries of delta chains. Not thread-safe. It keeps its last chunk, so a base in the same chunk needs neither a
 * locator page nor a second read of that chunk.
 */
final class EntryCursor implements DeltaSource {
    private final ObjectLoader loader;
    private final EntryReader entries;
    private final ChunkStore chunks;
    private final ScratchSpace scratch;

    /** The base of the last entry, if that is in the same chunk. */
    private @Nullable Position localBase;

    EntryCursor(ObjectLoader loader, EntryReader entries, ChunkStore chunks, ScratchSpace scratch) {
        this.entries = entries;
        this.loader = loader;
        this.chunks = chunks;
        this.scratch = scratch;
    }

    @Override
    public Entry getEntry(int number) {
        Position position = localBase != null && localBase.chunk().getNumber(localBase.entry()) == number
                ? localBase
                : entries.readEntry(number);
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
}
