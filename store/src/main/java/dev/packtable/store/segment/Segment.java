package dev.packtable.store.segment;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * The parsed header of a segment, through which its pages are read on demand. Thread-safe. One that was parsed from a smaller
 * {@link HeaderExtent} answers only what that extent describes.
 */
public final class Segment {
    private static final int PAGE_BATCH_SIZE = 32;

    private final ChunkStore chunks;
    private final List<ChunkAddress> headerParts;
    private final int headerBytes;
    private final List<GraphNode> tipNodes;
    private final @Nullable EntryDirectory directory;
    private final RoaringBitmap numbers;
    private final ByteString externalBases;
    private final ByteString crossChunkBases;
    private final List<DataChunkAddress> dataChunks;
    private final long localIndexBytes;
    private final IntList tipTreeChunkIndexes;
    private final BitSet chunksWithTrees = new BitSet();
    private final PageDirectory locator;
    private final PageDirectory graph;

    /** Saves each partial clone after the first a pass over the locator. */
    private volatile @Nullable TypeScan lastTypeScan;

    public Segment(ChunkStore chunks, StoredValue pointer, SegmentHeader header) {
        ByteString writeId = pointer.getWriteId();
        this.chunks = chunks;
        headerParts = ChunkAddress.listParts(pointer);
        headerBytes = header.getSerializedSize();
        tipNodes = header.getTipNodesList();
        directory = header.hasDirectory() ? new EntryDirectory(writeId, header.getDirectory()) : null;
        numbers = header.getNumbers().isEmpty() ? new RoaringBitmap() : Codecs.decodeBitmap(header.getNumbers());
        externalBases = header.getExternalBases();
        crossChunkBases = header.getCrossChunkBases();
        dataChunks = header.getDataChunksList().stream()
                .map(chunk -> DataChunkAddress.of(writeId, chunk, header.getTrailingChunk()))
                .toList();
        localIndexBytes =
                dataChunks.stream().mapToLong(chunk -> chunk.index().size()).sum();
        tipTreeChunkIndexes = IntArrayList.toList(IntStream.range(0, dataChunks.size())
                .filter(i -> header.getDataChunks(i).getHasTipTreeObjects()));
        IntStream.range(0, dataChunks.size())
                .filter(i -> header.getDataChunks(i).getHasTrees())
                .forEach(chunksWithTrees::set);
        locator = new PageDirectory(writeId, header.getLocatorPagesList());
        graph = new PageDirectory(writeId, header.getGraphPagesList());
    }

    /** Returns the numbers of the stored objects. The caller must not modify the bitmap. */
    public RoaringBitmap getNumbers() {
        return numbers;
    }

    /** Returns the numbers of the delta bases that other segments hold. */
    public RoaringBitmap getExternalBases() {
        return Codecs.decodeBitmap(externalBases);
    }

    /** Returns the delta bases that are in another chunk than their delta, or null if the header does not list them. */
    public @Nullable RoaringBitmap getCrossChunkBases() {
        return crossChunkBases.isEmpty() ? null : Codecs.decodeBitmap(crossChunkBases);
    }

    public int getHeapBytes() {
        int addressCount =
                2 * dataChunks.size() + locator.pages().size() + graph.pages().size();
        return 600
                + 130 * addressCount
                + numbers.getCardinality() / Byte.SIZE
                + 300 * tipNodes.size()
                + (directory == null ? 1 : 2) * headerBytes;
    }

    /** Returns the cells of the header, the locator, the graph data and the directory. */
    public List<CellKey> listMetadataKeys() {
        return ChunkAddress.listKeys(Stream.of(
                        headerParts,
                        locator.pages(),
                        graph.listChunks(),
                        directory == null ? List.<ChunkAddress>of() : directory.listChunks())
                .flatMap(List::stream)
                .toList());
    }

    public List<CellKey> listAllKeys() {
        List<CellKey> keys = new ArrayList<>(listMetadataKeys());
        dataChunks.forEach(chunk -> keys.addAll(chunk.listKeys()));
        return keys;
    }

    /** Returns whether the parsed extent lists the data chunks, locator pages and graph pages. */
    public boolean hasPages() {
        return !dataChunks.isEmpty();
    }

    public @Nullable EntryDirectory getDirectory() {
        return directory;
    }

    /** Returns the node of {@code number} if the header repeats it. */
    public @Nullable GraphNode findTipNode(int number) {
        for (GraphNode node : tipNodes) {
            if (node.getNumber() == number) {
                return node;
            }
        }
        return null;
    }

    public boolean hasTipTree() {
        return !tipTreeChunkIndexes.isEmpty();
    }

    /**
     * Returns the local indexes that can list objects of a branch's current tree: those of the tip tree, or all if there is none.
     * With {@code isTreesOnly}, it returns only those that the header marks as having trees.
     */
    public List<ChunkAddress> listTipIndexes(boolean isTreesOnly) {
        return listTipChunkIndexes(isTreesOnly)
                .intStream()
                .mapToObj(i -> dataChunks.get(i).index())
                .toList();
    }

    /** Returns the data chunks of {@link #listTipIndexes} that the header marks as having trees. */
    public List<ChunkAddress> listMarkedTreeChunks() {
        return listTipChunkIndexes(/* isTreesOnly= */ true)
                .intStream()
                .mapToObj(i -> dataChunks.get(i).data())
                .toList();
    }

    IntList listTipChunkIndexes(boolean isTreesOnly) {
        return IntArrayList.toList(
                (hasTipTree() ? tipTreeChunkIndexes.intStream() : IntStream.range(0, dataChunks.size()))
                        .filter(i -> !isTreesOnly || chunksWithTrees.get(i)));
    }

    DataChunkAddress getDataChunk(int index) {
        return dataChunks.get(index);
    }

    public List<ChunkAddress> listLocalIndexes() {
        return dataChunks.stream().map(DataChunkAddress::index).toList();
    }

    /** Returns the total size of {@link #listLocalIndexes}. */
    public long getLocalIndexBytes() {
        return localIndexBytes;
    }

    /** Returns the page that {@link #locate} reads for {@code number}. */
    public ChunkAddress getLocatorPage(int number) {
        return locator.pages().get(locator.findPage(number));
    }

    /** Returns the pages that {@link #selectEntries} reads for {@code subset} if they fit one batch, and otherwise none. */
    public List<ChunkAddress> listPrefetchableLocatorPages(RoaringBitmap subset) {
        int[] pageIndexes = isMajority(subset) ? new int[0] : locator.findPages(subset);
        return pageIndexes.length > PAGE_BATCH_SIZE ? List.of() : locator.getPages(pageIndexes);
    }

    public ObjectLocation locate(int number) {
        int pageIndex = locator.findPage(number);
        LocatorPage page =
                new LocatorPage(chunks.read(locator.pages().get(pageIndex)), locator.firstNumbers()[pageIndex]);
        return parseLocation(page.getLocation(page.findRow(number, 0)));
    }

    /** Like {@link #locate(int)} without a read, for a number that {@code table} lists. */
    public ObjectLocation locate(int number, LocalIndexTable table) {
        return parseLocation(table.getLocation(number));
    }

    private ObjectLocation parseLocation(int location) {
        return new ObjectLocation(
                dataChunks.get(LocatorPage.getChunkIndex(location)),
                LocatorPage.getEntry(location),
                LocatorPage.getType(location));
    }

    /**
     * Returns the entries of {@code subset}, a subset of this segment's numbers, in stored order. Locates the subset or
     * its complement, whichever is smaller, so selecting everything reads no page.
     */
    public List<ChunkSelection> selectEntries(RoaringBitmap subset) {
        return tryForMajority(subset, () -> selectEntries(subset, /* isComplement= */ true))
                .orElseGet(() -> selectEntries(subset, /* isComplement= */ false));
    }

    /** Like {@link #selectEntries(RoaringBitmap)}, and reads locator pages only for the numbers that {@code table} lacks. */
    public List<ChunkSelection> selectEntries(RoaringBitmap subset, LocalIndexTable table) {
        return collectEntries(
                /* isComplement= */ false, visitor -> {
                    RoaringBitmap.and(subset, table.getNumbers()).stream()
                            .forEach(number -> visitor.visit(number, table.getLocation(number)));
                    visitLocations(RoaringBitmap.andNot(subset, table.getNumbers()), visitor);
                });
    }

    private List<ChunkSelection> selectEntries(RoaringBitmap subset, boolean isComplement) {
        return collectEntries(
                isComplement,
                visitor -> visitLocations(isComplement ? RoaringBitmap.andNot(numbers, subset) : subset, visitor));
    }

    /** Selects the locations that {@code source} visits, or all others. */
    private List<ChunkSelection> collectEntries(boolean isComplement, Consumer<LocationVisitor> source) {
        long[][] words = new long[dataChunks.size()][];
        source.accept((_, location) -> {
            int chunkIndex = LocatorPage.getChunkIndex(location);
            int entry = LocatorPage.getEntry(location);
            if (words[chunkIndex] == null) {
                words[chunkIndex] =
                        new long[Math.ceilDiv(dataChunks.get(chunkIndex).getEntryCount(), Long.SIZE)];
            }
            words[chunkIndex][entry / Long.SIZE] |= 1L << entry;
        });
        List<ChunkSelection> selections = new ArrayList<>();
        for (int i = 0; i < words.length; i++) {
            if (words[i] == null && !isComplement) {
                continue;
            }
            BitSet entries = words[i] == null ? new BitSet() : BitSet.valueOf(words[i]);
            if (isComplement) {
                entries.flip(0, dataChunks.get(i).getEntryCount());
            }
            if (!entries.isEmpty()) {
                selections.add(new ChunkSelection(dataChunks.get(i), entries));
            }
        }
        return selections;
    }

    /** Returns the objects of {@code subset} whose type passes {@code isSelected}. */
    public RoaringBitmap filterByType(RoaringBitmap subset, IntPredicate isSelected) {
        return tryForMajority(subset, () -> RoaringBitmap.and(subset, findAllByType(isSelected)))
                .orElseGet(() -> scanTypes(subset, isSelected));
    }

    /**
     * Runs {@code fastPath} if {@code subset} has most of the objects. It reads locator pages of the other objects, so the
     * loss of a page is not yet a failure.
     */
    private <T> Optional<T> tryForMajority(RoaringBitmap subset, Supplier<T> fastPath) {
        try {
            return isMajority(subset) ? Optional.of(fastPath.get()) : Optional.empty();
        } catch (DataLossException _) {
            return Optional.empty();
        }
    }

    private boolean isMajority(RoaringBitmap subset) {
        return subset.getCardinality() > numbers.getCardinality() / 2;
    }

    private RoaringBitmap findAllByType(IntPredicate isSelected) {
        int typeMask = IntStream.rangeClosed(OBJ_COMMIT, OBJ_TAG)
                .filter(isSelected)
                .map(type -> 1 << type)
                .sum();
        TypeScan scan = lastTypeScan;
        if (scan == null || scan.typeMask() != typeMask) {
            scan = new TypeScan(typeMask, scanTypes(numbers, isSelected));
            lastTypeScan = scan;
        }
        return scan.numbers();
    }

    private RoaringBitmap scanTypes(RoaringBitmap subset, IntPredicate isSelected) {
        var selected =
                RoaringBitmapWriter.writer().constantMemory().runCompress(false).get();
        visitLocations(subset, (number, location) -> {
            if (isSelected.test(LocatorPage.getType(location))) {
                selected.add(number);
            }
        });
        return selected.get();
    }

    /** Returns the chunks of the page that {@link GraphPage#parseNode} needs for the commit or tag {@code number}. */
    public List<ChunkAddress> getGraphPage(int number) {
        return graph.listParts(graph.findPage(number));
    }

    /** Returns the chunks of the graph page of {@code number} and of those before it, up to {@code count} pages, the last first. */
    public List<List<ChunkAddress>> listGraphPagesFrom(int number, int count) {
        return IntStream.iterate(graph.findPage(number), page -> page >= 0, page -> page - 1)
                .limit(count)
                .mapToObj(graph::listParts)
                .toList();
    }

    private void visitLocations(RoaringBitmap subset, LocationVisitor visitor) {
        int[] pageIndexes = locator.findPages(subset);
        int[] pageNumbers = new int[Math.min(subset.getCardinality(), LocatorPage.MAX_ROW_COUNT)];
        for (int start = 0; start < pageIndexes.length; start += PAGE_BATCH_SIZE) {
            int[] batch = Arrays.copyOfRange(pageIndexes, start, Math.min(pageIndexes.length, start + PAGE_BATCH_SIZE));
            List<byte[]> pages = chunks.readAll(locator.getPages(batch));
            for (int i = 0; i < batch.length; i++) {
                int firstNumber = locator.firstNumbers()[batch[i]];
                LocatorPage page = new LocatorPage(pages.get(i), firstNumber);
                int count = subset.selectRange(firstNumber, page.getLastNumber() + 1L)
                        .getBatchIterator()
                        .nextBatch(pageNumbers);
                visitPage(page, pageNumbers, count, visitor);
            }
        }
    }

    private static void visitPage(LocatorPage page, int[] numbers, int count, LocationVisitor visitor) {
        int row = -1;
        for (int i = 0; i < count; i++) {
            row = page.findRow(numbers[i], row + 1);
            visitor.visit(numbers[i], page.getLocation(row));
        }
    }

    /** All objects of the types whose bits are set in {@code typeMask}. */
    private record TypeScan(int typeMask, RoaringBitmap numbers) {}

    private interface LocationVisitor {
        void visit(int number, int location);
    }
}
