package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.VersionedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Cells on the heap, indexed by key and by version. Not thread-safe. */
final class CellIndex {
    /** The headers of an entry, its arrays and its two tree nodes. */
    private static final int ENTRY_OVERHEAD_BYTES = 184;

    private record Entry(byte[] key, ByteString value, long version) {
        MetadataCell toCell() {
            return MetadataCell.newBuilder()
                    .setKey(UnsafeByteOperations.unsafeWrap(key))
                    .setValue(value)
                    .setVersion(version)
                    .build();
        }

        int estimateHeapBytes() {
            return ENTRY_OVERHEAD_BYTES + key.length + value.size();
        }

        boolean isInRange(byte[] start, byte[] end) {
            return Arrays.compareUnsigned(start, key) <= 0 && (end.length == 0 || Arrays.compareUnsigned(key, end) < 0);
        }
    }

    private static final Comparator<Entry> KEY_ORDER = Comparator.comparing(Entry::key, Arrays::compareUnsigned);
    private static final Comparator<Entry> NEWEST_FIRST =
            Comparator.<Entry>comparingLong(entry -> -entry.version()).thenComparing(KEY_ORDER);

    private final NavigableMap<byte[], Entry> entriesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final Set<Entry> entriesByVersion = new TreeSet<>(NEWEST_FIRST);
    private long heapBytes;

    long getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    MetadataCell findCell(ByteString key) {
        Entry entry = entriesByKey.get(key.toByteArray());
        return entry == null ? null : entry.toCell();
    }

    /**
     * Returns, in key order, the first {@code limit} cells of {@code range} that are newer than its version. It walks both
     * indexes in step, so it costs the lesser of the cells in the range and the cells that are newer.
     */
    List<MetadataCell> findNewer(VersionedRange range, int limit) {
        List<MetadataCell> matches = new ArrayList<>();
        Iterator<Entry> newestFirst = entriesByVersion.iterator();
        for (Entry entry : select(range)) {
            if (matches.size() >= limit) {
                break;
            }
            if (newestFirst.next().version() <= range.getVersion()) {
                return findByVersion(range, limit);
            }
            if (entry.version() > range.getVersion()) {
                matches.add(entry.toCell());
            }
        }
        return matches;
    }

    private List<MetadataCell> findByVersion(VersionedRange range, int limit) {
        byte[] start = range.getStart().toByteArray();
        byte[] end = range.getEnd().toByteArray();
        return entriesByVersion.stream()
                .takeWhile(entry -> entry.version() > range.getVersion())
                .filter(entry -> entry.isInRange(start, end))
                .sorted(KEY_ORDER)
                .limit(limit)
                .map(Entry::toCell)
                .toList();
    }

    void put(MetadataCell cell) {
        Entry entry = new Entry(cell.getKey().toByteArray(), cell.getValue(), cell.getVersion());
        removeFromVersionIndex(entriesByKey.put(entry.key(), entry));
        entriesByVersion.add(entry);
        heapBytes += entry.estimateHeapBytes();
    }

    void remove(ByteString key) {
        removeFromVersionIndex(entriesByKey.remove(key.toByteArray()));
    }

    private void removeFromVersionIndex(@Nullable Entry entry) {
        if (entry != null) {
            entriesByVersion.remove(entry);
            heapBytes -= entry.estimateHeapBytes();
        }
    }

    private Collection<Entry> select(VersionedRange range) {
        byte[] start = range.getStart().toByteArray();
        byte[] end = range.getEnd().toByteArray();
        if (end.length == 0) {
            return entriesByKey.tailMap(start).values();
        }
        return Arrays.compareUnsigned(start, end) < 0
                ? entriesByKey.subMap(start, end).values()
                : List.of();
    }
}
