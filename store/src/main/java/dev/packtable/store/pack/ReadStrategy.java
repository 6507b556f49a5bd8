package dev.packtable.store.pack;

import dev.packtable.store.RequestCpu;
import dev.packtable.store.chunk.CachePriority;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.chunk.ChunkSequence;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How a pack's chunks are batched and cached, which depends on its size. See journal/streamed-packs.md.
 *
 * @param isStreamed whether the pack bypasses the cache on the heap
 * @param maxSmallBatchBytes the size of a batch that goes through the cache on the heap
 * @param maxBatchBytes the size of any other batch
 */
record ReadStrategy(
        boolean isStreamed, CachePriority priority, int chunkBytes, int maxSmallBatchBytes, int maxBatchBytes) {
    static final int MAX_PENDING_BATCH_COUNT = 6;

    private static final int MIN_BATCH_CHUNK_COUNT = 2;
    private static final int MAX_SMALL_BATCH_CHUNK_COUNT = 6;
    private static final int PENDING_RUN_COUNT = 3;

    /** A pack has about this many batches before they grow, so the memory of a response follows its size. */
    private static final int MIN_BATCH_COUNT = 16;

    /** A larger pack would evict pages and re-encoded entries from the heap, which cost far more per byte to restore. */
    private static final int HEAP_CACHE_BYTES_PER_PACK_BYTE = 32;

    static ReadStrategy select(long packBytes, PackPlan.Shape shape, StoreCaches caches, StoreRuntime runtime) {
        long heapBytes = runtime.getHeapBytes();
        int chunkBytes = runtime.getThreshold(Threshold.CHUNK_BYTES);
        int minBatchBytes = MIN_BATCH_CHUNK_COUNT * chunkBytes;
        // Without a larger cache off the heap, only a pack that far exceeds the heap's cache bypasses it.
        boolean isStreamed = packBytes
                > (caches.offHeapBytes() >= caches.heapBytes()
                        ? caches.heapBytes() / HEAP_CACHE_BYTES_PER_PACK_BYTE
                        : 2 * caches.heapBytes());
        int maxSmallBatchBytes = Math.clamp(heapBytes / 2048, minBatchBytes, MAX_SMALL_BATCH_CHUNK_COUNT * chunkBytes);
        return new ReadStrategy(
                isStreamed,
                // Snapshots are frequent, and read only a small part of a segment.
                shape == PackPlan.Shape.SNAPSHOT && packBytes <= caches.offHeapBytes() / 2
                        ? CachePriority.NORMAL
                        : CachePriority.LOW,
                chunkBytes,
                maxSmallBatchBytes,
                isStreamed
                        ? Math.clamp(
                                Math.min(heapBytes / 256, packBytes / MIN_BATCH_COUNT),
                                maxSmallBatchBytes,
                                ChunkSequence.MAX_RUN_CHUNK_COUNT * chunkBytes)
                        : maxSmallBatchBytes);
    }

    /** Returns the result of a prefetch. Other responses compute while this one waits for storage. */
    static <T> T awaitRead(StoreRuntime runtime, CompletableFuture<T> read) {
        return read.isDone()
                ? Tasks.getResult(runtime, read)
                : RequestCpu.callWithoutCpuPermit(() -> Tasks.getResult(runtime, read));
    }

    /** Returns how far a response reads ahead. */
    int getWindowBytes() {
        return Math.max(MAX_PENDING_BATCH_COUNT * maxSmallBatchBytes, PENDING_RUN_COUNT * maxBatchBytes);
    }

    /** Re-encoding the entries of a sparse selection reads its chunk again, so that chunk belongs on the heap. */
    boolean isStreamed(List<ChunkSelection> batch) {
        return isStreamed && batch.stream().noneMatch(ChunkSelection::isSparse);
    }

    /** Starts with small batches for an early first byte, and continues with whole runs, which take one request each. */
    List<List<ChunkSelection>> splitIntoBatches(List<ChunkSelection> selections) {
        List<List<ChunkSelection>> batches = new ArrayList<>();
        int start = 0;
        long batchBytes = 0;
        boolean isDense = true;
        for (int i = 0; i < selections.size(); i++) {
            batchBytes += getStoredBytes(selections.get(i));
            isDense &= !selections.get(i).isSparse();
            int smallBatchBytes =
                    batches.size() < MAX_PENDING_BATCH_COUNT ? MIN_BATCH_CHUNK_COUNT * chunkBytes : maxSmallBatchBytes;
            boolean mayGrow = isStreamed && isDense && batches.size() >= MAX_PENDING_BATCH_COUNT;
            if (i == selections.size() - 1
                    || (batchBytes >= smallBatchBytes
                            && !(mayGrow && canAppend(selections.get(i), selections.get(i + 1), batchBytes)))) {
                batches.add(selections.subList(start, i + 1));
                start = i + 1;
                batchBytes = 0;
                isDense = true;
            }
        }
        return batches;
    }

    /** Returns how many chunks of one payload are read at a time. */
    int getContinuationWindowSize() {
        return Math.max(MAX_SMALL_BATCH_CHUNK_COUNT, maxBatchBytes / chunkBytes);
    }

    List<ChunkLease> leaseChunks(ChunkStore chunks, List<ChunkAddress> addresses, boolean bypassesHeapCache) {
        return bypassesHeapCache
                ? chunks.leaseAll(addresses, priority)
                : chunks.readAll(addresses).stream().map(ChunkLease::of).toList();
    }

    private static long getStoredBytes(ChunkSelection selection) {
        return (long) selection.chunk().data().size() + selection.chunk().getContinuationBytes();
    }

    private boolean canAppend(ChunkSelection last, ChunkSelection next, long batchBytes) {
        return !next.isSparse()
                && batchBytes + getStoredBytes(next) <= maxBatchBytes
                && !ChunkSequence.isRunBoundary(
                        last.chunk().data(), next.chunk().data());
    }
}
