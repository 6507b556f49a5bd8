package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.chunk.ChunkRangeReader;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.segment.ChunkSlice;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.EntryDirectory;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.LocalIndexTable;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.segment.Segment;
import dev.packtable.table.DataLossException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds and reads single stored entries from the least data that has them: a cached chunk, a slice, or a whole chunk. Thread-safe. */
record EntryReader(SegmentMap segments, ChunkStore chunks, ChunkRangeReader ranges, Supplier<TipIndex> tips) {
    /** Decides whether {@link #findAddress} may use data. If so and that is not cached, it blocks to read it. */
    interface ReadPolicy {
        /** Reads no range. A caller that reads objects one at a time mostly needs their neighbors next. */
        ReadPolicy WHOLE_CHUNKS = new ReadPolicy() {
            @Override
            public boolean readsRanges() {
                return false;
            }

            @Override
            public boolean tryUseHeader(HeaderKey key) {
                return true;
            }

            @Override
            public boolean tryUseChunk(ChunkAddress chunk) {
                return true;
            }

            @Override
            public boolean tryUseRange(ChunkRange range) {
                return true;
            }
        };

        /** If not, a directory is used only as far as it is cached. */
        boolean readsRanges();

        boolean tryUseHeader(HeaderKey key);

        boolean tryUseChunk(ChunkAddress chunk);

        boolean tryUseRange(ChunkRange range);
    }

    /** An entry of {@code chunk}, which is all or a slice of the chunk at {@code address}. */
    record Position(DataChunkAddress address, DataChunk chunk, int entry) {}

    /** Returns null if {@code policy} refuses a read. {@code neededChunk} selects what the caller reads next. */
    @Nullable
    EntryAddress findAddress(int number, Function<DataChunkAddress, ChunkAddress> neededChunk, ReadPolicy policy) {
        SegmentEntry entry = segments.getSegmentOrThrow(number);
        boolean readsRanges = chunks.allowsRanges() && policy.readsRanges();
        Segment outline = segments.findHeader(entry, HeaderExtent.OUTLINE);
        Segment header = outline != null
                ? outline
                : findHeader(entry, readsRanges ? HeaderExtent.OUTLINE : HeaderExtent.ALL, policy);
        if (header == null) {
            return null;
        }
        LocalIndexTable table = tips.get().findTable(entry, number);
        if (table != null && header.hasPages()) {
            return EntryAddress.of(header.locate(number, table));
        }
        EntryDirectory directory = chunks.allowsRanges() ? header.getDirectory() : null;
        ChunkRange page = directory == null ? null : directory.findPage(number);
        if (directory != null && page != null && (readsRanges || ranges.isCached(page))) {
            if (header.hasPages() && chunks.isCached(header.getLocatorPage(number))) {
                ObjectLocation location = header.locate(number);
                if (chunks.isCached(neededChunk.apply(location.chunk()))) {
                    return EntryAddress.of(location);
                }
            }
            if (!policy.tryUseRange(page)) {
                if (header.hasPages() && header.hasTipTree()) {
                    // The directory may list only the tip tree, and a miss then costs no further round trip.
                    policy.tryUseChunk(header.getLocatorPage(number));
                }
                return null;
            }
            EntryDirectory.Row row = findRow(directory, number, page);
            if (row != null) {
                return new EntryAddress(row.location(), row.slice(), row.chainBase());
            }
        }

        Segment segment = header.hasPages() ? header : findHeader(entry, HeaderExtent.ALL, policy);
        return segment != null && policy.tryUseChunk(segment.getLocatorPage(number))
                ? EntryAddress.of(segment.locate(number))
                : null;
    }

    /** Returns the base at which the chain of {@code number} leaves its chunk if a loaded header says so, or else {@code NO_BASE}. */
    int findChainBase(int number) {
        Segment header = segments.findHeader(segments.getSegmentOrThrow(number), HeaderExtent.OUTLINE);
        EntryDirectory directory = header == null ? null : header.getDirectory();
        return directory == null ? DeltaSource.NO_BASE : directory.findChainBase(number);
    }

    Position readEntry(int number) {
        EntryAddress address = requireNonNull(findAddress(number, DataChunkAddress::data, ReadPolicy.WHOLE_CHUNKS));
        ObjectLocation location = address.location().chunk().isDataOmitted()
                ? segments.getSegment(segments.getSegmentOrThrow(number)).locate(number)
                : address.location();
        ChunkSlice slice = address.slice();
        Position position;
        if (slice == null || chunks.isCached(location.chunk().data()) || !ranges.isCached(slice.entries())) {
            position = new Position(
                    location.chunk(), new DataChunk(chunks.read(location.chunk().data())), location.entry());
        } else {
            List<byte[]> parts = ranges.readAll(List.of(slice.entries(), slice.tableRows()));
            position = new Position(
                    location.chunk(),
                    slice.assembleChunk(parts.getFirst(), parts.getLast()),
                    location.entry() - slice.firstEntry());
        }
        if (slice != null) {
            checkNumber(number, position.chunk().getNumber(position.entry()));
        }
        return position;
    }

    ObjectInfo readInfo(int number) {
        EntryAddress address = requireNonNull(findAddress(number, DataChunkAddress::index, ReadPolicy.WHOLE_CHUNKS));
        ObjectLocation location = address.location();
        ChunkSlice slice = address.slice();
        ObjectInfo info = slice != null && ranges.isCached(slice.indexRows())
                ? ObjectInfo.parse(
                        ranges.read(slice.indexRows()),
                        location.entry() - slice.firstEntry(),
                        location.chunk().format())
                : ObjectInfo.parse(
                        chunks.read(location.chunk().index()),
                        location.entry(),
                        location.chunk().format());
        if (slice != null) {
            checkNumber(number, info.number());
        }
        return info;
    }

    private static void checkNumber(int expectedNumber, int number) {
        if (number != expectedNumber) {
            throw new IllegalStateException(
                    "the entry directory leads from object number " + expectedNumber + " to " + number);
        }
    }

    private @Nullable Segment findHeader(SegmentEntry entry, HeaderExtent extent, ReadPolicy policy) {
        Segment header = segments.findHeader(entry, extent);
        return header != null || !policy.tryUseHeader(HeaderKey.of(entry, extent))
                ? header
                : segments.getHeader(entry, extent);
    }

    private EntryDirectory.@Nullable Row findRow(EntryDirectory directory, int number, ChunkRange page) {
        try {
            return directory.findRow(number, ranges.read(page));
        } catch (DataLossException _) {
            // The locator has the same answer.
            return null;
        }
    }
}
