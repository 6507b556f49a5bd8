package dev.packtable.store.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.RefRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.RecordPage;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Ref entries sorted by name, searched without parsing. Immutable and thread-safe. */
final class RefLayer {
    private static final int NAME_LENGTH_COLUMN = 1;
    private static final int PEELED_NUMBER_COLUMN = 2;
    private static final int NOT_A_TAG = -1;

    private final RecordPage page;
    private final RoaringBitmap tagTargets;

    RefLayer(byte[] bytes) {
        page = new RecordPage(bytes);
        tagTargets = RoaringBitmap.bitmapOf(IntStream.range(0, getSize())
                .map(this::getPeeledNumber)
                .filter(number -> number != NOT_A_TAG)
                .sorted()
                .toArray());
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

    static RefLayer read(Pool pool, StoredValue value) {
        return pool.getCaches()
                .derived()
                .get(
                        new Key(value),
                        () -> new RefLayer(pool.getChunks().readValue(value).toByteArray()));
    }

    byte[] getBytes() {
        return page.getBytes();
    }

    int getSize() {
        return page.getRowCount();
    }

    String getName(int row) {
        return new String(getBytes(), page.getOffset(row), page.getInt(row, NAME_LENGTH_COLUMN), ISO_8859_1);
    }

    RefRecord getRecord(int row) {
        return Codecs.parseRecord(
                RefRecord.parser(), page.getRecord(row).substring(page.getInt(row, NAME_LENGTH_COLUMN)));
    }

    /** Returns the first row whose name is not before {@code name}. */
    int seek(String name) {
        return page.findFirstRow(row -> getName(row).compareTo(name) >= 0);
    }

    @Nullable
    RefEntry find(String name) {
        int row = seek(name);
        return row < getSize() && getName(row).equals(name) ? new RefEntry(name, getRecord(row)) : null;
    }

    /** Returns the names of the annotated tags whose target is among {@code numbers}. */
    Stream<String> findTagNames(RoaringBitmap numbers) {
        return RoaringBitmap.intersects(tagTargets, numbers)
                ? IntStream.range(0, getSize())
                        .filter(row -> numbers.contains(getPeeledNumber(row)))
                        .mapToObj(this::getName)
                : Stream.empty();
    }

    private int getPeeledNumber(int row) {
        return page.getInt(row, PEELED_NUMBER_COLUMN);
    }

    private record Key(StoredValue value) implements SharedCache.Key<RefLayer> {
        @Override
        public int getSizeBytes(RefLayer layer) {
            return layer.getBytes().length + layer.tagTargets.getSizeInBytes();
        }
    }
}
