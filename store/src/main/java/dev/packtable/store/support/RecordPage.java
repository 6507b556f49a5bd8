package dev.packtable.store.support;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Variable-length records followed by a table of integers with one row per record. Immutable, and usable without
 * parsing. Data chunks, locator pages, graph pages and ref layers all have this layout.
 */
public final class RecordPage {
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    public static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final byte[] bytes;
    private final int rowCount;
    private final int columnCount;
    private final int tableOffset;

    public RecordPage(byte[] bytes) {
        this(bytes, bytes.length);
    }

    /** Views the first {@code sizeBytes} of {@code bytes}. */
    public RecordPage(byte[] bytes, int sizeBytes) {
        this.bytes = bytes;
        rowCount = (int) INT_VIEW.get(bytes, sizeBytes - TRAILER_BYTES);
        columnCount = (int) INT_VIEW.get(bytes, sizeBytes - Integer.BYTES);
        tableOffset = sizeBytes - TRAILER_BYTES - rowCount * columnCount * Integer.BYTES;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columnCount;
    }

    public int getInt(int row, int column) {
        return (int) INT_VIEW.get(bytes, tableOffset + (row * columnCount + column) * Integer.BYTES);
    }

    /** Returns the offset of a record, in a page whose column 0 holds offsets. The row count gives the end offset. */
    public int getOffset(int row) {
        return row == rowCount ? tableOffset : getInt(row, 0);
    }

    public ByteString getRecord(int row) {
        return UnsafeByteOperations.unsafeWrap(bytes, getOffset(row), getOffset(row + 1) - getOffset(row));
    }

    /** Returns the first row for which {@code isAtOrAfter} holds, or the row count, by binary search. */
    public int findFirstRow(IntPredicate isAtOrAfter) {
        return Search.findFirst(rowCount, isAtOrAfter);
    }

    /** Builds one page. Not thread-safe. */
    public static final class Builder {
        private final IntArrayList table = new IntArrayList();
        private byte[] records = new byte[1024];
        private int offset;
        private int rowCount;

        /** Returns the offset at which the next bytes will be appended. */
        public int getOffset() {
            return offset;
        }

        public int getRowCount() {
            return rowCount;
        }

        public int getSizeBytes() {
            return offset + table.size() * Integer.BYTES + TRAILER_BYTES;
        }

        public void addRow(int... values) {
            table.addElements(table.size(), values);
            rowCount++;
        }

        public void append(ByteBuffer source) {
            int length = source.remaining();
            if (offset + length > records.length) {
                records = Arrays.copyOf(records, Math.max(offset + length, 2 * records.length));
            }
            source.get(source.position(), records, offset, length);
            offset += length;
        }

        /** Returns the page, and resets this builder. */
        public byte[] build() {
            byte[] page = Arrays.copyOf(records, getSizeBytes());
            ByteBuffer.wrap(page)
                    .position(offset)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asIntBuffer()
                    .put(table.elements(), 0, table.size())
                    .put(rowCount)
                    .put(rowCount == 0 ? 0 : table.size() / rowCount);
            table.clear();
            offset = 0;
            rowCount = 0;
            return page;
        }
    }
}
