package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HexFormat;

/** The address of a content cell. Keys sort by row, then by column. */
public record CellKey(ByteString row, ByteString column) implements Comparable<CellKey> {
    private static final Comparator<CellKey> ORDER =
            Comparator.comparing(CellKey::row, KeyRange.KEY_ORDER).thenComparing(CellKey::column, KeyRange.KEY_ORDER);

    @Override
    public int compareTo(CellKey other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(row.toByteArray()) + ":"
                + HexFormat.of().formatHex(column.toByteArray());
    }
}
