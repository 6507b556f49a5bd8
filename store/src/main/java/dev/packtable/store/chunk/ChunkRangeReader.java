package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads ranges of chunks through the caches. Thread-safe. It reads the whole chunk instead if a batch needs most of it, or if this
 * process keeps missing ranges of it, since a round trip costs about as much as a quarter of a chunk.
 */
public record ChunkRangeReader(ChunkStore chunks, SharedCache cache, StoreRuntime runtime) {
    public boolean isCached(ChunkRange range) {
        return cache.contains(range) || chunks.isCached(range.chunk());
    }

    public byte[] read(ChunkRange range) {
        byte[] cached = cache.getIfPresent(range);
        return cached != null ? cached : readAll(List.of(range)).getFirst();
    }

    /** Returns the contents of {@code ranges} in order, with at most one round trip. */
    public List<byte[]> readAll(List<ChunkRange> ranges) {
        Map<ChunkAddress.Stored, Integer> missingBytesByChunk = new LinkedHashMap<>();
        ranges.stream()
                .distinct()
                .filter(range -> !cache.contains(range))
                .forEach(range -> missingBytesByChunk.merge(range.chunk(), range.size(), Integer::sum));
        missingBytesByChunk.entrySet().removeIf(missing -> !selectsWholeChunk(missing.getKey(), missing.getValue()));
        List<ChunkAddress> wholeChunks = List.copyOf(missingBytesByChunk.keySet());
        List<ChunkRange> parts = ranges.stream()
                .filter(range -> !missingBytesByChunk.containsKey(range.chunk()))
                .distinct()
                .toList();
        Map<Object, byte[]> contents = new ConcurrentHashMap<>();
        Runnable wholeRead = () -> putAll(contents, wholeChunks, chunks.readAll(wholeChunks));
        Runnable rangeRead = () -> putAll(contents, parts, cache.getAll(parts, chunks::readRanges));
        if (parts.isEmpty() || wholeChunks.stream().allMatch(chunks::isCached)) {
            wholeRead.run();
            rangeRead.run();
        } else {
            Parallel.runAll(runtime, wholeRead, rangeRead);
        }
        return ranges.stream()
                .map(range -> contents.containsKey(range)
                        ? contents.get(range)
                        : range.toCellRange().copyFrom(requireNonNull(contents.get(range.chunk()))))
                .toList();
    }

    private boolean selectsWholeChunk(ChunkAddress.Stored chunk, int missingBytes) {
        if (missingBytes > chunk.size() / 2 || chunks.isCached(chunk)) {
            return true;
        }
        AtomicInteger readCount = cache.get(new ReadCountKey(chunk), AtomicInteger::new);
        if (!runtime.exceeds(Threshold.RANGE_READ_COUNT, readCount.incrementAndGet())) {
            return false;
        }
        readCount.set(0);
        return true;
    }

    private static void putAll(Map<Object, byte[]> contents, List<?> keys, List<byte[]> values) {
        for (int i = 0; i < keys.size(); i++) {
            contents.put(keys.get(i), values.get(i));
        }
    }

    private record ReadCountKey(ChunkAddress.Stored chunk) implements SharedCache.Key<AtomicInteger> {
        @Override
        public int getSizeBytes(AtomicInteger value) {
            return 0;
        }
    }
}
