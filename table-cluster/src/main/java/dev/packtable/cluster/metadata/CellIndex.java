package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.VersionedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Cells on the heap, indexed by key and by version. Not thread-safe. The index by version has a section for each first byte of a key,
 * in which callers put a cell's kind, so the changes of one kind are found without visiting those of the others.
 */
final class CellIndex {
    /** The headers of an entry, its cell, their arrays and its two tree nodes. */
    private static final int ENTRY_OVERHEAD_BYTES = 240;

    /** All reads share {@code cell}, which remembers its serialized size. */
    private record Entry(int section, long version, byte[] key, MetadataCell cell) {
        static Entry of(MetadataCell cell) {
            byte[] key = cell.getKey().toByteArray();
            return new Entry(
                    getSection(key),
                    cell.getVersion(),
                    key,
                    cell.toBuilder()
                            .setKey(UnsafeByteOperations.unsafeWrap(key))
                            .build());
        }

        /** Returns a position before all entries of {@code section}. */
        static Entry ofSectionStart(int section) {
            return new Entry(section, Long.MAX_VALUE, new byte[0], MetadataCell.getDefaultInstance());
        }

        int estimateHeapBytes() {
            return ENTRY_OVERHEAD_BYTES + key.length + cell.getValue().size();
        }

        boolean isInRange(byte[] start, byte[] end) {
            return Arrays.compareUnsigned(start, key) <= 0 && (end.length == 0 || Arrays.compareUnsigned(key, end) < 0);
        }
    }

    private static final int LAST_SECTION = 0xff;

    private final NavigableMap<byte[], Entry> entriesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableSet<Entry> entriesByVersion = new TreeSet<>(CellIndex::compareNewestFirst);
    private long heapBytes;

    private static int getSection(byte[] key) {
        return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
    }

    private static int compareNewestFirst(Entry first, Entry second) {
        if (first.section() != second.section()) {
            return Integer.compare(first.section(), second.section());
        }
        return first.version() != second.version()
                ? Long.compare(second.version(), first.version())
                : compareKeys(first, second);
    }

    private static int compareKeys(Entry first, Entry second) {
        return Arrays.compareUnsigned(first.key(), second.key());
    }

    long getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    MetadataCell findCell(ByteString key) {
        Entry entry = entriesByKey.get(key.toByteArray());
        return entry == null ? null : entry.cell();
    }

    /**
     * Returns, in key order, the first {@code limit} cells of {@code range} that are newer than its version. It walks both
     * indexes in step, so beside its result it costs the lesser of the older cells in the range and the newer ones in its sections.
     */
    List<MetadataCell> findNewer(VersionedRange range, int limit) {
        byte[] start = range.getStart().toByteArray();
        byte[] end = range.getEnd().toByteArray();
        List<MetadataCell> matches = new ArrayList<>();
        VersionWalk versionWalk = null;
        for (Entry entry : entriesByKey.tailMap(start).values()) {
            if (matches.size() >= limit || (end.length > 0 && Arrays.compareUnsigned(entry.key(), end) >= 0)) {
                break;
            }
            if (entry.version() > range.getVersion()) {
                matches.add(entry.cell());
                continue;
            }
            if (versionWalk == null) {
                versionWalk = new VersionWalk(start, end, range.getVersion());
            }
            if (versionWalk.advance()) {
                return versionWalk.listMatches(limit);
            }
        }
        return matches;
    }

    /** Visits the entries that are newer than a version, in the sections that a key range touches. */
    private final class VersionWalk {
        /** Entries that are adjacent by version were allocated together, so a step costs less than one by key. */
        private static final int ENTRIES_PER_ADVANCE = 8;

        private final byte[] start;
        private final byte[] end;
        private final long afterVersion;
        private final int lastSection;
        private final List<Entry> matches = new ArrayList<>();
        private Iterator<Entry> entries;

        VersionWalk(byte[] start, byte[] end, long afterVersion) {
            this.start = start;
            this.end = end;
            this.afterVersion = afterVersion;
            lastSection = end.length == 0 ? LAST_SECTION : getSection(end) - (end.length == 1 && end[0] != 0 ? 1 : 0);
            entries = entriesByVersion
                    .tailSet(Entry.ofSectionStart(getSection(start)))
                    .iterator();
        }

        /** Returns whether the walk has ended. */
        boolean advance() {
            for (int count = 0; count < ENTRIES_PER_ADVANCE; count++) {
                Entry entry = entries.hasNext() ? entries.next() : null;
                if (entry == null || entry.section() > lastSection) {
                    return true;
                }
                if (entry.version() > afterVersion) {
                    if (entry.isInRange(start, end)) {
                        matches.add(entry);
                    }
                } else if (entry.section() == lastSection) {
                    return true;
                } else {
                    entries = entriesByVersion
                            .tailSet(Entry.ofSectionStart(entry.section() + 1))
                            .iterator();
                }
            }
            return false;
        }

        List<MetadataCell> listMatches(int limit) {
            matches.sort(CellIndex::compareKeys);
            return matches.stream().limit(limit).map(Entry::cell).toList();
        }
    }

    void put(MetadataCell cell) {
        Entry entry = Entry.of(cell);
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
}
