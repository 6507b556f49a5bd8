package dev.packtable.store.segment;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.proto.EntryDirectoryRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import dev.packtable.store.support.Search;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the {@link ChunkSlice} of an object, with a read of one small page. Immutable. It repeats what the locator and the chunks
 * say, so its loss loses no object. See journal/ranged-reads.md.
 */
public final class EntryDirectory {
    static final int ROW_BYTES = 48;

    private final EntryDirectoryRecord record;
    private final ByteString writeId;
    private final int[] firstNumbers;
    private final RoaringBitmap chainTips;
    private final int pageBytes;

    /** {@code chainBase} is the number at which the entry's delta chain leaves its chunk, or {@link DeltaSource#NO_BASE}. */
    public record Row(ObjectLocation location, ChunkSlice slice, int chainBase) {}

    EntryDirectory(ByteString writeId, EntryDirectoryRecord record) {
        this.writeId = writeId;
        this.record = record;
        firstNumbers = record.getFirstNumbersList().stream()
                .mapToInt(Integer::intValue)
                .toArray();
        chainTips = Codecs.decodeBitmap(record.getChainTips());
        pageBytes = record.getPageRowCount() * ROW_BYTES;
    }

    List<ChunkAddress> listChunks() {
        return record.getRowChunksList().stream()
                .map(chunk -> ChunkAddress.of(writeId, chunk))
                .toList();
    }

    /** Returns the only page that can list {@code number}, or null. */
    public @Nullable ChunkRange findPage(int number) {
        int page = Search.findFirst(firstNumbers.length, i -> firstNumbers[i] > number) - 1;
        if (page < 0) {
            return null;
        }
        int pagesPerChunk = Math.ceilDiv(record.getRowChunks(0).getSize(), pageBytes);
        var chunk = (ChunkAddress.Stored) ChunkAddress.of(writeId, record.getRowChunks(page / pagesPerChunk));
        int offset = page % pagesPerChunk * pageBytes;
        return new ChunkRange(chunk, offset, Math.min(pageBytes, chunk.size() - offset), record.getPageChecksums(page));
    }

    /** Returns the row of {@code number} in {@code page}, the content of {@link #findPage}, or null. */
    public @Nullable Row findRow(int number, byte[] page) {
        ByteBuffer input = ByteBuffer.wrap(page);
        input.position(
                ROW_BYTES * Search.findFirst(page.length / ROW_BYTES, i -> input.getInt(i * ROW_BYTES) >= number));
        if (!input.hasRemaining() || input.getInt() != number) {
            return null;
        }
        int location = input.getInt();
        int chainBase = input.getInt();
        int firstEntry = input.getShort();
        int entryCount = input.getShort();
        DataChunkAddress chunk =
                DataChunkAddress.of(writeId, record.getDataChunks(LocatorPage.getChunkIndex(location)));
        var data = (ChunkAddress.Stored) chunk.data();
        int tableOffset = data.size() - RecordPage.TRAILER_BYTES - chunk.getEntryCount() * DataChunk.ROW_BYTES;
        return new Row(
                new ObjectLocation(chunk, LocatorPage.getEntry(location), LocatorPage.getType(location)),
                new ChunkSlice(
                        firstEntry,
                        new ChunkRange(data, input.getInt(), input.getInt(), input.getLong()),
                        new ChunkRange(
                                data,
                                tableOffset + firstEntry * DataChunk.ROW_BYTES,
                                entryCount * DataChunk.ROW_BYTES,
                                input.getLong()),
                        new ChunkRange(
                                (ChunkAddress.Stored) chunk.index(),
                                firstEntry * ObjectInfo.getRowBytes(chunk.format()),
                                entryCount * ObjectInfo.getRowBytes(chunk.format()),
                                input.getLong())),
                chainBase);
    }

    /** Returns the {@link Row#chainBase} of {@code number} without a read, or {@link DeltaSource#NO_BASE} if the header does not say. */
    public int findChainBase(int number) {
        return chainTips.contains(number) ? record.getChainBases(chainTips.rank(number) - 1) : DeltaSource.NO_BASE;
    }
}
