package dev.packtable.store.history;

import dev.packtable.store.BulkReader;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.SharedCache;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link BulkReader} of one pool. Its keys name the pool, so that a cache hit reveals nothing of another one. */
public record PoolBulkReader(ObjectLoader loader, SharedCache cache, StoreRuntime runtime) implements BulkReader {
    @Override
    public <V> @Nullable V findCached(CacheKey<V> key) {
        return cache.getIfPresent(new PoolKey<>(loader.getPoolId(), key));
    }

    @Override
    public <V> void addToCache(CacheKey<V> key, V value) {
        cache.put(new PoolKey<>(loader.getPoolId(), key), value);
    }

    @Override
    public void loadTipTrees() {
        loader.runRelocating(ObjectLoader::loadTipTrees);
    }

    @Override
    public void forEachIndex(int count, IntConsumer task) {
        Parallel.forEachIndex(runtime, count, 1, () -> task);
    }

    private record PoolKey<V>(PoolId pool, CacheKey<V> key) implements SharedCache.Key<V> {
        @Override
        public int getSizeBytes(V value) {
            return key.getSizeBytes(value);
        }
    }
}
