package dev.packtable.store.refs;

import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Search;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parsed overlay cells of a repository, sorted by name. Immutable. */
final class OverlayRefs {
    static final OverlayRefs EMPTY = new OverlayRefs(List.of(), 0);

    private static final int KEY_PREFIX_BYTES = PoolCell.REF.getKey(0).size();
    private static final int ENTRY_HEAP_BYTES = 256;

    private final List<Entry> entries;
    private final long maxVersion;

    private record Entry(RefEntry ref, long version) {}

    private OverlayRefs(List<Entry> entries, long maxVersion) {
        this.entries = entries;
        this.maxVersion = maxVersion;
    }

    /** Returns this overlay after the puts of {@code cells}, which are in key order. It compares O(log n) names per cell. */
    OverlayRefs putAll(List<VersionedCell> cells) {
        if (cells.isEmpty()) {
            return this;
        }
        List<Entry> result = new ArrayList<>(entries.size() + cells.size());
        long newMaxVersion = maxVersion;
        int start = 0;
        for (VersionedCell cell : cells) {
            String name = Codecs.decodeRefName(cell.key().substring(KEY_PREFIX_BYTES));
            int index = findIndex(name);
            result.addAll(entries.subList(start, index));
            result.add(new Entry(new RefEntry(name, PoolCell.REF.decode(cell)), cell.version()));
            start = hasName(index, name) ? index + 1 : index;
            newMaxVersion = Math.max(newMaxVersion, cell.version());
        }
        result.addAll(entries.subList(start, entries.size()));
        return new OverlayRefs(result, newMaxVersion);
    }

    /** Returns the entries whose version is higher than {@code version}. */
    OverlayRefs selectNewer(long version) {
        List<Entry> newer =
                entries.stream().filter(entry -> entry.version() > version).toList();
        return newer.isEmpty() ? EMPTY : new OverlayRefs(newer, maxVersion);
    }

    List<RefEntry> listAll() {
        return entries.stream().map(Entry::ref).toList();
    }

    /** Returns the entries whose name starts with {@code prefix} and is not before {@code start}. */
    List<RefEntry> listRange(String prefix, String start) {
        List<RefEntry> refs = new ArrayList<>();
        for (int index = findIndex(start.compareTo(prefix) < 0 ? prefix : start);
                index < entries.size() && entries.get(index).ref().name().startsWith(prefix);
                index++) {
            refs.add(entries.get(index).ref());
        }
        return refs;
    }

    /** The result can be a deletion. */
    @Nullable
    RefEntry find(String name) {
        int index = findIndex(name);
        return hasName(index, name) ? entries.get(index).ref() : null;
    }

    int getSize() {
        return entries.size();
    }

    int getHeapBytes() {
        return ENTRY_HEAP_BYTES * entries.size();
    }

    /** Returns 0 if the overlay is empty. */
    long getMaxVersion() {
        return maxVersion;
    }

    private int findIndex(String name) {
        return Search.findFirst(entries.size(), i -> entries.get(i).ref().name().compareTo(name) >= 0);
    }

    private boolean hasName(int index, String name) {
        return index < entries.size() && entries.get(index).ref().name().equals(name);
    }
}
