package dev.packtable.store.segment;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.support.RecordPage;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Pack entries that can be copied into any pack unchanged: a delta uses an offset for a base in this chunk and an
 * object ID otherwise. Immutable.
 */
public final class DataChunk {
    private static final int NUMBER_COLUMN = 1;
    private static final int BASE_COLUMN = 2;
    static final int ROW_BYTES = 3 * Integer.BYTES;

    private final RecordPage page;

    public DataChunk(byte[] bytes) {
        this(bytes, bytes.length);
    }

    /** Views the first {@code sizeBytes} of {@code bytes}. */
    public DataChunk(byte[] bytes, int sizeBytes) {
        page = new RecordPage(bytes, sizeBytes);
    }

    /** Converts between an entry index and its form in the base column, which is below {@code NO_BASE}. */
    static int flipLocalBase(int value) {
        return -2 - value;
    }

    public byte[] getBytes() {
        return page.getBytes();
    }

    public int getEntryCount() {
        return page.getRowCount();
    }

    /** Returns where an entry starts. The entry count gives the end of the last one. */
    public int getOffset(int entry) {
        return page.getOffset(entry);
    }

    /** Returns the size of an entry's header and payload, without continuation chunks. */
    public int getEntrySize(int entry) {
        return getOffset(entry + 1) - getOffset(entry);
    }

    public int getNumber(int entry) {
        return page.getInt(entry, NUMBER_COLUMN);
    }

    /** Returns the index of the base of an offset delta, or a negative value for any other entry. */
    public int getLocalBase(int entry) {
        return flipLocalBase(page.getInt(entry, BASE_COLUMN));
    }

    /** Returns the number of the entry's delta base, or {@link DeltaSource#NO_BASE}. */
    public int getBaseNumber(int entry) {
        int base = page.getInt(entry, BASE_COLUMN);
        return base >= DeltaSource.NO_BASE ? base : getNumber(flipLocalBase(base));
    }

    /** Returns the number at which the entry's delta chain leaves this chunk, or {@link DeltaSource#NO_BASE}. */
    public int findExternalBase(int entry) {
        int lastEntry = entry;
        while (getLocalBase(lastEntry) >= 0) {
            lastEntry = Objects.checkIndex(getLocalBase(lastEntry), lastEntry);
        }
        return getBaseNumber(lastEntry);
    }

    /** Returns the object type of a whole entry, or the kind of a delta. */
    public int getTypeCode(int entry) {
        return EntryHeader.parseTypeCode(getEntryBytes(entry).get());
    }

    /** Returns the payload. It is empty if continuation chunks hold it. */
    public Payload getPayload(int entry, ObjectFormat format) {
        ByteBuffer input = getEntryBytes(entry);
        int inflatedSize = EntryHeader.parse(input::get, format).inflatedSize();
        return new Payload(input, inflatedSize);
    }

    private ByteBuffer getEntryBytes(int entry) {
        return ByteBuffer.wrap(getBytes(), getOffset(entry), getEntrySize(entry));
    }
}
