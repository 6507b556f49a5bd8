package dev.packtable.store.history;

import dev.packtable.store.BulkReader;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.support.SharedCache;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link BulkReader} of one repository. Its keys name the pool, so that a cache hit reveals nothing of another one. */
public record PoolBulkReader(RepositoryState state, StoreServices services) implements BulkReader {
    /** The content cache has an eighth of the heap's caches, and serves other requests too. */
    private static final int CACHE_BYTES_PER_PRELOADED_BYTE = 32;

    @Override
    public <V> @Nullable V findCached(CacheKey<V> key) {
        return services.caches()
                .derived()
                .getIfPresent(new PoolKey<>(state.getLoader().getPoolId(), key));
    }

    @Override
    public <V> void addToCache(CacheKey<V> key, V value) {
        services.caches().derived().put(new PoolKey<>(state.getLoader().getPoolId(), key), value);
    }

    @Override
    public long getMaxPreloadBytes() {
        return services.caches().heapBytes() / CACHE_BYTES_PER_PRELOADED_BYTE;
    }

    @Override
    public int getMaxConcurrentLoadCount() {
        return state.getLoader().getMaxConcurrentLoadCount();
    }

    @Override
    public void loadMetadata() {
        state.startTransfer(HeaderExtent.ALL);
    }

    @Override
    public void loadTipTrees() {
        state.getLoader().runRelocating(ObjectLoader::loadTipTrees);
    }

    @Override
    public void loadTipTreesWithoutBlobs() {
        state.getLoader().runRelocating(ObjectLoader::loadTipTreesWithoutBlobs);
    }

    @Override
    public void forEachIndexOnVirtualThreads(int count, IntConsumer task) {
        Parallel.forEachBatch(services.runtime(), count, 1, (index, _) -> task.accept(index));
    }

    @Override
    public void forEachIndex(int count, IntConsumer task) {
        Parallel.forEachIndex(services.runtime(), count, 1, () -> task);
    }

    private record PoolKey<V>(PoolId pool, CacheKey<V> key) implements SharedCache.Key<V> {
        @Override
        public int getSizeBytes(V value) {
            return key.getSizeBytes(value);
        }
    }
}
