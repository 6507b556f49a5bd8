package dev.packtable.cluster.content;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.ContentCell;
import dev.packtable.cluster.proto.RowCells;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cells of the writes in progress that also read their rows. Such a write adds its cells here, reads the store, and
 * removes them once they are in the store, so the later of two always sees the earlier. Reading after the commit would
 * need no such set, but a Bloom filter could then no longer rule out the rows. Thread-safe.
 */
final class PendingCells {
    private final Map<ByteString, List<ContentCell>> cellsByRow = new HashMap<>();

    /** Adds {@code cells}, whose row prefixes are {@code rows}, and returns what was pending in those rows before. */
    synchronized RowCells add(List<ByteString> rows, List<ContentCell> cells) {
        RowCells.Builder earlier = RowCells.newBuilder();
        for (int index = 0; index < rows.size(); index++) {
            List<ContentCell> pending = cellsByRow.computeIfAbsent(rows.get(index), _ -> new ArrayList<>(1));
            for (ContentCell cell : pending) {
                earlier.addCells(cell).addRowIndexes(index);
            }
            pending.add(cells.get(index));
        }
        return earlier.build();
    }

    synchronized void remove(List<ByteString> rows, List<ContentCell> cells) {
        for (int index = 0; index < rows.size(); index++) {
            List<ContentCell> pending = requireNonNull(cellsByRow.get(rows.get(index)));
            pending.remove(cells.get(index));
            if (pending.isEmpty()) {
                cellsByRow.remove(rows.get(index));
            }
        }
    }
}
