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

/** The cells of one metadata partition, indexed by key and by version. Not thread-safe. */
final class Partition {
    private record Entry(byte[] key, ByteString value, long version) {
        MetadataCell toCell() {
            return MetadataCell.newBuilder()
                    .setKey(UnsafeByteOperations.unsafeWrap(key))
                    .setValue(value)
                    .setVersion(version)
                    .build();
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
    private long sizeBytes;

    boolean isEmpty() {
        return entriesByKey.isEmpty();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns 0 for an absent cell. */
    long getVersion(ByteString key) {
        Entry entry = entriesByKey.get(key.toByteArray());
        return entry == null ? 0 : entry.version();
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

    void put(ByteString key, ByteString value, long version) {
        Entry entry = new Entry(key.toByteArray(), value, version);
        Entry replaced = entriesByKey.get(entry.key());
        if (replaced != null) {
            remove(replaced);
        }
        entriesByKey.put(entry.key(), entry);
        entriesByVersion.add(entry);
        sizeBytes += key.size() + value.size();
    }

    /** Deletes the cells of {@code range} that are not newer than its version. */
    void delete(VersionedRange range) {
        select(range).stream()
                .filter(entry -> entry.version() <= range.getVersion())
                .toList()
                .forEach(this::remove);
    }

    private void remove(Entry entry) {
        entriesByKey.remove(entry.key());
        entriesByVersion.remove(entry);
        sizeBytes -= entry.key().length + entry.value().size();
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
