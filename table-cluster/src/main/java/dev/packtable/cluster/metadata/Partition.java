package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.VersionedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The cells of one metadata partition. Not thread-safe. */
final class Partition {
    private record Entry(ByteString value, long version) {}

    private final NavigableMap<byte[], Entry> cells = new TreeMap<>(Arrays::compareUnsigned);
    private long sizeBytes;

    boolean isEmpty() {
        return cells.isEmpty();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns 0 for an absent cell. */
    long getVersion(ByteString key) {
        Entry entry = cells.get(key.toByteArray());
        return entry == null ? 0 : entry.version();
    }

    /** Returns, in key order, the first {@code limit} cells of {@code range} that are newer than its version. */
    List<MetadataCell> findNewer(VersionedRange range, int limit) {
        List<MetadataCell> matches = new ArrayList<>();
        for (Map.Entry<byte[], Entry> cell : select(range).entrySet()) {
            if (matches.size() >= limit) {
                break;
            }
            if (cell.getValue().version() > range.getVersion()) {
                matches.add(MetadataCell.newBuilder()
                        .setKey(UnsafeByteOperations.unsafeWrap(cell.getKey()))
                        .setValue(cell.getValue().value())
                        .setVersion(cell.getValue().version())
                        .build());
            }
        }
        return matches;
    }

    void put(ByteString key, ByteString value, long version) {
        Entry replaced = cells.put(key.toByteArray(), new Entry(value, version));
        sizeBytes += value.size()
                + (replaced == null ? key.size() : -replaced.value().size());
    }

    /** Deletes the cells of {@code range} that are not newer than its version. */
    void delete(VersionedRange range) {
        for (var iterator = select(range).entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<byte[], Entry> cell = iterator.next();
            if (cell.getValue().version() <= range.getVersion()) {
                sizeBytes -= cell.getKey().length + cell.getValue().value().size();
                iterator.remove();
            }
        }
    }

    private NavigableMap<byte[], Entry> select(VersionedRange range) {
        byte[] start = range.getStart().toByteArray();
        byte[] end = range.getEnd().toByteArray();
        if (end.length == 0) {
            return cells.tailMap(start, true);
        }
        return cells.subMap(start, true, Arrays.compareUnsigned(start, end) < 0 ? end : start, false);
    }
}
