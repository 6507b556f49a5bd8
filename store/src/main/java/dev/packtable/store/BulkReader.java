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

    /** Lets {@link Repository#findObjects} find most objects of the pool's current trees without a round trip. */
    void loadTipTrees();

    /** Starts {@code task} for the indexes below {@code count} in ascending order, on up to one thread per core, and waits for all. */
    void forEachIndex(int count, IntConsumer task);
}
