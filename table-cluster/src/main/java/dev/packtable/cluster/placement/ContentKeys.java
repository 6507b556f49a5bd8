package dev.packtable.cluster.placement;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Encodes a table, row and column as one key that sorts as they do, so that nodes and the tablet map see a single key
 * space: the table's ID byte, the row with each {@code 00} written as {@code 00 ff}, {@code 00 00}, and the column.
 */
public final class ContentKeys {
    /** A table's ID is its index plus 1. Keys that start with 0 belong to the node. */
    public static final List<String> TABLE_NAMES = List.of("chunk", "object_index");

    /** The table whose large values nodes keep in files of their own. */
    public static final int LARGE_VALUE_TABLE_ID = 1;

    private ContentKeys() {}

    public static int getTableId(String name) {
        int index = TABLE_NAMES.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("content table '" + name + "' is not one of " + TABLE_NAMES);
        }
        return index + 1;
    }

    public static ByteString getTableStart(int tableId) {
        return ByteString.copyFrom(new byte[] {(byte) tableId});
    }

    /** Returns the prefix that the keys of this row have, and no others. */
    public static ByteString encodeRow(int tableId, ByteString row) {
        return encode(tableId, row, ByteString.EMPTY);
    }

    public static ByteString encode(int tableId, CellKey key) {
        if (Math.max(key.row().size(), key.column().size()) > ContentTable.MAX_KEY_PART_BYTES) {
            throw new IllegalArgumentException("row of %d bytes or column of %d bytes exceeds the limit of %d"
                    .formatted(key.row().size(), key.column().size(), ContentTable.MAX_KEY_PART_BYTES));
        }
        return encode(tableId, key.row(), key.column());
    }

    private static ByteString encode(int tableId, ByteString row, ByteString column) {
        byte[] rowBytes = row.toByteArray();
        int zeroCount = 0;
        for (byte value : rowBytes) {
            zeroCount += value == 0 ? 1 : 0;
        }
        byte[] key = new byte[1 + rowBytes.length + zeroCount + 2 + column.size()];
        int offset = 0;
        key[offset++] = (byte) tableId;
        for (byte value : rowBytes) {
            key[offset++] = value;
            if (value == 0) {
                key[offset++] = (byte) 0xff;
            }
        }
        column.copyTo(key, offset + 2);
        return UnsafeByteOperations.unsafeWrap(key);
    }

    public static CellKey decode(ByteString key) {
        byte[] row = new byte[key.size()];
        int rowLength = 0;
        int offset = 1;
        while (key.byteAt(offset) != 0 || key.byteAt(offset + 1) != 0) {
            byte value = key.byteAt(offset);
            row[rowLength++] = value;
            offset += value == 0 ? 2 : 1;
        }
        return new CellKey(ByteString.copyFrom(row, 0, rowLength), key.substring(offset + 2));
    }

    public static ByteString getRowPrefix(ByteString key) {
        return key.substring(0, key.size() - decode(key).column().size());
    }

    /** Returns the lowest key that sorts after {@code key}. */
    public static ByteString getSuccessor(ByteString key) {
        return KeyRange.ofKey(key).end();
    }

    public static int computeChecksum(ByteString key, byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.toByteArray());
        checksum.update(value);
        return (int) checksum.getValue();
    }

    public static ContentCell createCell(ByteString key, byte[] value) {
        return ContentCell.newBuilder()
                .setKey(key)
                .setValue(UnsafeByteOperations.unsafeWrap(value))
                .setChecksum(computeChecksum(key, value))
                .build();
    }
}
