package dev.packtable.store.repository;

import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.runtime.Tasks;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;

/** Loads the data chunks of a list of objects in batches, ahead of a caller that reads them in order. Thread-safe. */
final class ReadAhead {
    private static final int BATCH_SIZE = 16;
    private static final int MAX_BACKGROUND_BATCH_COUNT = 8;
    /** Several times what a batch can load, so that its chunks are still cached when they are read. */
    private static final long CACHE_BYTES_PER_BATCH = 64 << 20;

    private final PoolObjects objects;
    private final List<Integer> numbers;
    private final BitSet startedBatches = new BitSet();

    ReadAhead(PoolObjects objects, List<Integer> numbers) {
        this.objects = objects;
        this.numbers = numbers;
    }

    /** Loads the batch of the object at {@code position}, and starts to load the next batches. */
    @SuppressWarnings("FutureReturnValueIgnored") // the read of an object repeats a failed load, and reports that
    void prefetchFrom(int position) {
        int batch = position / BATCH_SIZE;
        long backgroundCount =
                Math.min(MAX_BACKGROUND_BATCH_COUNT, objects.pool().getCaches().heapBytes() / CACHE_BYTES_PER_BATCH);
        for (int i = 1; i <= backgroundCount; i++) {
            List<Integer> uncached = claimBatch(batch + i);
            if (!uncached.isEmpty()) {
                Tasks.start(objects.pool().getRuntime(), Executors.callable(() -> loadBatch(uncached)));
            }
        }
        loadBatch(claimBatch(batch));
    }

    private void loadBatch(List<Integer> batch) {
        objects.pool().runRelocating(pool -> new PoolObjects(pool).prefetchContent(batch));
    }

    /** Returns the objects of {@code batch} whose content is not cached, or none if it was claimed before. */
    private synchronized List<Integer> claimBatch(int batch) {
        int start = batch * BATCH_SIZE;
        if (start >= numbers.size() || startedBatches.get(batch)) {
            return List.of();
        }
        startedBatches.set(batch);
        return numbers.subList(start, Math.min(numbers.size(), start + BATCH_SIZE)).stream()
                .filter(number -> objects.findContent(number) == null)
                .toList();
    }
}
