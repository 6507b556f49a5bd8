package dev.packtable.store.segment;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkSequence;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.DataChunkRecord;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.HeaderPrefix;
import dev.packtable.store.proto.PageRecord;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.ValueChecksum;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes one segment as a stream. Not thread-safe. Small chunks are embedded in the header, so a small push is a single
 * cell.
 */
public final class SegmentWriter {

    private static final int MIN_GROUP_CHUNK_BYTES = 32 << 10;
    private static final int MAX_ENTRY_OVERHEAD_BYTES = EntryHeader.MAX_BYTES + 5 * Integer.BYTES;

    private final ObjectFormat format;
    private final ChunkWriter chunks;
    private final SegmentHeader.Builder header = SegmentHeader.newBuilder();
    private final RecordPage.Builder dataChunk = new RecordPage.Builder();
    private final ByteArrayOutputStream localIndex = new ByteArrayOutputStream();
    private final Int2IntOpenHashMap entriesByNumber = new Int2IntOpenHashMap();
    private final IntArrayList entryOffsets = new IntArrayList();
    private final IntArrayList chainBases = new IntArrayList();
    private final RoaringBitmap refDeltaBases = new RoaringBitmap();
    private final ScratchSpace scratch;
    private final LongBuffer locatorRows;

    private final boolean canWriteRuns;
    private final boolean writesChainBases;
    private final boolean writesReadHints;
    private final ChunkSequence dataSequence;
    private final ChunkSequence indexSequence;
    private final ChunkSequence pageSequence;
    private final ChunkSequence headerSequence;
    private final TipNodeSelector tipNodes = new TipNodeSelector();

    /** Null if the segment embeds its first chunks instead. */
    private final @Nullable EntryDirectoryWriter directory;

    private final boolean listsAllEntries;
    private int inlineBytes;
    private boolean hasTipTreeObjects;
    private boolean hasTrees;
    private int lastGroup;
    private boolean hasSeveralGroups;
    private boolean isBatch;

    /**
     * {@code localityKey} and {@code hasDirectory} take effect from cluster version 4.
     *
     * @param localityKey the first chunks of all segments with an equal key are adjacent, so one storage request reads them
     * @param hasDirectory whether to write an {@link EntryDirectory} instead of embedding data in the header
     */
    public SegmentWriter(
            ObjectFormat format,
            ChunkWriter chunks,
            ScratchSpace scratch,
            int expectedObjectCount,
            int clusterVersion,
            ByteString localityKey,
            boolean hasDirectory) {
        StoreRuntime runtime = chunks.getRuntime();
        dataSequence = new ChunkSequence(localityKey);
        indexSequence = new ChunkSequence(dataSequence);
        pageSequence = new ChunkSequence(dataSequence);
        headerSequence = new ChunkSequence(dataSequence);

        canWriteRuns = ClusterVersion.V4.isEnabledAt(clusterVersion);
        writesReadHints = ClusterVersion.V4.isEnabledAt(clusterVersion);
        writesChainBases =
                writesReadHints && !chunks.getRuntime().exceeds(Threshold.CHAIN_BASE_OBJECT_COUNT, expectedObjectCount);
        directory = writesReadHints && hasDirectory
                ? new EntryDirectoryWriter(runtime, scratch, expectedObjectCount)
                : null;
        listsAllEntries =
                directory != null && !runtime.exceeds(Threshold.FULLY_LISTED_OBJECT_COUNT, expectedObjectCount);
        this.scratch = scratch;
        this.format = format;
        this.chunks = chunks;
        locatorRows = scratch.allocateLongs(expectedObjectCount);
    }

    /** Declares that the segment holds several pushes. The next push to any of their branches reads its outline, and needs no blob. */
    public void markAsBatch() {
        isBatch = true;
    }

    /** Appends an object. {@code baseId} is asked only for a delta whose base is in another chunk. */
    public void addObject(ObjectInfo info, boolean isInTipTree, DeltaSource.Entry entry, Supplier<ObjectId> baseId) {
        int number = info.number();
        int type = info.type();
        ByteBuffer payload = entry.payload().deflated();
        long entryBytes = (long) payload.remaining() + MAX_ENTRY_OVERHEAD_BYTES;
        if (chunks.getRuntime().exceeds(Threshold.CHUNK_BYTES, dataChunk.getSizeBytes() + entryBytes)
                || dataChunk.getRowCount() == LocatorPage.MAX_ENTRIES_PER_CHUNK
                || (type == OBJ_BLOB && endsLeadingChunk(entryBytes))) {
            finishChunk(List.of());
        }
        addLocation(info, dataChunk.getRowCount());
        hasTrees |= type == OBJ_TREE;
        localIndex.writeBytes(info.encode());
        hasTipTreeObjects |= isInTipTree;
        if (isInTipTree && type == OBJ_TREE) {
            tipNodes.addTipTree(number);
        }
        addEntryHeader(number, type, entry, baseId);
        if (chunks.getRuntime().exceeds(Threshold.CHUNK_BYTES, entryBytes)) {
            finishChunk(chunks.writeParts(payload, part -> writeChunk(part, dataSequence)));
        } else {
            dataChunk.append(payload);
        }
    }

    /** Appends a chunk of another write that holds only whole blobs outside of the tip tree. The directory does not list them. */
    public void addStoredChunk(ChunkAddress.Stored data, byte[] storedIndex) {
        finishChunk(List.of());
        checkChunkCount();
        for (int entry = 0; entry < storedIndex.length / ObjectInfo.getRowBytes(format); entry++) {
            addLocation(ObjectInfo.parse(storedIndex, entry, format), entry);
        }
        header.addDataChunks(DataChunkRecord.newBuilder()
                .setData(chunks.reuseChunk(data))
                .setObjectFormat(Codecs.encodeFormat(format))
                .setIndex(writeChunk(storedIndex, indexSequence)));
    }

    private void addLocation(ObjectInfo info, int entry) {
        hasSeveralGroups |= locatorRows.position() > 0 && info.group() != lastGroup;
        lastGroup = info.group();
        locatorRows.put(LocatorPage.createRow(info.number(), header.getDataChunksCount(), entry, info.type()));
    }

    private void checkChunkCount() {
        if (header.getDataChunksCount() == LocatorPage.MAX_CHUNK_COUNT) {
            throw new InvalidRequestException(
                    "a segment exceeds the limit of " + LocatorPage.MAX_CHUNK_COUNT + " data chunks");
        }
    }

    private boolean endsLeadingChunk(long blobBytes) {
        return writesReadHints
                && directory == null
                && hasTrees
                && !hasSeveralGroups
                && header.getDataChunksCount() == 0
                && chunks.getRuntime().exceeds(Threshold.LEADING_CHUNK_BYTES, dataChunk.getSizeBytes() + blobBytes);
    }

    /** Tells that the next objects have other readers than the previous ones, so they should not share a chunk. */
    public void finishGroup() {
        if (dataChunk.getSizeBytes() >= MIN_GROUP_CHUNK_BYTES) {
            finishChunk(List.of());
        }
    }

    /** Returns the layout group of all objects, if they have one and the cluster version lets a segment record name it. */
    public OptionalInt findCommonGroup() {
        return writesReadHints && !hasSeveralGroups ? OptionalInt.of(lastGroup) : OptionalInt.empty();
    }

    /** Writes the rest, and returns the header for {@link #writeHeader}. {@code nodes} must be sorted by number. */
    public SegmentHeader finish(List<GraphNode> nodes) {
        finishChunk(List.of());
        writeGraphPages(nodes);
        scratch.sortLongs(locatorRows.flip());
        RoaringBitmap numbers = new RoaringBitmap();
        while (locatorRows.hasRemaining()) {
            long[] rows = new long[Math.min(locatorRows.remaining(), LocatorPage.MAX_ROW_COUNT)];
            locatorRows.get(rows);
            header.addLocatorPages(storePage(LocatorPage.getRowNumber(rows[0]), LocatorPage.encode(rows)));
            numbers.add(Arrays.stream(rows).mapToInt(LocatorPage::getRowNumber).toArray());
        }
        if (writesReadHints) {
            header.addAllTipNodes(tipNodes.selectNodes(nodes));
        }
        if (directory != null && !directory.isEmpty()) {
            header.setDirectory(directory.finish(refDeltaBases, chunk -> writeChunk(chunk, headerSequence)));
        }
        return header.setNumbers(Codecs.encodeBitmap(numbers))
                .setCrossChunkBases(Codecs.encodeBitmap(refDeltaBases))
                .setExternalBases(Codecs.encodeBitmap(RoaringBitmap.andNot(refDeltaBases, numbers)))
                .build();
    }

    /** Writes {@code finished}, the result of {@link #finish}, and returns a record that points to it and to its prefixes. */
    public SegmentRecord.Builder writeHeader(SegmentHeader finished) {
        List<ByteString> parts = HeaderExtent.encodeParts(finished);
        ByteString content = ByteString.copyFrom(parts);
        StoredValue value = chunks.writeValue(content, part -> writeChunk(part, headerSequence));
        SegmentRecord.Builder record = SegmentRecord.newBuilder().setHeader(value);
        if (writesReadHints) {
            createPrefix(parts.getFirst(), value).ifPresent(record::setTipNodes);
            createPrefix(parts.getFirst().concat(parts.get(1)), value).ifPresent(record::setOutline);
            RoaringBitmap numbers = Codecs.decodeBitmap(finished.getNumbers());
            if (!numbers.isEmpty()
                    && !numbers.contains(numbers.first(), numbers.last() + 1L)
                    && !chunks.getRuntime()
                            .exceeds(
                                    Threshold.RECORD_NUMBERS_BYTES,
                                    finished.getNumbers().size())) {
                record.setNumbers(finished.getNumbers());
            }
            record.setIsBatch(isBatch);
        }
        return record;
    }

    private static Optional<HeaderPrefix> createPrefix(ByteString prefix, StoredValue header) {
        return prefix.isEmpty() || prefix.size() >= header.getParts(0).getSize()
                ? Optional.empty()
                : Optional.of(HeaderPrefix.newBuilder()
                        .setSize(prefix.size())
                        .setChecksum(ValueChecksum.compute(prefix.asReadOnlyByteBuffer()))
                        .build());
    }

    private void addEntryHeader(int number, int type, DeltaSource.Entry entry, Supplier<ObjectId> baseId) {
        int offset = dataChunk.getOffset();
        int inflatedSize = entry.payload().inflatedSize();
        int base = entry.baseKey();
        chainBases.add(entriesByNumber.containsKey(base) ? chainBases.getInt(entriesByNumber.get(base)) : base + 1);
        EntryHeader entryHeader;
        if (base == DeltaSource.NO_BASE) {
            entryHeader = EntryHeader.ofWholeObject(type, inflatedSize);
        } else if (entriesByNumber.containsKey(base)) {
            int baseEntry = entriesByNumber.get(base);
            entryHeader = EntryHeader.ofOffsetDelta(inflatedSize, offset - entryOffsets.getInt(baseEntry));
            base = DataChunk.flipLocalBase(baseEntry);
        } else {
            entryHeader = EntryHeader.ofRefDelta(inflatedSize, baseId.get());
            refDeltaBases.add(base);
        }
        entriesByNumber.put(number, dataChunk.getRowCount());
        entryOffsets.add(offset);
        dataChunk.addRow(offset, number, base);
        dataChunk.append(entryHeader.encode());
    }

    private void finishChunk(List<ChunkPointer> continuations) {
        if (dataChunk.getRowCount() == 0) {
            return;
        }
        checkChunkCount();
        byte[] data = dataChunk.build();
        byte[] index = localIndex.toByteArray();
        ChunkPointer dataPointer = storeData(data);
        boolean mayEmbedIndex =
                directory == null && (!isBatch || dataPointer.getId().isEmpty());
        DataChunkRecord.Builder record = DataChunkRecord.newBuilder()
                .setData(dataPointer)
                .setIndex(mayEmbedIndex ? storeChunk(index, indexSequence) : writeChunk(index, indexSequence))
                .addAllContinuations(continuations)
                .setObjectFormat(Codecs.encodeFormat(format))
                .setHasTipTreeObjects(hasTipTreeObjects)
                .setHasTrees(writesReadHints && hasTrees);
        if (writesChainBases
                && !record.getData().hasInlineContent()
                && chainBases.intStream().anyMatch(base -> base > 0)) {
            record.addAllChainBases(chainBases);
        }
        header.addDataChunks(record);
        if (directory != null && (listsAllEntries || hasTipTreeObjects)) {
            directory.addChunk(record.build(), data, index);
        }
        hasTipTreeObjects = false;
        hasTrees = false;
        localIndex.reset();
        entriesByNumber.clear();
        entryOffsets.clear();
        chainBases.clear();
    }

    /** One later chunk without trees trails the header, since most readers of the first chunk do not need it. */
    private ChunkPointer storeData(byte[] data) {
        if (directory != null) {
            return writeChunk(data, dataSequence);
        }
        if (!writesReadHints || hasTrees || header.getDataChunksCount() == 0) {
            return storeChunk(data, dataSequence);
        }
        if (!header.getTrailingChunk().isEmpty()
                || chunks.getRuntime().exceeds(Threshold.INLINE_CHUNK_BYTES, data.length)) {
            return writeChunk(data, dataSequence);
        }
        header.setTrailingChunk(UnsafeByteOperations.unsafeWrap(data));
        return ChunkPointer.newBuilder().setSize(data.length).build();
    }

    private void writeGraphPages(List<GraphNode> nodes) {
        RecordPage.Builder page = new RecordPage.Builder();
        for (int i = 0; i < nodes.size(); i++) {
            GraphNode node = nodes.get(i);
            GraphPage.appendNode(page, node);
            tipNodes.addNode(node);
            if (page.getSizeBytes() >= GraphPage.TARGET_BYTES
                    || i == nodes.size() - 1
                    || (long) page.getSizeBytes() + GraphPage.getMaxAddedBytes(nodes.get(i + 1))
                            > ChunkStore.MAX_CHUNK_BYTES) {
                int firstNumber = nodes.get(i + 1 - page.getRowCount()).getNumber();
                header.addGraphPages(storeGraphPage(firstNumber, page.build()));
            }
        }
    }

    private PageRecord storeGraphPage(int firstNumber, byte[] page) {
        if (!chunks.getRuntime().exceeds(Threshold.CHUNK_BYTES, page.length)) {
            return storePage(firstNumber, page);
        }
        List<ChunkPointer> parts = chunks.writeParts(ByteBuffer.wrap(page), part -> writeChunk(part, pageSequence));
        return PageRecord.newBuilder()
                .setFirstNumber(firstNumber)
                .setPage(parts.getFirst())
                .addAllContinuations(parts.subList(1, parts.size()))
                .build();
    }

    private PageRecord storePage(int firstNumber, byte[] page) {
        return PageRecord.newBuilder()
                .setFirstNumber(firstNumber)
                .setPage(storeChunk(page, pageSequence))
                .build();
    }

    private ChunkPointer writeChunk(byte[] chunk, ChunkSequence sequence) {
        return canWriteRuns ? chunks.write(chunk, sequence) : chunks.write(chunk);
    }

    private ChunkPointer storeChunk(byte[] chunk, ChunkSequence sequence) {
        if (chunks.getRuntime().exceeds(Threshold.INLINE_CHUNK_BYTES, (long) inlineBytes + chunk.length)) {
            return writeChunk(chunk, sequence);
        }
        inlineBytes += chunk.length;
        return ChunkPointer.newBuilder()
                .setInlineContent(UnsafeByteOperations.unsafeWrap(chunk))
                .build();
    }
}
