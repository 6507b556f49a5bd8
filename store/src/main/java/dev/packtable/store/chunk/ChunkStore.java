package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.RepairReport;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads chunks, and verifies each against its ID or checksum before any byte is used or cached. Thread-safe. */
public final class ChunkStore {
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int HEAP_BYTES_PER_FREE_ARRAY_BYTE = 64;

    private final ContentTable table;
    private final StoreRuntime runtime;
    private final SharedCache cache;
    private final OffHeapChunkCache offHeapCache;
    private final Predicate<CellKey> isReferenced;
    private final BiPredicate<ByteString, ByteBuffer> cachedRowCheck;
    private final boolean allowsRanges;
    private final BulkChunkReader bulkReader;
    private final ScanAdmission scanAdmission;
    private final Counter readBytes;
    private final Counter writtenBytes;

    /** {@code isReferenced} tells a lost chunk from one that maintenance has replaced and deleted. */
    public ChunkStore(
            ContentTable table,
            SharedCache cache,
            OffHeapChunkCache offHeapCache,
            Predicate<CellKey> isReferenced,
            StoreRuntime runtime) {
        this(table, cache, offHeapCache, isReferenced, runtime, /* allowsRanges= */ true);
    }

    private ChunkStore(
            ContentTable table,
            SharedCache cache,
            OffHeapChunkCache offHeapCache,
            Predicate<CellKey> isReferenced,
            StoreRuntime runtime,
            boolean allowsRanges) {
        this.allowsRanges = allowsRanges;
        cachedRowCheck = allowsRanges ? ChunkRows::matchesChecksum : ChunkRows::matchesId;
        this.runtime = runtime;
        this.isReferenced = isReferenced;
        this.table = table;
        this.cache = cache;
        this.offHeapCache = offHeapCache;
        bulkReader = new BulkChunkReader(
                (addresses, receiver) -> readTable(addresses, keys -> table.readBulk(keys, receiver)),
                cache,
                offHeapCache,
                new ChunkArrays(
                        runtime.getThreshold(Threshold.CHUNK_BYTES),
                        runtime.getHeapBytes() / HEAP_BYTES_PER_FREE_ARRAY_BYTE));
        scanAdmission = new ScanAdmission(offHeapCache, runtime);
        readBytes = runtime.getMetrics().counter("packtable.chunk.read.bytes");
        writtenBytes = runtime.getMetrics().counter("packtable.chunk.written.bytes");
    }

    /** Returns a reader of the same table that uses {@code caches}, and verifies IDs instead of checksums. */
    public ChunkStore withCaches(StoreCaches caches) {
        return new ChunkStore(table, caches.bulk(), caches.offHeap(), isReferenced, runtime, /* allowsRanges= */ false);
    }

    /** Returns a reader with the same caches that reports every absent chunk as lost. Telling that apart can scan a pool's metadata. */
    public ChunkStore withoutReferenceCheck() {
        return new ChunkStore(table, cache, offHeapCache, _ -> true, runtime, allowsRanges);
    }

    public ChunkWriter createWriter(WriteId writeId) {
        return new ChunkWriter(table::write, runtime, writeId, writtenBytes);
    }

    /** Returns a writer for GC, which must be able to free space when the disks refuse pushes. */
    public ChunkWriter createReservedSpaceWriter(WriteId writeId) {
        return new ChunkWriter(table::writeToReservedSpace, runtime, writeId, writtenBytes);
    }

    /** Deletes the chunks of {@code writer}, which the caller must never have tried to publish. */
    public void deleteUnpublished(ChunkWriter writer) {
        List<CellKey> keys = writer.abortWrite();
        if (!keys.isEmpty()) {
            table.delete(keys, table.getDeletionFence());
        }
    }

    public byte[] read(ChunkAddress address) {
        return switch (address) {
            case ChunkAddress.Inline inline -> inline.content();
            case ChunkAddress.Stored stored ->
                cache.get(stored, () -> readThroughOffHeapCache(List.of(stored)).getFirst());
        };
    }

    /** Reads chunks, with one batch for those that are not cached. */
    public List<byte[]> readAll(List<ChunkAddress> addresses) {
        return resolveAll(addresses, stored -> cache.getAll(stored, this::readThroughOffHeapCache));
    }

    /** Like {@link #readAll} for a large pack. It caches only off the heap, and allocates nothing once leases are closed. */
    public List<ChunkLease> leaseAll(List<ChunkAddress> addresses, CachePriority priority) {
        return bulkReader.leaseAll(addresses, priority);
    }

    public boolean isCached(ChunkAddress address) {
        return !(address instanceof ChunkAddress.Stored stored)
                || offHeapCache.contains(stored)
                || cache.contains(stored);
    }

    public boolean isOffHeapCacheFull() {
        return offHeapCache.isFull();
    }

    /**
     * Makes room in the off-heap cache for a large pack that is about to read {@code addresses}. The chunks of {@code pool} that are
     * not of {@code liveWriteIds} go first: they were popular, and would keep their replacements out.
     */
    public void prepareRead(
            List<ChunkAddress> addresses, CachePriority priority, PoolId pool, Supplier<Set<ByteString>> liveWriteIds) {
        scanAdmission.prepareRead(addresses, priority, () -> {
            Set<ByteString> writeIds = liveWriteIds.get();
            offHeapCache.removeIf(address -> address.getPool().equals(pool)
                    && !writeIds.contains(address.key().column()));
        });
    }

    /** See {@link ContentTable#getGeneration}. */
    public long getGeneration() {
        return table.getGeneration();
    }

    /** Rewrites the missing and corrupt copies of chunks. */
    public RepairReport repair(List<CellKey> keys) {
        try {
            return table.repair(keys);
        } catch (MissingCellException e) {
            throw classifyAbsence(e.getKey(), e);
        }
    }

    /** Returns once each chunk is intact on a write quorum, and throws like a read if one is lost. */
    public void confirmDurable(List<CellKey> keys) {
        List<CellKey> lostKeys = repair(keys).lostKeys();
        if (!lostKeys.isEmpty()) {
            throw classifyAbsence(lostKeys.getFirst(), new DataLossException(lostKeys.getFirst()));
        }
    }

    /** Reads chunks that will not be needed again, bypassing the cache, and verifies their IDs. */
    public List<byte[]> readOnce(List<ChunkAddress> addresses) {
        return resolveAll(addresses, stored -> readCells(stored, ChunkRows::matchesId));
    }

    /** Returns whether a checksum is enough for this reader, so that it may use {@link #readRanges}. */
    public boolean allowsRanges() {
        return allowsRanges;
    }

    /** Reads parts of chunks in one batch, bypassing the cache. */
    public List<byte[]> readRanges(List<ChunkRange> ranges) {
        return readTable(
                ranges.stream()
                        .map(range -> new ChunkAddress.Stored(range.chunk().key(), range.size()))
                        .toList(),
                _ -> table.readRanges(
                        ranges.stream().map(ChunkRange::toCellRange).toList()));
    }

    /** Writes the chunks of {@code value} again and returns true, if {@code content} has their sizes and IDs. */
    public boolean tryRestoreValue(StoredValue value, ByteString content) {
        if (content.size() != ChunkAddress.getSizeBytes(value)) {
            return false;
        }
        List<byte[]> parts = new ArrayList<>();
        int offset = 0;
        for (ChunkPointer pointer : value.getPartsList()) {
            parts.add(content.substring(offset, offset + pointer.getSize()).toByteArray());
            offset += pointer.getSize();
            if (!ChunkRows.matchesId(pointer.getId(), ByteBuffer.wrap(parts.getLast()))) {
                return false;
            }
        }
        ChunkWriter writer = createWriter(WriteId.parse(value.getWriteId()));
        parts.forEach(writer::write);
        writer.flush();
        return true;
    }

    public ByteString readValue(StoredValue value) {
        return readValues(List.of(value)).getFirst();
    }

    public List<ByteString> readValues(List<StoredValue> values) {
        List<ChunkAddress> addresses = values.stream()
                .flatMap(value -> ChunkAddress.listParts(value).stream())
                .toList();
        Iterator<byte[]> parts = readOnce(addresses).iterator();
        List<ByteString> contents = new ArrayList<>();
        for (StoredValue value : values) {
            ByteString content = ByteString.EMPTY;
            for (int i = 0; i < value.getPartsCount(); i++) {
                content = content.concat(UnsafeByteOperations.unsafeWrap(parts.next()));
            }
            contents.add(content);
        }
        return contents;
    }

    private static List<byte[]> resolveAll(
            List<ChunkAddress> addresses, Function<List<ChunkAddress.Stored>, List<byte[]>> reader) {
        List<ChunkAddress.Stored> stored = new ArrayList<>();
        for (ChunkAddress address : addresses) {
            if (address instanceof ChunkAddress.Stored cell) {
                stored.add(cell);
            }
        }
        Iterator<byte[]> values = stored.isEmpty()
                ? Collections.emptyIterator()
                : reader.apply(stored).iterator();
        List<byte[]> contents = new ArrayList<>(addresses.size());
        for (ChunkAddress address : addresses) {
            contents.add(address instanceof ChunkAddress.Inline inline ? inline.content() : values.next());
        }
        return contents;
    }

    private List<byte[]> readThroughOffHeapCache(List<ChunkAddress.Stored> addresses) {
        Map<ChunkAddress.Stored, byte[]> chunks = new HashMap<>();
        List<ChunkAddress.Stored> missing = new ArrayList<>();
        for (ChunkAddress.Stored address : addresses) {
            byte[] copy = offHeapCache.contains(address) ? new byte[address.size()] : null;
            if (copy != null && offHeapCache.tryRead(address, copy)) {
                chunks.put(address, copy);
            } else {
                missing.add(address);
            }
        }
        List<byte[]> cells = missing.isEmpty() ? List.of() : readCells(missing, cachedRowCheck);
        for (int i = 0; i < cells.size(); i++) {
            offHeapCache.add(missing.get(i), cells.get(i));
            chunks.put(missing.get(i), cells.get(i));
        }
        return addresses.stream()
                .map(address -> requireNonNull(chunks.get(address)))
                .toList();
    }

    private List<byte[]> readCells(List<ChunkAddress.Stored> addresses, BiPredicate<ByteString, ByteBuffer> rowCheck) {
        return readTable(
                addresses, keys -> table.read(keys, (key, value) -> rowCheck.test(key.row(), ByteBuffer.wrap(value))));
    }

    private <T> T readTable(List<ChunkAddress.Stored> addresses, Function<List<CellKey>, T> reader) {
        readBytes.increment(addresses.stream().mapToDouble(ChunkAddress::size).sum());
        try {
            return reader.apply(addresses.stream().map(ChunkAddress.Stored::key).toList());
        } catch (DataLossException e) {
            throw classifyAbsence(e.getKey(), e);
        } catch (MissingCellException e) {
            throw classifyAbsence(e.getKey(), e);
        }
    }

    /** Returns {@code failure}, unless maintenance has deleted the chunk at {@code key}. */
    private RuntimeException classifyAbsence(CellKey key, RuntimeException failure) {
        return isReferenced.test(key)
                ? failure
                : new StaleSnapshotException(
                        "the request outlasted the grace period of data that maintenance has replaced", failure);
    }
}
