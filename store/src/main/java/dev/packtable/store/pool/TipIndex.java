package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.segment.HeaderExtent;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the objects that the current trees of a pool are likely to have, without a read: those of the stored tip tree, and those
 * that were pushed since. Thread-safe. What it loads does not depend on a request's IDs, so its cost reveals nothing of other
 * members. See journal/cold-round-trips.md.
 *
 * @param tables those of the segments with a tip tree come first, since they have most objects
 */
record TipIndex(Map<SegmentEntry, LocalIndexTable> tables) {
    static final TipIndex EMPTY = new TipIndex(Map.of());

    /** The chunks with trees that one batch reads. */
    static final int MAX_TREE_CHUNK_COUNT = 64;

    /** Which local indexes {@link #load} may read. It also covers those that a header embeds, and the cached tables. */
    enum Scope {
        NONE,
        /** Leaves the blobs of a segment to its entry directory, if it has one. */
        TREES,
        /** Like {@link #TREES}, with the chunks of {@link #ALL_AND_TREE_CHUNKS}. */
        TREES_AND_TREE_CHUNKS,
        ALL,
        /** Also reads the first chunks with trees that the headers mark, which a walk would read next. */
        ALL_AND_TREE_CHUNKS
    }

    /**
     * Covers the loaded segments among {@code entries} whose local indexes fit {@code maxBytes}, or else those of their trees, with
     * at most one round trip. A process that has the tip tree reads none of a segment with several layout groups, which has
     * mostly the objects of other members.
     *
     * <p>Cached tables do not count towards {@code maxBytes}. So once the table of the oldest segment is cached, the newer segments
     * without a tip tree are covered only up to {@code maxRecentBytes} in total, cached or not, the newest first. Otherwise the tables
     * of a busy pool would outgrow the cache, and each call would build them again. See journal/busy-repository-at-full-size.md.
     */
    static TipIndex load(
            List<SegmentEntry> entries,
            SegmentMap segments,
            ChunkStore chunks,
            SharedCache cache,
            long maxBytes,
            long maxRecentBytes,
            Scope scope) {
        Map<SegmentEntry, Segment> headers = new LinkedHashMap<>();
        for (SegmentEntry entry : entries.reversed()) {
            Segment header = segments.findHeader(entry, HeaderExtent.OUTLINE);
            if (header != null && header.hasPages()) {
                headers.put(entry, header);
            }
        }
        List<SegmentEntry> candidates = headers.keySet().stream()
                .sorted(Comparator.comparing(
                        entry -> !requireNonNull(headers.get(entry)).hasTipTree()))
                .toList();
        List<TableKey> keys = new ArrayList<>();
        long remainingBytes = maxBytes;
        boolean isTipTreeNew = false;
        long remainingRecentBytes =
                !entries.isEmpty() && isTableCached(entries.getFirst(), cache) ? maxRecentBytes : Long.MAX_VALUE;

        for (SegmentEntry entry : candidates) {
            Segment segment = requireNonNull(headers.get(entry));
            if (!segment.hasTipTree() && !entry.equals(entries.getFirst())) {
                if (segment.getLocalIndexBytes() > remainingRecentBytes) {
                    continue;
                }
                remainingRecentBytes -= segment.getLocalIndexBytes();
            }
            for (TableKey key : List.of(
                    new TableKey(entry, /* isTreesOnly= */ false), new TableKey(entry, /* isTreesOnly= */ true))) {
                if (cache.contains(key)) {
                    keys.add(key);
                    break;
                }
                List<ChunkAddress> localIndexes = segment.listTipIndexes(key.isTreesOnly());
                long sizeBytes =
                        localIndexes.stream().mapToLong(ChunkAddress::size).sum();
                boolean isInScope = scope == Scope.ALL
                        || scope == Scope.ALL_AND_TREE_CHUNKS
                        || ((scope == Scope.TREES || scope == Scope.TREES_AND_TREE_CHUNKS)
                                && (key.isTreesOnly() || segment.getDirectory() == null))
                        || localIndexes.stream().allMatch(ChunkAddress.Inline.class::isInstance);
                if (sizeBytes > 0 && sizeBytes <= remainingBytes && isInScope) {
                    isTipTreeNew |= segment.hasTipTree();
                    if (isTipTreeNew
                            || entry.record().hasLayoutGroup()
                            || localIndexes.stream().allMatch(chunks::isCached)) {
                        keys.add(key);
                        remainingBytes -= sizeBytes;
                    }
                    break;
                }
            }
        }
        boolean readsTreeChunks = scope == Scope.TREES_AND_TREE_CHUNKS || scope == Scope.ALL_AND_TREE_CHUNKS;
        List<LocalIndexTable> tables =
                cache.getAll(keys, missing -> readTables(missing, headers, chunks, readsTreeChunks ? maxBytes : 0));
        Map<SegmentEntry, LocalIndexTable> tablesBySegment = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            tablesBySegment.put(keys.get(i).entry(), tables.get(i));
        }
        return new TipIndex(tablesBySegment);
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

    /** Returns the first chunks with trees that fit {@code maxBytes}, of the tables that no earlier call has covered. */
    List<ChunkAddress> claimTreeChunks(long maxBytes) {
        List<ChunkAddress> addresses = new ArrayList<>();
        long totalBytes = 0;
        for (LocalIndexTable table : tables.values()) {
            for (ChunkAddress address : table.claimTreeChunks()) {
                totalBytes += address.size();
                if (totalBytes > maxBytes) {
                    return addresses;
                }
                addresses.add(address);
            }
        }
        return addresses;
    }

    private static boolean isTableCached(SegmentEntry entry, SharedCache cache) {
        return cache.contains(new TableKey(entry, /* isTreesOnly= */ false))
                || cache.contains(new TableKey(entry, /* isTreesOnly= */ true));
    }

    private static List<LocalIndexTable> readTables(
            List<TableKey> keys, Map<SegmentEntry, Segment> headers, ChunkStore chunks, long maxTreeChunkBytes) {
        List<List<ChunkAddress>> addresses = keys.stream()
                .map(key -> requireNonNull(headers.get(key.entry())).listTipIndexes(key.isTreesOnly()))
                .toList();
        Stream<ChunkAddress> treeChunks = keys.stream()
                .flatMap(key -> requireNonNull(headers.get(key.entry())).listMarkedTreeChunks().stream())
                .filter(address -> !chunks.isCached(address))
                .limit(Math.min(MAX_TREE_CHUNK_COUNT, maxTreeChunkBytes / ChunkStore.MAX_CHUNK_BYTES));
        List<byte[]> localIndexes =
                chunks.readAll(Stream.concat(addresses.stream().flatMap(List::stream), treeChunks)
                        .toList());
        List<LocalIndexTable> tables = new ArrayList<>();
        int start = 0;
        for (int i = 0; i < keys.size(); i++) {
            int end = start + addresses.get(i).size();
            tables.add(new LocalIndexTable(
                    requireNonNull(headers.get(keys.get(i).entry())),
                    keys.get(i).isTreesOnly(),
                    localIndexes.subList(start, end)));
            start = end;
        }
        return tables;
    }

    private record TableKey(SegmentEntry entry, boolean isTreesOnly) implements SharedCache.Key<LocalIndexTable> {
        @Override
        public int getSizeBytes(LocalIndexTable value) {
            return value.getHeapBytes();
        }
    }
}
