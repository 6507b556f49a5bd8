package dev.packtable.store.segment;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.DataChunkRecord;
import dev.packtable.store.proto.EntryDirectoryRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Builds the {@link EntryDirectory} of one segment. Not thread-safe. */
final class EntryDirectoryWriter {
    private static final int CHAIN_BASE_OFFSET = 2 * Integer.BYTES;
    private static final int MAX_CHAIN_TIP_COUNT = 4096;

    private final StoreRuntime runtime;
    private final ScratchSpace scratch;
    private final EntryDirectoryRecord.Builder record = EntryDirectoryRecord.newBuilder();
    private final ByteBuffer rows;

    /** The entries that are neither a leaf of their delta tree nor its highest number. The newest version is mostly one of those. */
    private final RoaringBitmap innerEntries = new RoaringBitmap();

    EntryDirectoryWriter(StoreRuntime runtime, ScratchSpace scratch, int maxObjectCount) {
        this.runtime = runtime;
        this.scratch = scratch;
        rows = scratch.allocateBytes(EntryDirectory.ROW_BYTES
                        * Math.min(maxObjectCount, runtime.getThreshold(Threshold.DIRECTORY_ROW_COUNT)))
                .order(ByteOrder.BIG_ENDIAN);
    }

    /** Lists the entries of a stored chunk while there is room. {@code data} and {@code localIndex} are its contents. */
    void addChunk(DataChunkRecord stored, byte[] data, byte[] localIndex) {
        if (!rows.hasRemaining()) {
            return;
        }
        DataChunk chunk = new DataChunk(data);
        int entryCount = chunk.getEntryCount();
        // By entry, the first entry on which it or a later one depends.
        int[] minBases = new int[entryCount + 1];
        minBases[entryCount] = entryCount;
        for (int entry = entryCount - 1; entry >= 0; entry--) {
            int base = chunk.getLocalBase(entry);
            minBases[entry] = Math.min(minBases[entry + 1], base < 0 ? entry : base);
        }
        addInnerEntries(chunk);
        int minBytes = runtime.getThreshold(Threshold.SLICE_BYTES);
        for (int start = 0, end = 1; end <= entryCount; end++) {
            if (minBases[end] == end
                    && (end == entryCount || chunk.getOffset(end) - chunk.getOffset(start) >= minBytes)) {
                addSlice(chunk, localIndex, Codecs.decodeFormat(stored.getObjectFormat()), start, end);
                start = end;
            }
        }
        record.addDataChunks(stored.toBuilder().clearChainBases());
    }

    private void addInnerEntries(DataChunk chunk) {
        int[] roots = new int[chunk.getEntryCount()];
        int[] maxNumbersByRoot = new int[roots.length];
        for (int entry = 0; entry < roots.length; entry++) {
            roots[entry] = chunk.getLocalBase(entry) < 0 ? entry : roots[chunk.getLocalBase(entry)];
            maxNumbersByRoot[roots[entry]] = Math.max(maxNumbersByRoot[roots[entry]], chunk.getNumber(entry));
        }
        for (int entry = 0; entry < roots.length; entry++) {
            if (chunk.getLocalBase(entry) >= 0 && chunk.getBaseNumber(entry) != maxNumbersByRoot[roots[entry]]) {
                innerEntries.add(chunk.getBaseNumber(entry));
            }
        }
    }

    private void addSlice(DataChunk chunk, byte[] localIndex, ObjectFormat format, int start, int end) {
        int offset = chunk.getOffset(start);
        int size = chunk.getOffset(end) - offset;
        long entriesChecksum = ChunkRange.computeChecksum(chunk.getBytes(), offset, size);
        long tableChecksum = ChunkRange.computeChecksum(
                chunk.getBytes(),
                chunk.getOffset(chunk.getEntryCount()) + start * DataChunk.ROW_BYTES,
                (end - start) * DataChunk.ROW_BYTES);
        int indexRowBytes = ObjectInfo.getRowBytes(format);
        long indexChecksum =
                ChunkRange.computeChecksum(localIndex, start * indexRowBytes, (end - start) * indexRowBytes);
        for (int entry = start; entry < end && rows.hasRemaining(); entry++) {
            rows.putLong(LocatorPage.createRow(
                            chunk.getNumber(entry),
                            record.getDataChunksCount(),
                            entry,
                            ObjectInfo.parse(localIndex, entry, format).type()))
                    .putInt(chunk.findExternalBase(entry))
                    .putShort((short) start)
                    .putShort((short) (end - start))
                    .putInt(offset)
                    .putInt(size)
                    .putLong(entriesChecksum)
                    .putLong(tableChecksum)
                    .putLong(indexChecksum);
        }
    }

    boolean isEmpty() {
        return rows.position() == 0;
    }

    /**
     * Passes the pages to {@code chunkWriter}. The record has the chain base of each entry. If those are too many, it has
     * only those of entries that are likely the newest version of a path, or are among {@code crossChunkBases}.
     */
    EntryDirectoryRecord finish(RoaringBitmap crossChunkBases, Function<byte[], ChunkPointer> chunkWriter) {
        int rowCount = rows.position() / EntryDirectory.ROW_BYTES;
        LongBuffer order = scratch.allocateLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            order.put(row, (long) rows.getInt(row * EntryDirectory.ROW_BYTES) << Integer.SIZE | row);
        }
        scratch.sortLongs(order);
        int pageRowCount = runtime.getThreshold(Threshold.DIRECTORY_PAGE_ROW_COUNT);
        int pageBytes = pageRowCount * EntryDirectory.ROW_BYTES;
        int chunkRowCount = pageRowCount * Math.max(1, runtime.getThreshold(Threshold.CHUNK_BYTES) / pageBytes);
        RoaringBitmap chainTips = new RoaringBitmap();
        boolean listsAllChainBases = IntStream.range(0, rowCount)
                        .filter(row ->
                                rows.getInt(row * EntryDirectory.ROW_BYTES + CHAIN_BASE_OFFSET) != DeltaSource.NO_BASE)
                        .count()
                <= MAX_CHAIN_TIP_COUNT;
        for (int start = 0; start < rowCount; start += chunkRowCount) {
            byte[] chunk = new byte[Math.min(chunkRowCount, rowCount - start) * EntryDirectory.ROW_BYTES];
            for (int offset = 0; offset < chunk.length; offset += EntryDirectory.ROW_BYTES) {
                int rowOffset = (int) order.get(start + offset / EntryDirectory.ROW_BYTES) * EntryDirectory.ROW_BYTES;
                rows.get(rowOffset, chunk, offset, EntryDirectory.ROW_BYTES);
                int number = rows.getInt(rowOffset);
                int chainBase = rows.getInt(rowOffset + CHAIN_BASE_OFFSET);
                if (record.getChainBasesCount() < MAX_CHAIN_TIP_COUNT
                        && chainBase != DeltaSource.NO_BASE
                        && (listsAllChainBases || !innerEntries.contains(number) || crossChunkBases.contains(number))) {
                    chainTips.add(number);
                    record.addChainBases(chainBase);
                }
            }
            for (int offset = 0; offset < chunk.length; offset += pageBytes) {
                record.addFirstNumbers(ByteBuffer.wrap(chunk).getInt(offset))
                        .addPageChecksums(
                                ChunkRange.computeChecksum(chunk, offset, Math.min(pageBytes, chunk.length - offset)));
            }
            record.addRowChunks(chunkWriter.apply(chunk));
        }
        return record.setPageRowCount(pageRowCount)
                .setChainTips(Codecs.encodeBitmap(chainTips))
                .build();
    }
}
