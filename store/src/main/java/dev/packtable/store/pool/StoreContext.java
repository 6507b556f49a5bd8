package dev.packtable.store.pool;

import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.WriteResult;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * The services that all requests of one store instance share.
 *
 * @param bulkCache holds chunks and re-encoded entries
 * @param derivedCache holds small parsed and computed values, where a large clone cannot evict them
 * @param contentCache holds resolved objects, where their turnover under pushes evicts nothing else
 * @param hasher computes the IDs of pushed objects
 */
public record StoreContext(
        Tables tables,
        StoreOptions options,
        SharedCache bulkCache,
        SharedCache derivedCache,
        SharedCache contentCache,
        ChunkStore chunks,
        ObjectIndex index,
        NumberAllocator numbers,
        ScratchSpace scratch,
        MemoryBudget memory,
        ObjectHasher hasher,
        MeterRegistry metrics) {
    public static StoreContext create(Tables tables, StoreOptions options, MeterRegistry metrics, ObjectHasher hasher) {
        long derivedBytes = Math.min(options.cacheBytes() / 3, (16 << 20) + options.cacheBytes() / 10);
        long contentBytes = options.cacheBytes() / 16;
        SharedCache bulkCache = new SharedCache(options.cacheBytes() - derivedBytes - contentBytes);
        SharedCache derivedCache = new SharedCache(derivedBytes);
        ObjectIndex index = new ObjectIndex(tables.objectIndex(), derivedCache, metrics);
        return new StoreContext(
                tables,
                options,
                bulkCache,
                derivedCache,
                new SharedCache(contentBytes),
                createChunkStore(tables, bulkCache, metrics),
                index,
                new NumberAllocator(tables.metadata(), index),
                new ScratchSpace(options.scratchDirectory()),
                new MemoryBudget((Runtime.getRuntime().maxMemory() - options.cacheBytes()) * 2 / 3),
                hasher,
                metrics);
    }

    private static ChunkStore createChunkStore(Tables tables, SharedCache cache, MeterRegistry metrics) {
        return new ChunkStore(tables.chunks(), cache, new PoolReferences(tables.metadata())::isReferenced, metrics);
    }

    /** Returns a context on the same tables, with small caches of its own. */
    public StoreContext withEmptyCaches() {
        SharedCache cache = new SharedCache(Math.max(8 << 20, options.cacheBytes() / 4));
        return new StoreContext(
                tables,
                options,
                cache,
                cache,
                cache,
                createChunkStore(tables, cache, metrics),
                new ObjectIndex(tables.objectIndex(), cache, metrics),
                numbers,
                scratch,
                memory,
                hasher,
                metrics);
    }

    public ReadResult readMetadata(PoolId pool, RangeQuery... queries) {
        return tables.metadata().read(pool.toBytes(), List.of(queries));
    }

    public WriteResult writeMetadata(PoolId pool, List<Condition> conditions, List<Mutation> mutations) {
        return tables.metadata().write(pool.toBytes(), conditions, mutations);
    }
}
