package dev.packtable.store.segment;

import dev.packtable.store.support.RecordPage;

/**
 * Maps ascending object numbers to locations. A location packs a chunk index, an entry index and an object type into an
 * {@code int}. A page of consecutive numbers omits them. Immutable.
 */
final class LocatorPage {
    static final int MAX_ROW_COUNT = 8192;

    private static final int TYPE_BITS = 2;
    private static final int ENTRY_BITS = 12;

    static final int MAX_ENTRIES_PER_CHUNK = 1 << ENTRY_BITS;
    static final int MAX_CHUNK_COUNT = 1 << (Integer.SIZE - ENTRY_BITS - TYPE_BITS);

    private final RecordPage page;
    private final int firstNumber;

    LocatorPage(byte[] bytes, int firstNumber) {
        this.page = new RecordPage(bytes);
        this.firstNumber = firstNumber;
    }

    /** Returns a row in the form that {@link #encode} takes. Such rows sort by number. */
    static long createRow(int number, int chunkIndex, int entry, int type) {
        return ((long) number << Integer.SIZE)
                | ((((long) chunkIndex << ENTRY_BITS) | entry) << TYPE_BITS)
                | (type - 1L);
    }

    static int getRowNumber(long row) {
        return (int) (row >>> Integer.SIZE);
    }

    static byte[] encode(long[] rows) {
        boolean isConsecutive = getRowNumber(rows[rows.length - 1]) - getRowNumber(rows[0]) == rows.length - 1;
        RecordPage.Builder builder = new RecordPage.Builder();
        for (long row : rows) {
            if (isConsecutive) {
                builder.addRow((int) row);
            } else {
                builder.addRow((int) row, getRowNumber(row));
            }
        }
        return builder.build();
    }

    static int getChunkIndex(int location) {
        return location >>> (ENTRY_BITS + TYPE_BITS);
    }

    static int getEntry(int location) {
        return (location >>> TYPE_BITS) & (MAX_ENTRIES_PER_CHUNK - 1);
    }

    static int getType(int location) {
        return (location & ((1 << TYPE_BITS) - 1)) + 1;
    }

    int getLastNumber() {
        return getNumber(page.getRowCount() - 1);
    }

    /** Returns the row of {@code number}. The search takes constant time if that row is {@code likelyRow}. */
    int findRow(int number, int likelyRow) {
        int row = page.getColumnCount() == 1 ? number - firstNumber : likelyRow;
        if (!hasNumber(row, number)) {
            row = page.findFirstRow(i -> getNumber(i) >= number);
            if (!hasNumber(row, number)) {
                throw new IllegalStateException("the locator page lacks object number " + number);
            }
        }
        return row;
    }

    int getLocation(int row) {
        return page.getInt(row, 0);
    }

    private boolean hasNumber(int row, int number) {
        return row < page.getRowCount() && getNumber(row) == number;
    }

    private int getNumber(int row) {
        return page.getColumnCount() == 1 ? firstNumber + row : page.getInt(row, 1);
    }
}
