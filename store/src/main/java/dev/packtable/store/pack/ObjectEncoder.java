package dev.packtable.store.pack;

import dev.packtable.store.RequestCpu;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.format.SimilaritySketch;
import dev.packtable.store.format.TrimmedDeltas;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.zip.Deflater;

/**
 * Computes the sketches, deltas and whole payloads of one response, in batches. Not thread-safe. Each result depends only on
 * object numbers, and is cached for all requests, so a similar request computes only what is new to it.
 */
final class ObjectEncoder {
    private static final int OBJECTS_PER_TASK = 16;

    /** Bounds the scratch files of cached payloads by this multiple of the cache's size. */
    private static final int SCRATCH_BYTES_PER_HEAP_BYTE = 16;

    private final StoreServices services;
    private final ObjectLoader loader;
    private final ContentReader reader;
    private final long maxBatchBytes;

    ObjectEncoder(StoreServices services, PackPlan plan) {
        this.services = services;
        loader = plan.getLoader();
        maxBatchBytes =
                Math.min(plan.getWorkingBytes(), services.runtime().getThreshold(Threshold.REENCODED_BATCH_BYTES));
        reader = loader.createReader();
    }

    /** Splits {@code items} into the batches whose contents one response holds at once. */
    <T> List<List<T>> splitByBytes(List<T> items, ToLongFunction<T> getBytes) {
        List<List<T>> batches = new ArrayList<>();
        int start = 0;
        long batchBytes = 0;
        for (int i = 0; i < items.size(); i++) {
            batchBytes += getBytes.applyAsLong(items.get(i));
            if (batchBytes > maxBatchBytes || i == items.size() - 1) {
                batches.add(items.subList(start, i + 1));
                start = i + 1;
                batchBytes = 0;
            }
        }
        return batches;
    }

    /** Reads at once the chunks that {@link #getSketches} would read for several batches of {@code objects}. */
    void loadForSketches(List<ObjectInfo> objects) {
        List<ObjectInfo> missing = objects.stream()
                .filter(object -> !services.caches().encoded().contains(createSketchKey(object)))
                .toList();
        if (missing.stream().anyMatch(object -> object.deltaDepth() > 0)) {
            loader.loadInitialOutlines();
        }
        loader.loadContents(missing.stream().map(ObjectInfo::number).toList());
    }

    List<SimilaritySketch> getSketches(List<ObjectInfo> objects) {
        return computeAllIfAbsent(
                objects.stream().map(this::createSketchKey).toList(),
                key -> List.of(key.object()),
                (_, contents) -> new SimilaritySketch(contents.getFirst()));
    }

    /** Returns the delta of each of {@code objects} against the base with its index, or nothing if that saves little. */
    List<Optional<Payload>> getDeltas(List<ObjectInfo> objects, List<ObjectInfo> bases) {
        List<DeltaKey> keys = new ArrayList<>();
        for (int i = 0; i < objects.size(); i++) {
            keys.add(new DeltaKey(loader.getPoolId(), Source.of(objects.get(i)), Source.of(bases.get(i))));
        }
        return computeAllIfAbsent(
                keys,
                key -> List.of(key.object(), key.base()),
                (_, contents) -> Optional.ofNullable(
                                TrimmedDeltas.create(contents.getLast(), contents.getFirst(), services.scratch()))
                        .map(delta -> deflate(delta, Deflater.DEFAULT_COMPRESSION, "packtable.reencoded.deltas")));
    }

    List<Payload> getWholePayloads(List<ObjectInfo> objects, Function<ObjectInfo, Integer> selectLevel) {
        return computeAllIfAbsent(
                objects.stream()
                        .map(object -> new WholeKey(loader.getPoolId(), Source.of(object), selectLevel.apply(object)))
                        .toList(),
                key -> List.of(key.object()),
                (key, contents) -> deflate(contents.getFirst(), key.level(), "packtable.reencoded.objects"));
    }

    private <K extends SharedCache.Key<V>, V> List<V> computeAllIfAbsent(
            List<K> keys, Function<K, List<Source>> listSources, BiFunction<K, List<ByteBuffer>, V> computation) {
        // A small pack is streamed on a virtual thread, which must not compute for long.
        return services.caches()
                .encoded()
                .getAll(
                        keys,
                        missingKeys -> RequestCpu.callOnPlatformThread(() -> {
                            loader.loadContents(missingKeys.stream()
                                    .flatMap(key -> listSources.apply(key).stream())
                                    .map(Source::number)
                                    .toList());
                            List<V> values = new ArrayList<>();
                            for (List<K> batch : splitByBytes(
                                    missingKeys,
                                    key -> listSources.apply(key).stream()
                                            .mapToLong(Source::size)
                                            .sum())) {
                                values.addAll(computeBatch(batch, listSources, computation));
                            }
                            return values;
                        }));
    }

    /** Reads on one thread, since consecutive objects share most of their delta chains. */
    private <K, V> List<V> computeBatch(
            List<K> keys, Function<K, List<Source>> listSources, BiFunction<K, List<ByteBuffer>, V> computation) {
        List<List<ByteBuffer>> contents = keys.stream()
                .map(key -> listSources.apply(key).stream()
                        .map(source -> reader.read(source.number()))
                        .toList())
                .toList();
        List<V> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
        Parallel.forEachIndex(
                services.runtime(),
                keys.size(),
                OBJECTS_PER_TASK,
                () -> i -> values.set(i, computation.apply(keys.get(i), contents.get(i))));
        return values;
    }

    /** Returns a payload that takes no more heap than its bytes. */
    private Payload deflate(ByteBuffer content, int level, String counterName) {
        services.runtime().getMetrics().counter(counterName).increment();
        Payload payload = Payload.deflate(content, level, services.scratch());
        return payload.deflated().remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES
                ? payload
                : new Payload(ByteBuffer.wrap(ScratchSpace.toArray(payload.deflated())), payload.inflatedSize());
    }

    private SketchKey createSketchKey(ObjectInfo object) {
        return new SketchKey(loader.getPoolId(), Source.of(object));
    }

    private static int getCacheWeight(Payload payload) {
        ByteBuffer bytes = payload.deflated();
        return 100 + (bytes.hasArray() ? bytes.capacity() : bytes.capacity() / SCRATCH_BYTES_PER_HEAP_BYTE);
    }

    /** An object whose content a computation needs. */
    private record Source(int number, int size) {
        static Source of(ObjectInfo object) {
            return new Source(object.number(), object.size());
        }
    }

    private record SketchKey(PoolId pool, Source object) implements SharedCache.Key<SimilaritySketch> {
        @Override
        public int getSizeBytes(SimilaritySketch value) {
            return SimilaritySketch.HEAP_BYTES;
        }
    }

    private record DeltaKey(PoolId pool, Source object, Source base) implements SharedCache.Key<Optional<Payload>> {
        @Override
        public int getSizeBytes(Optional<Payload> value) {
            return value.map(ObjectEncoder::getCacheWeight).orElse(0);
        }
    }

    private record WholeKey(PoolId pool, Source object, int level) implements SharedCache.Key<Payload> {
        @Override
        public int getSizeBytes(Payload value) {
            return getCacheWeight(value);
        }
    }
}
