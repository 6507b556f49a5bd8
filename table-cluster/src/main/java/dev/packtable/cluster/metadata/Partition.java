package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.VersionedRange;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StoreReader;
import dev.packtable.table.KeyRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition: its cells in the store, and on the heap its changes that are not durable yet and the cells that were read.
 * Not thread-safe.
 *
 * <p>It records which key ranges and which versions the heap has completely. A repeated query thus reads nothing from the
 * store, where it would step over the tombstones of deleted cells. The store's copy of a changed key is never read, so a
 * checkpoint may become durable at any time.
 */
final class Partition {
    private static final int OVERHEAD_BYTES = 512;

    /** Most partitions are smaller, and one scan then answers all their queries. */
    private static final int PREFETCH_CELL_COUNT = 32;

    private static final int PREFETCH_BYTES = 32 << 10;

    /** A delete adds this much of its range to the heap, and reads the rest without keeping it. */
    private static final int MAX_DELETE_LOAD_BYTES = 8 << 20;

    /** The last put or delete of one key. */
    private static final class Change {
        long version;

        /** The cell's version once the last checkpoint is durable, or 0 if it is absent there. */
        long storedVersion;
    }

    private final StoreReader store;
    private final StateKeys.PartitionKeys keys;
    private final Map<ByteString, Change> changes = new LinkedHashMap<>();
    private CellIndex cells = new CellIndex();
    private KeyRangeSet loadedRanges = new KeyRangeSet();

    /** The heap has every cell with a higher version. */
    private long loadedAfterVersion;

    /** What the last eviction had to keep, until a checkpoint has released changes. */
    private long pinnedBytes;

    private boolean prefetched;

    /** No stored cell may be newer than {@code checkpointVersion}. */
    Partition(StoreReader store, StateKeys.PartitionKeys keys, long checkpointVersion) {
        this.store = store;
        this.keys = keys;
        this.loadedAfterVersion = checkpointVersion;
    }

    /** Returns about how much an eviction would free. */
    long getHeapBytes() {
        return OVERHEAD_BYTES + Math.max(0, cells.getHeapBytes() - pinnedBytes) + loadedRanges.getHeapBytes();
    }

    int getBucket() {
        return keys.getBucket();
    }

    boolean hasChanges() {
        return !changes.isEmpty();
    }

    @Nullable
    MetadataCell findCell(ByteString key) {
        prefetch();
        MetadataCell cell = cells.findCell(key);
        return cell != null || changes.containsKey(key) || loadedRanges.findFirstMissingKey(KeyRange.ofKey(key)) == null
                ? cell
                : loadCell(key);
    }

    /** Returns, in key order, the first {@code limit} cells of {@code range} that are newer than its version. */
    List<MetadataCell> findNewer(VersionedRange range, int limit) {
        return findNewer(range, limit, Long.MAX_VALUE);
    }

    /** Throws {@link ReadTooLargeException} instead of loading more than about {@code maxBytes}. */
    List<MetadataCell> findNewer(VersionedRange range, int limit, long maxBytes) {
        KeyRange keyRange = new KeyRange(range.getStart(), range.getEnd());
        if (limit <= 0 || !keyRange.contains(keyRange.start())) {
            return List.of();
        }
        if (range.getVersion() < loadedAfterVersion) {
            if (keyRange.isSingleKey()) {
                MetadataCell cell = findCell(keyRange.start());
                if (cell != null) {
                    return selectIfNewer(cell, range, limit);
                }
                loadedRanges.add(keyRange);
                return List.of();
            }
            prefetch();
            loadMatches(range, keyRange, limit, maxBytes);
        }
        return cells.findNewer(range, limit);
    }

    /** Like {@link #findNewer}, but returns null instead of reading the store. */
    @Nullable
    List<MetadataCell> findNewerIfLoaded(VersionedRange range, int limit) {
        KeyRange keyRange = new KeyRange(range.getStart(), range.getEnd());
        if (keyRange.isSingleKey()) {
            MetadataCell cell = cells.findCell(keyRange.start());
            if (cell != null) {
                return selectIfNewer(cell, range, limit);
            }
        }
        boolean isLoaded =
                range.getVersion() >= loadedAfterVersion || loadedRanges.findFirstMissingKey(keyRange) == null;
        return isLoaded ? cells.findNewer(range, limit) : null;
    }

    private static List<MetadataCell> selectIfNewer(MetadataCell cell, VersionedRange range, int limit) {
        return limit > 0 && cell.getVersion() > range.getVersion() ? List.of(cell) : List.of();
    }

    /** Reads growing pages of both stored indexes in turn, so it costs the lesser of the cells in the range and the newer ones. */
    private void loadMatches(VersionedRange range, KeyRange keyRange, int limit, long maxBytes) {
        long initialBytes = cells.getHeapBytes();
        LongSupplier remainingBytes = () -> maxBytes - (cells.getHeapBytes() - initialBytes);
        boolean isSelectiveVersion = range.getVersion() > 0;
        for (long pageSize = isSelectiveVersion ? PREFETCH_CELL_COUNT : limit; ; pageSize *= 4) {
            ByteString missingKey = loadedRanges.findFirstMissingKey(keyRange);
            if (missingKey == null) {
                return;
            }
            if (!missingKey.equals(keyRange.start())
                    && cells.findNewer(range.toBuilder().setEnd(missingKey).build(), limit)
                                    .size()
                            == limit) {
                return;
            }
            if (isSelectiveVersion && tryLoadNewer(range.getVersion(), pageSize, remainingBytes)) {
                return;
            }
            if (remainingBytes.getAsLong() <= 0) {
                throw new ReadTooLargeException(maxBytes);
            }
            loadPage(new KeyRange(missingKey, keyRange.end()), pageSize, remainingBytes.getAsLong());
        }
    }

    private void prefetch() {
        if (!prefetched) {
            prefetched = true;
            loadPage(KeyRange.ALL, PREFETCH_CELL_COUNT, PREFETCH_BYTES);
        }
    }

    private @Nullable MetadataCell loadCell(ByteString key) {
        byte[] stored = store.get(keys.ofCell(key));
        if (stored == null) {
            return null;
        }
        MetadataCell cell = StateKeys.decodeCell(key, stored);
        cells.put(cell);
        return cell;
    }

    /**
     * Loads the first stored cells of {@code range}, until they reach {@code maxCount} or add {@code maxBytes} to the heap. It also
     * records the gap from the end of the range to the next stored key with the same first byte. Callers put a cell's kind there, so the
     * queries for a rare kind soon need no seek.
     */
    private void loadPage(KeyRange range, long maxCount, long maxBytes) {
        long initialBytes = cells.getHeapBytes();
        ByteString scanEnd = range.end().size() > 1
                ? KeyRange.ofPrefix(range.end().substring(0, 1)).end()
                : range.end();
        var page = new BiPredicate<byte[], byte[]>() {
            long count;

            ByteString end = scanEnd;

            @Override
            public boolean test(byte[] storeKey, byte[] value) {
                ByteString key = StateKeys.decodeCellKey(storeKey);
                if (!range.contains(key)) {
                    end = key;
                    return false;
                }
                if (!changes.containsKey(key)) {
                    cells.put(StateKeys.decodeCell(key, value));
                }

                boolean isFull = ++count >= maxCount || cells.getHeapBytes() - initialBytes >= maxBytes;
                if (isFull) {
                    end = KeyRange.ofKey(key).end();
                }
                return !isFull;
            }
        };
        store.scan(keys.ofCell(range.start()), keys.ofRangeEnd(scanEnd), page);
        loadedRanges.add(new KeyRange(range.start(), page.end));
    }

    /** Loads all cells that are newer than {@code version}. Returns false if they exceed {@code maxCount} or {@code remainingBytes}. */
    private boolean tryLoadNewer(long version, long maxCount, LongSupplier remainingBytes) {
        List<ByteString> newerKeys = new ArrayList<>();
        store.scan(
                keys.ofVersion(version + 1, ByteString.EMPTY),
                keys.ofVersion(loadedAfterVersion + 1, ByteString.EMPTY),
                (storeKey, _) -> newerKeys.add(keys.decodeVersionKey(storeKey)) && newerKeys.size() <= maxCount);
        if (newerKeys.size() > maxCount) {
            return false;
        }
        for (ByteString key : newerKeys) {
            if (remainingBytes.getAsLong() <= 0) {
                return false;
            }
            findCell(key);
        }
        loadedAfterVersion = version;
        return true;
    }

    /** Returns the cell that {@code cell} replaces. */
    @Nullable
    MetadataCell put(MetadataCell cell) {
        MetadataCell replaced = findCell(cell.getKey());
        recordChange(cell.getKey(), replaced == null ? 0 : replaced.getVersion(), cell.getVersion());
        cells.put(cell);
        return replaced;
    }

    /** Deletes the cells of {@code range} that are not newer than its version, and passes each to {@code listener}. */
    void delete(VersionedRange range, long writeVersion, Consumer<MetadataCell> listener) {
        KeyRange keyRange = new KeyRange(range.getStart(), range.getEnd());
        if (!keyRange.contains(keyRange.start())) {
            return;
        }
        Consumer<MetadataCell> deleteUnlessNewer = cell -> {
            if (cell.getVersion() <= range.getVersion()) {
                recordChange(cell.getKey(), cell.getVersion(), writeVersion);
                cells.remove(cell.getKey());
                listener.accept(cell);
            }
        };
        ByteString missingKey = loadStartOfRange(keyRange);
        cells.findNewer(range.toBuilder().clearVersion().build(), Integer.MAX_VALUE)
                .forEach(deleteUnlessNewer);
        if (missingKey != null) {
            store.scan(keys.ofCell(missingKey), keys.ofRangeEnd(keyRange.end()), (storeKey, value) -> {
                ByteString key = StateKeys.decodeCellKey(storeKey);
                if (!changes.containsKey(key)) {
                    deleteUnlessNewer.accept(StateKeys.decodeCell(key, value));
                }
                return true;
            });
        }
    }

    /** Returns the lowest key of {@code range} that is still not loaded, or null if all are. */
    private @Nullable ByteString loadStartOfRange(KeyRange range) {
        if (range.isSingleKey()) {
            findCell(range.start());
            return null;
        }
        prefetch();
        ByteString missingKey = loadedRanges.findFirstMissingKey(range);
        if (missingKey != null) {
            loadPage(new KeyRange(missingKey, range.end()), Long.MAX_VALUE, MAX_DELETE_LOAD_BYTES);
        }
        return loadedRanges.findFirstMissingKey(range);
    }

    private void recordChange(ByteString key, long replacedVersion, long writeVersion) {
        Change change = changes.get(key);
        if (change == null) {
            change = new Change();
            change.storedVersion = replacedVersion;
            changes.put(key, change);
        }
        change.version = writeVersion;
    }

    /** Adds the changes after {@code previousCheckpointVersion} to {@code batch}. A cell that came and went adds nothing. */
    void writeChanges(Batch batch, long previousCheckpointVersion) {
        changes.forEach((key, change) -> {
            if (change.version <= previousCheckpointVersion) {
                return;
            }
            MetadataCell cell = cells.findCell(key);
            if (change.storedVersion != 0) {
                batch.delete(keys.ofVersion(change.storedVersion, key));
            }
            if (cell != null) {
                keys.putCell(batch, cell);
            } else if (change.storedVersion != 0) {
                batch.delete(keys.ofCell(key));
            }
            change.storedVersion = cell == null ? 0 : cell.getVersion();
        });
    }

    void releaseChanges(long durableVersion) {
        changes.values().removeIf(change -> change.version <= durableVersion);
        pinnedBytes = 0;
    }

    /** Drops every cell that the store has. No stored cell may be newer than {@code checkpointVersion}. */
    void evictStoredCells(long checkpointVersion) {
        CellIndex changedCells = new CellIndex();
        changes.keySet().stream().map(cells::findCell).filter(Objects::nonNull).forEach(changedCells::put);
        cells = changedCells;
        pinnedBytes = cells.getHeapBytes();
        loadedRanges = new KeyRangeSet();
        loadedAfterVersion = checkpointVersion;
    }
}
