package dev.packtable.store.refs;

import dev.packtable.store.proto.RefLayerIndex;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Search;
import java.util.List;

/** Divides a large ref layer into ranges of rows that start in the same chunk. Immutable and thread-safe. */
final class LayerIndex {
    private final RefLayerIndex record;
    private final List<String> firstNames;
    private final String lastName;

    LayerIndex(RefLayerIndex record) {
        this.record = record;
        firstNames = record.getNamesList().stream().map(Codecs::decodeRefName).toList();
        lastName = Codecs.decodeRefName(record.getLastName());
    }

    int getRowCount() {
        return record.getRowCount();
    }

    int getHeapBytes() {
        return 2 * record.getSerializedSize() + 96 * firstNames.size();
    }

    /** Returns false if no name of the layer starts with {@code prefix} and is at or after {@code start}. */
    boolean mayOverlap(String prefix, String start) {
        String firstName = firstNames.getFirst();
        return lastName.compareTo(start) >= 0 && (firstName.compareTo(start) <= 0 || firstName.startsWith(prefix));
    }

    /** Returns the last range that starts at or before {@code name}, or else the first. */
    int findRange(String name) {
        return Math.max(
                0, Search.findFirst(firstNames.size(), i -> firstNames.get(i).compareTo(name) > 0) - 1);
    }

    int getStartRow(int range) {
        return record.getRows(range);
    }

    /** Returns the row after the last one of {@code range}. */
    int getEndRow(int range) {
        return range + 1 < firstNames.size() ? record.getRows(range + 1) : record.getRowCount();
    }

    int getStartOffset(int range) {
        return record.getOffsets(range);
    }
}
