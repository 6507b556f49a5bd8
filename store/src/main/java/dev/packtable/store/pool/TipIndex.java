package dev.packtable.store.pool;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.segment.LocalIndexTable;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.SharedCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the objects that the current trees of a pool are likely to have, without a read: those of the stored tip tree, and those
 * that were pushed since. Immutable. What it loads does not depend on a request's IDs, so its cost reveals nothing of other
 * members. See journal/cold-round-trips.md.
 *
 * @param tables those of the segments with a tip tree come first, since they have most objects
 * @param isNew whether local indexes were read for this instance, so that the process probably lacks the trees too
 */
record TipIndex(Map<SegmentEntry, LocalIndexTable> tables, boolean isNew) {
    static final TipIndex EMPTY = new TipIndex(Map.of(), /* isNew= */ false);

    /**
     * Covers the loaded segments among {@code entries} whose local indexes fit {@code maxBytes}, with at most one round trip. A
     * process that has the tip tree reads nothing: in a busy pool, most new segments are of other members.
     */
    static TipIndex load(
            List<SegmentEntry> entries, SegmentMap segments, ChunkStore chunks, SharedCache cache, long maxBytes) {
        List<SegmentEntry> candidates = entries.reversed().stream()
                .filter(segments::isLoaded)
                .sorted(Comparator.comparing(
                        entry -> !segments.getSegment(entry).hasTipTree()))
                .toList();
        List<TableKey> keys = new ArrayList<>();
        long remainingBytes = maxBytes;
        boolean mayRead = false;
        for (SegmentEntry entry : candidates) {
            Segment segment = segments.getSegment(entry);
            TableKey key = new TableKey(entry);
            if (cache.contains(key)) {
                keys.add(key);
                continue;
            }
            List<ChunkAddress> localIndexes = segment.listTipIndexes();
            long sizeBytes = localIndexes.stream().mapToLong(ChunkAddress::size).sum();
            if (sizeBytes <= remainingBytes
                    && (mayRead || segment.hasTipTree() || localIndexes.stream().allMatch(chunks::isCached))) {
                keys.add(key);
                remainingBytes -= sizeBytes;
                mayRead |= segment.hasTipTree();
            }
        }
        List<LocalIndexTable> tables = cache.getAll(
                keys,
                missing -> readTables(
                        missing.stream()
                                .map(key -> segments.getSegment(key.entry()))
                                .toList(),
                        chunks));
        Map<SegmentEntry, LocalIndexTable> tablesBySegment = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            tablesBySegment.put(keys.get(i).entry(), tables.get(i));
        }
        return new TipIndex(tablesBySegment, mayRead);
    }

    /** Returns a listed copy of {@code id} for whose number {@code isValid} holds, or null. */
    @Nullable
    NumberedObject findNumber(ObjectId id, IntPredicate isValid) {
        for (LocalIndexTable table : tables.values()) {
            ObjectInfo object = table.findById(id);
            if (object != null && isValid.test(object.number())) {
                return new NumberedObject(object.number(), object.type());
            }
        }
        return null;
    }

    /** Returns the table of {@code entry}, the segment that serves {@code number}, if that lists it. */
    @Nullable
    LocalIndexTable findTable(SegmentEntry entry, int number) {
        LocalIndexTable table = tables.get(entry);
        return table != null && table.getNumbers().contains(number) ? table : null;
    }

    /** Returns the tables that list most of their segment's numbers in {@code parts}. */
    Map<SegmentEntry, LocalIndexTable> selectTables(Map<SegmentEntry, RoaringBitmap> parts) {
        Map<SegmentEntry, LocalIndexTable> selected = new HashMap<>();
        tables.forEach((entry, table) -> {
            RoaringBitmap part = parts.get(entry);
            if (part != null && RoaringBitmap.andCardinality(part, table.getNumbers()) > part.getCardinality() / 2) {
                selected.put(entry, table);
            }
        });
        return selected;
    }

    /** Returns the first chunks with trees that fit {@code maxBytes}. */
    List<ChunkAddress> listTreeChunks(long maxBytes) {
        List<ChunkAddress> addresses = new ArrayList<>();
        long totalBytes = 0;
        for (LocalIndexTable table : tables.values()) {
            for (ChunkAddress address : table.listTreeChunks()) {
                totalBytes += address.size();
                if (totalBytes > maxBytes) {
                    return addresses;
                }
                addresses.add(address);
            }
        }
        return addresses;
    }

    private static List<LocalIndexTable> readTables(List<Segment> segments, ChunkStore chunks) {
        List<byte[]> localIndexes = chunks.readAll(segments.stream()
                .flatMap(segment -> segment.listTipIndexes().stream())
                .toList());
        List<LocalIndexTable> tables = new ArrayList<>();
        int start = 0;
        for (Segment segment : segments) {
            int end = start + segment.listTipIndexes().size();
            tables.add(new LocalIndexTable(segment, localIndexes.subList(start, end)));
            start = end;
        }
        return tables;
    }

    private record TableKey(SegmentEntry entry) implements SharedCache.Key<LocalIndexTable> {
        @Override
        public int getSizeBytes(LocalIndexTable value) {
            return value.getHeapBytes();
        }
    }
}
