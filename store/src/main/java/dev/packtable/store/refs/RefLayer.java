package dev.packtable.store.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.packtable.store.RawRef;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PagedValue;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefLayerIndex;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import dev.packtable.store.support.Search;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Ref entries sorted by name, in the layout of a {@link RecordPage}. Immutable and thread-safe. A large layer is read
 * through the chunk cache, so a search or a scan holds two chunks at a time.
 */
final class RefLayer {
    static final int COLUMN_COUNT = 3;

    private static final int OFFSET_COLUMN = 0;
    private static final int NAME_LENGTH_COLUMN = 1;
    private static final int PEELED_NUMBER_COLUMN = 2;
    private static final int NOT_A_TAG = -1;

    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final PagedValue content;
    private final @Nullable StoredValue source;
    private final @Nullable LayerIndex index;
    private final int rowCount;
    private final int tableOffset;

    /** Returns the tags' targets from a cache, or else from its argument. */
    private final Function<Supplier<RoaringBitmap>, RoaringBitmap> tagTargetCache;

    RefLayer(byte[] bytes) {
        this(PagedValue.wrap(bytes), null, null, Supplier::get);
    }

    private RefLayer(
            PagedValue content,
            @Nullable StoredValue source,
            @Nullable LayerIndex index,
            Function<Supplier<RoaringBitmap>, RoaringBitmap> tagTargetCache) {
        this.content = content;
        this.source = source;
        this.index = index;
        this.tagTargetCache = tagTargetCache;
        int trailerOffset = content.getSizeBytes() - TRAILER_BYTES;
        rowCount = index == null ? content.createReader().readInt(trailerOffset) : index.getRowCount();
        tableOffset = trailerOffset - rowCount * COLUMN_COUNT * Integer.BYTES;
    }

    static RefLayer create(Iterator<RefEntry> sortedEntries) {
        RecordPage.Builder builder = new RecordPage.Builder();
        sortedEntries.forEachRemaining(entry -> {
            boolean isTag = entry.record().getType() == OBJ_TAG && entry.name().startsWith(R_TAGS);
            builder.addRow(
                    builder.getOffset(),
                    entry.name().length(),
                    isTag ? entry.record().getPeeledNumber() : NOT_A_TAG);
            builder.append(ByteBuffer.wrap(entry.name().getBytes(ISO_8859_1)));
            builder.append(ByteBuffer.wrap(entry.record().toByteArray()));
        });
        return new RefLayer(builder.build());
    }

    /** Opens the layers of {@code snapshots} in order, with one batch for those that are not cached. */
    static List<RefLayer> readAll(ObjectLoader loader, RefSnapshot... snapshots) {
        List<Key> allKeys = new ArrayList<>();
        for (RefSnapshot snapshot : snapshots) {
            for (StoredValue layer : snapshot.getLayersList()) {
                allKeys.add(new Key(layer, findIndex(snapshot, layer).orElse(null)));
            }
        }
        return loader.computeAllIfAbsent(allKeys, keys -> {
            List<PagedValue> values = loader.openValues(keys.stream()
                    .map(key -> requireNonNullElse(key.index(), key.layer()))
                    .toList());
            return IntStream.range(0, keys.size())
                    .mapToObj(i -> open(loader, keys.get(i), values.get(i)))
                    .toList();
        });
    }

    static boolean areCached(SharedCache cache, RefSnapshot snapshot) {
        return snapshot.getLayersList().stream()
                .allMatch(layer ->
                        cache.contains(new Key(layer, findIndex(snapshot, layer).orElse(null))));
    }

    static Optional<StoredValue> findIndex(RefSnapshot snapshot, StoredValue layer) {
        return snapshot.getLayerIndexesList().stream()
                .filter(index -> index.getWriteId().equals(layer.getWriteId()))
                .findFirst();
    }

    /** {@code value} is the index of the layer if it has one, or else the layer. */
    private static RefLayer open(ObjectLoader loader, Key key, PagedValue value) {
        Function<Supplier<RoaringBitmap>, RoaringBitmap> tagTargetCache =
                scan -> loader.computeIfAbsent(new TagTargetsKey(key.layer()), scan);
        if (key.index() == null) {
            return new RefLayer(value, key.layer(), null, tagTargetCache);
        }
        LayerIndex index = new LayerIndex(Codecs.parseRecord(RefLayerIndex.parser(), value.readAll()));
        return new RefLayer(loader.openValueLazily(key.layer()), key.layer(), index, tagTargetCache);
    }

    /** Reads in one batch the chunks that a search of each of {@code layers} for {@code start} needs. */
    static void prefetchRanges(List<RefLayer> layers, String prefix, String start) {
        List<ChunkAddress> parts = new ArrayList<>();
        PagedValue indexedContent = null;
        for (RefLayer layer : layers) {
            LayerIndex index = layer.index;
            if (index != null && index.mayOverlap(prefix, start)) {
                int range = index.findRange(start);
                indexedContent = layer.content;
                parts.add(layer.content.getPart(index.getStartOffset(range)));
                parts.add(layer.content.getPart(layer.getTableOffset(index.getStartRow(range), OFFSET_COLUMN)));
                parts.add(layer.content.getPart(layer.getTableOffset(index.getEndRow(range), OFFSET_COLUMN)));
            }
        }
        if (indexedContent != null) {
            indexedContent.prefetchParts(parts.stream().distinct().toList());
        }
    }

    /** Returns where the layer is stored, which identifies its content, or null if it exists only in memory. */
    @Nullable
    StoredValue getSource() {
        return source;
    }

    boolean isIndexed() {
        return index != null;
    }

    /** Returns false if the index shows that no name starts with {@code prefix} and is at or after {@code start}. */
    boolean mayOverlap(String prefix, String start) {
        return index == null || index.mayOverlap(prefix, start);
    }

    /** Returns the whole layer, without a copy if {@link #create} made it. */
    ByteString getBytes() {
        return content.readAll();
    }

    int getSizeBytes() {
        return content.getSizeBytes();
    }

    int getSize() {
        return rowCount;
    }

    Cursor createCursor() {
        return new Cursor();
    }

    @Nullable
    RefEntry find(String name) {
        if (!mayOverlap(name, name)) {
            return null;
        }
        Cursor cursor = createCursor();
        return cursor.tryMoveTo(cursor.seek(name)) && cursor.compareName(name) == 0 ? cursor.getEntry() : null;
    }

    /** Returns the names of the annotated tags whose target is among {@code numbers}. */
    Stream<String> findTagNames(RoaringBitmap numbers) {
        if (!mayOverlap(R_TAGS, R_TAGS)) {
            return Stream.empty();
        }
        Cursor cursor = createCursor();
        return RoaringBitmap.intersects(tagTargetCache.apply(cursor::scanTagTargets), numbers)
                ? cursor.listTagRows()
                        .filter(row -> numbers.contains(cursor.getInt(row, PEELED_NUMBER_COLUMN)))
                        .mapToObj(row -> {
                            cursor.tryMoveTo(row);
                            return cursor.getName();
                        })
                : Stream.empty();
    }

    private int getTableOffset(int row, int column) {
        return tableOffset + (row * COLUMN_COUNT + column) * Integer.BYTES;
    }

    /** Reads one row at a time, in place: its name, followed by its record. Not thread-safe. */
    final class Cursor implements RawRef {
        private final PagedValue.Reader table = content.createReader();
        private final PagedValue.Reader records = content.createReader();
        private int currentRow = -1;
        private int endOffset;
        private byte[] array = {};
        private int nameOffset;
        private int nameLength;
        private int rowLength;

        /** Returns the first row whose name is not before {@code name}. */
        int seek(String name) {
            if (name.isEmpty()) {
                return 0;
            }
            int range = index == null ? 0 : index.findRange(name);
            int startRow = index == null ? 0 : index.getStartRow(range);
            int endRow = index == null ? rowCount : index.getEndRow(range);
            return startRow
                    + Search.findFirst(endRow - startRow, i -> tryMoveTo(startRow + i) && compareName(name) >= 0);
        }

        /** Returns false if {@code row} is past the last one. */
        boolean tryMoveTo(int row) {
            if (row >= rowCount) {
                return false;
            }
            int start = row == currentRow + 1 ? endOffset : getInt(row, OFFSET_COLUMN);
            currentRow = row;
            nameLength = getInt(row, NAME_LENGTH_COLUMN);
            endOffset = row + 1 == rowCount ? tableOffset : getInt(row + 1, OFFSET_COLUMN);
            rowLength = endOffset - start;
            nameOffset = records.load(start, rowLength);
            array = records.getArray();
            return true;
        }

        int getRowIndex() {
            return currentRow;
        }

        boolean tryMoveToNext() {
            return tryMoveTo(currentRow + 1);
        }

        @Override
        public byte[] getArray() {
            return array;
        }

        @Override
        public int getNameOffset() {
            return nameOffset;
        }

        @Override
        public int getNameLength() {
            return nameLength;
        }

        /** A serialized {@link RefRecord} has its fields in order, and each ID follows a tag byte and a length byte. */
        @Override
        public int getIdOffset() {
            return nameOffset + nameLength + 2;
        }

        @Override
        public int getPeeledIdOffset() {
            int offset = getIdOffset() + array[getIdOffset() - 1];
            while (offset < nameOffset + rowLength) {
                if (WireFormat.getTagFieldNumber(array[offset++]) == RefRecord.PEELED_ID_FIELD_NUMBER) {
                    return offset + 1;
                }
                // The fields between the two IDs are varints, whose last byte is not negative.
                while (array[offset] < 0) {
                    offset++;
                }
                offset++;
            }
            return NO_PEELED_ID;
        }

        int getRowLength() {
            return rowLength;
        }

        int getPeeledNumber() {
            return getInt(currentRow, PEELED_NUMBER_COLUMN);
        }

        boolean isDeletion() {
            return rowLength == nameLength;
        }

        boolean hasPrefix(byte[] prefix) {
            return prefix.length <= nameLength
                    && Arrays.equals(array, nameOffset, nameOffset + prefix.length, prefix, 0, prefix.length);
        }

        int compareName(Cursor other) {
            return Arrays.compareUnsigned(
                    array,
                    nameOffset,
                    nameOffset + nameLength,
                    other.array,
                    other.nameOffset,
                    other.nameOffset + other.nameLength);
        }

        @Override
        public String getName() {
            return new String(array, nameOffset, nameLength, ISO_8859_1);
        }

        RefEntry getEntry() {
            ByteString record = UnsafeByteOperations.unsafeWrap(array, nameOffset + nameLength, rowLength - nameLength);
            return new RefEntry(getName(), Codecs.parseRecord(RefRecord.parser(), record));
        }

        private int compareName(String name) {
            return getName().compareTo(name);
        }

        private IntStream listTagRows() {
            return IntStream.range(seek(R_TAGS), seek(R_TAGS + Character.MAX_VALUE));
        }

        private RoaringBitmap scanTagTargets() {
            RoaringBitmap targets = new RoaringBitmap();
            listTagRows()
                    .map(row -> getInt(row, PEELED_NUMBER_COLUMN))
                    .filter(number -> number != NOT_A_TAG)
                    .forEach(targets::add);
            return targets;
        }

        private int getInt(int row, int column) {
            return table.readInt(getTableOffset(row, column));
        }
    }

    private record Key(StoredValue layer, @Nullable StoredValue index) implements SharedCache.Key<RefLayer> {
        @Override
        public int getSizeBytes(RefLayer value) {
            return value.content.getHeapBytes() + (value.index == null ? 0 : value.index.getHeapBytes());
        }
    }

    private record TagTargetsKey(StoredValue value) implements BitmapCacheKey {}
}
