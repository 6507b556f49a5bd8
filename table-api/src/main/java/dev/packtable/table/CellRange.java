package dev.packtable.table;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A non-empty part of a cell's value.
 *
 * @param checksum the {@link ValueChecksum} of that part
 */
public record CellRange(CellKey key, int offset, int size, long checksum) {
    public CellRange {
        if (offset < 0 || size <= 0 || size > ContentTable.MAX_VALUE_BYTES - offset) {
            throw new IllegalArgumentException("invalid range: offset " + offset + ", size " + size);
        }
    }

    /** Returns whether {@code value}, the whole value of the cell, has this range intact. */
    public boolean isIntactIn(byte[] value) {
        return offset + size <= value.length && ValueChecksum.compute(ByteBuffer.wrap(value, offset, size)) == checksum;
    }

    /** Returns this range of {@code value}, the whole value of the cell. */
    public byte[] copyFrom(byte[] value) {
        return Arrays.copyOfRange(value, offset, offset + size);
    }
}
