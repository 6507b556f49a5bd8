package dev.packtable.store;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The store's cache and threads, for a request that reads many trees or files of one repository. Thread-safe. */
public interface BulkReader {
    /**
     * Names a value that depends only on the content of objects. Implementations are records. The members of a pool share the
     * values, so a caller may use a key only for objects that its repository reaches.
     */
    interface CacheKey<V> {
        /** Returns the approximate heap size of {@code value}. */
        int getSizeBytes(V value);
    }

    <V> @Nullable V findCached(CacheKey<V> key);

    /** {@code value} must be immutable. */
    <V> void addToCache(CacheKey<V> key, V value);

    /** Returns how much of {@link GitObject#resolveContent} a request can expect to stay cached until it reads that. */
    long getMaxPreloadBytes();

    /** Returns how many calls of {@link GitObject#loadBatch} a request may run at once. */
    int getMaxConcurrentLoadCount();

    /** Loads in one round trip the refs, bitmaps and segment headers, which a cold process would otherwise find one after another. */
    void loadMetadata();

    /** Lets {@link Repository#findObjects} find most objects of the pool's current trees without a round trip. */
    void loadTipTrees();

    /** Like {@link #loadTipTrees}, for the trees alone. */
    void loadTipTreesWithoutBlobs();

    /** Runs {@code task}, which mostly waits for storage, for the indexes below {@code count} in ascending order, and waits for all. */
    void forEachIndexOnVirtualThreads(int count, IntConsumer task);

    /** Starts {@code task} for the indexes below {@code count} in ascending order, on up to one thread per core, and waits for all. */
    void forEachIndex(int count, IntConsumer task);
}
