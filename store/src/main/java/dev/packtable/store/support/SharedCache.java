package dev.packtable.store.support;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of immutable values of many types under one size limit. Thread-safe. Concurrent requests for a key share one
 * load, which runs on the thread of the first.
 */
public final class SharedCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    private final StoreRuntime runtime;
    private final Cache<Key<?>, Object> values;
    private final Map<Key<?>, CompletableFuture<@Nullable Object>> loads = new ConcurrentHashMap<>();

    public SharedCache(StoreRuntime runtime, long maxBytes) {
        this.runtime = runtime;
        values = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .<Key<?>, Object>weigher(SharedCache::getWeight)
                .executor(Runnable::run)
                .build();
    }

    public <V> @Nullable V getIfPresent(Key<V> key) {
        Object value = values.getIfPresent(key);
        return value == null ? null : castValue(key, value);
    }

    /** Does not count as a use of the entry. */
    public boolean contains(Key<?> key) {
        return values.asMap().containsKey(key);
    }

    public <V> void put(Key<V> key, V value) {
        values.put(key, value);
    }

    /** Keeps the cached value if its version is at least that of {@code value}. */
    public <V> void putIfNewer(Key<V> key, V value, ToLongFunction<V> version) {
        values.asMap()
                .merge(
                        key,
                        value,
                        (cached, _) -> version.applyAsLong(castValue(key, cached)) < version.applyAsLong(value)
                                ? value
                                : cached);
    }

    public void remove(Key<?> key) {
        values.invalidate(key);
    }

    public void clear() {
        values.invalidateAll();
    }

    public <V> V get(Key<V> key, Supplier<V> loader) {
        V value = getIfPresent(key);
        return value != null
                ? value
                : this.<Key<V>, V>getAll(List.of(key), _ -> List.of(loader.get()))
                        .getFirst();
    }

    /** Returns the values of {@code keys} in order. {@code loader} maps missing keys to their values in order. */
    public <K extends Key<V>, V> List<V> getAll(List<K> keys, Function<List<K>, List<V>> loader) {
        return getAllWithoutCaching(keys, missingKeys -> {
            List<V> loaded = loader.apply(missingKeys);
            for (int i = 0; i < missingKeys.size(); i++) {
                put(missingKeys.get(i), loaded.get(i));
            }
            return loaded;
        });
    }

    /** Like {@link #getAll}, but shares a loaded value only with the requests that are waiting for it. */
    public <K extends Key<V>, V> List<V> getAllWithoutCaching(List<K> keys, Function<List<K>, List<V>> loader) {
        Map<K, V> found = HashMap.newHashMap(keys.size());
        Map<K, CompletableFuture<@Nullable Object>> sharedLoads = new LinkedHashMap<>();
        List<K> claimedKeys = new ArrayList<>();
        for (K key : keys) {
            V value = getIfPresent(key);
            if (value != null) {
                found.put(key, value);
                continue;
            }
            var load = loads.putIfAbsent(key, new CompletableFuture<>());
            if (load == null) {
                claimedKeys.add(key);
            } else {
                sharedLoads.put(key, load);
            }
        }
        try {
            loadInto(found, claimedKeys, loader);
        } finally {
            claimedKeys.forEach(key -> requireNonNull(loads.remove(key)).complete(found.get(key)));
        }
        // Another request's load can fail because that request was cancelled, so its failure is not ours.
        List<K> failedKeys = new ArrayList<>();
        sharedLoads.forEach((key, load) -> {
            Tasks.join(runtime, load);
            Object value = load.join();
            if (value == null) {
                failedKeys.add(key);
            } else {
                found.put(key, castValue(key, value));
            }
        });
        loadInto(found, failedKeys, loader);
        return keys.stream().map(key -> requireNonNull(found.get(key))).toList();
    }

    private <K extends Key<V>, V> void loadInto(Map<K, V> found, List<K> keys, Function<List<K>, List<V>> loader) {
        if (keys.isEmpty()) {
            return;
        }
        List<V> loaded = loader.apply(keys);
        for (int i = 0; i < keys.size(); i++) {
            found.put(keys.get(i), loaded.get(i));
        }
    }

    private static <V> int getWeight(Key<V> key, Object value) {
        return ENTRY_OVERHEAD_BYTES + key.getSizeBytes(castValue(key, value));
    }

    @SuppressWarnings({"unchecked", "UnusedVariable"}) // put pairs a Key<V> only with a V
    private static <V> V castValue(Key<V> key, Object value) {
        return (V) value;
    }

    /** Names a value of type {@code V}. Implementations are records. */
    public interface Key<V> {
        /** Returns the approximate heap size of {@code value}. */
        int getSizeBytes(V value);
    }
}
