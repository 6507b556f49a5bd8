package dev.packtable.store.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.chunk.PagedValue;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import dev.packtable.store.support.Search;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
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

    private final PagedValue content;
    private final int rowCount;
    private final int columnCount;
    private final int tableOffset;

    /** Returns the tags' targets from a cache, or else from its argument. */
    private final Function<Supplier<RoaringBitmap>, RoaringBitmap> tagTargetCache;

    RefLayer(byte[] bytes) {
        this(PagedValue.wrap(bytes), Supplier::get);
    }

    private RefLayer(PagedValue content, Function<Supplier<RoaringBitmap>, RoaringBitmap> tagTargetCache) {
        this.content = content;
        this.tagTargetCache = tagTargetCache;
        PagedValue.Reader reader = content.createReader();
        int trailerOffset = content.getSizeBytes() - 2 * Integer.BYTES;
        rowCount = reader.readInt(trailerOffset);
        columnCount = reader.readInt(trailerOffset + Integer.BYTES);
        tableOffset = trailerOffset - rowCount * columnCount * Integer.BYTES;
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

    /** Opens stored layers, with one batch for those that are not cached. */
    static List<RefLayer> readAll(ObjectLoader loader, List<StoredValue> values) {
        return loader.computeAllIfAbsent(values.stream().map(Key::new).toList(), keys -> {
            List<PagedValue> contents =
                    loader.openValues(keys.stream().map(Key::value).toList());
            return IntStream.range(0, keys.size())
                    .mapToObj(i -> new RefLayer(
                            contents.get(i),
                            scan -> loader.computeIfAbsent(
                                    new TagTargetsKey(keys.get(i).value()), scan)))
                    .toList();
        });
    }

    /** Returns the whole layer, without a copy if {@link #create} made it. */
    ByteString getBytes() {
        PagedValue.Reader reader = content.createReader();
        int offset = reader.load(0, getSizeBytes());
        return UnsafeByteOperations.unsafeWrap(reader.getArray(), offset, getSizeBytes());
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
        Cursor cursor = createCursor();
        return cursor.tryMoveTo(cursor.seek(name)) && cursor.compareName(name) == 0 ? cursor.getEntry() : null;
    }

    /** Returns the names of the annotated tags whose target is among {@code numbers}. */
    Stream<String> findTagNames(RoaringBitmap numbers) {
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

    /** Reads one row at a time, in place: its name, followed by its record. Not thread-safe. */
    final class Cursor {
        private final PagedValue.Reader table = content.createReader();
        private final PagedValue.Reader records = content.createReader();
        private int currentRow;
        private byte[] array = {};
        private int nameOffset;
        private int nameLength;
        private int rowLength;

        /** Returns the first row whose name is not before {@code name}. */
        int seek(String name) {
            return name.isEmpty() ? 0 : Search.findFirst(rowCount, row -> tryMoveTo(row) && compareName(name) >= 0);
        }

        /** Returns false if {@code row} is past the last one. */
        boolean tryMoveTo(int row) {
            if (row >= rowCount) {
                return false;
            }
            int start = getInt(row, OFFSET_COLUMN);
            currentRow = row;
            nameLength = getInt(row, NAME_LENGTH_COLUMN);
            rowLength = (row + 1 == rowCount ? tableOffset : getInt(row + 1, OFFSET_COLUMN)) - start;
            nameOffset = records.load(start, rowLength);
            array = records.getArray();
            return true;
        }

        boolean tryMoveToNext() {
            return tryMoveTo(currentRow + 1);
        }

        byte[] getArray() {
            return array;
        }

        int getNameOffset() {
            return nameOffset;
        }

        int getNameLength() {
            return nameLength;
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

        String getName() {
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
            return table.readInt(tableOffset + (row * columnCount + column) * Integer.BYTES);
        }
    }

    private record Key(StoredValue value) implements SharedCache.Key<RefLayer> {
        @Override
        public int getSizeBytes(RefLayer layer) {
            return layer.content.getHeapBytes();
        }
    }

    private record TagTargetsKey(StoredValue value) implements BitmapCacheKey {}
}
