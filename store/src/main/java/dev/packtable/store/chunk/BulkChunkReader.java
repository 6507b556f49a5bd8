package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.support.SharedCache;
import dev.packtable.table.BulkReceiver;
import dev.packtable.table.CellKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the chunks of large packs into reused arrays, and adds none to the cache on the heap. Thread-safe. Concurrent reads
 * of a chunk share one storage request.
 */
final class BulkChunkReader implements BulkReceiver {
    private final BiFunction<List<ChunkAddress.Stored>, BulkReceiver, List<ByteBuffer>> cellReader;
    private final SharedCache cache;
    private final OffHeapChunkCache offHeapCache;
    private final ChunkArrays arrays;

    BulkChunkReader(
            BiFunction<List<ChunkAddress.Stored>, BulkReceiver, List<ByteBuffer>> cellReader,
            SharedCache cache,
            OffHeapChunkCache offHeapCache,
            ChunkArrays arrays) {
        this.cellReader = cellReader;
        this.cache = cache;
        this.offHeapCache = offHeapCache;
        this.arrays = arrays;
    }

    List<ChunkLease> leaseAll(List<ChunkAddress> addresses, CachePriority priority) {
        @Nullable ChunkLease[] leases = new ChunkLease[addresses.size()];
        List<Integer> missingIndexes = new ArrayList<>();
        for (int index = 0; index < leases.length; index++) {
            leases[index] = switch (addresses.get(index)) {
                case ChunkAddress.Inline inline -> ChunkLease.of(inline.content());
                case ChunkAddress.Stored stored -> leaseIfCached(stored, priority);
            };
            if (leases[index] == null) {
                missingIndexes.add(index);
            }
        }
        if (!missingIndexes.isEmpty()) {
            List<LoadKey> keys = missingIndexes.stream()
                    .map(index -> new LoadKey((ChunkAddress.Stored) addresses.get(index)))
                    .toList();
            List<ChunkLease> loaded = loadAll(keys, priority);
            for (int i = 0; i < keys.size(); i++) {
                leases[missingIndexes.get(i)] = loaded.get(i);
            }
        }
        return Arrays.stream(leases).map(lease -> requireNonNull(lease)).toList();
    }

    @Override
    public byte[] allocateArray(int sizeBytes) {
        return arrays.allocate(sizeBytes);
    }

    @Override
    public boolean isValid(CellKey key, ByteBuffer value, long checksum) {
        return ChunkRows.matchesChecksum(key.row(), value, checksum);
    }

    private @Nullable ChunkLease leaseIfCached(ChunkAddress.Stored address, CachePriority priority) {
        byte[] array = offHeapCache.contains(address) ? arrays.allocate(address.size()) : null;
        if (array != null && offHeapCache.tryRead(address, array, priority)) {
            return new ChunkLease(ByteBuffer.wrap(array, 0, address.size()), arrays::recycle);
        }
        byte[] chunk = cache.getIfPresent(address);
        return chunk == null ? null : ChunkLease.of(chunk);
    }

    private List<ChunkLease> loadAll(List<LoadKey> keys, CachePriority priority) {
        List<ChunkLease> ownLeases = new ArrayList<>();
        List<ChunkLease> loaded = cache.<LoadKey, ChunkLease>getAllWithoutCaching(keys, claimedKeys -> {
            List<ChunkLease> leases = readCells(claimedKeys, priority);
            ownLeases.addAll(leases);
            return leases;
        });
        List<ChunkLease> leases = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            ChunkLease shared = loaded.get(i).tryShare();
            // The request that loaded the chunk can have sent it already.
            leases.add(
                    shared != null
                            ? shared
                            : leaseAll(List.of(keys.get(i).address()), priority).getFirst());
        }
        ownLeases.forEach(ChunkLease::close);
        return leases;
    }

    private List<ChunkLease> readCells(List<LoadKey> keys, CachePriority priority) {
        List<ChunkAddress.Stored> addresses =
                keys.stream().map(LoadKey::address).toList();
        List<ChunkLease> leases = cellReader.apply(addresses, this).stream()
                .map(value -> new ChunkLease(value, arrays::recycle))
                .toList();
        for (int i = 0; i < leases.size(); i++) {
            offHeapCache.add(addresses.get(i), leases.get(i), priority);
        }
        return leases;
    }

    /** Names a running load. Its value is never cached. */
    private record LoadKey(ChunkAddress.Stored address) implements SharedCache.Key<ChunkLease> {
        @Override
        public int getSizeBytes(ChunkLease value) {
            return value.getSizeBytes();
        }
    }
}
