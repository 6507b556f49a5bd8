package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Streams the entries of a pack with a bounded parallel prefetch. Thread-safe. Reads O(chunks) cells. */
record SectionWriter(PackPlan plan) implements TrailerCache.Section {
    private static final int MIN_BATCH_BYTES = 512 << 10;

    private static final int MAX_PREFETCHED_BATCH_COUNT = 6;

    /** What a pack that far exceeds the cache leaves of it to other requests. */
    private static final long PROTECTED_CACHE_BYTES = 256 << 20;

    @Override
    public void writeTo(OutputStream output) throws IOException {
        PackOutput pack = new PackOutput(output, plan);
        PackPlan currentPlan = plan;
        long lastFailurePosition = -1;
        while (true) {
            try {
                new SectionWriter(currentPlan).writeEntries(pack);
                return;
            } catch (UnavailableException e) {
                if (pack.getPosition() == lastFailurePosition) {
                    throw e;
                }
                lastFailurePosition = pack.getPosition();
                currentPlan = Relocation.planRemainder(currentPlan, pack, e);
                pack.replacePlan(currentPlan);
            }
        }
    }

    /** Writes in passes: a delta that is stored before its base is deferred to the next pass. */
    private void writeEntries(PackOutput output) throws IOException {
        for (List<ChunkSelection> remaining = plan.listSelections(); !remaining.isEmpty(); ) {
            long startPosition = output.getPosition();
            remaining = writePass(remaining, output);
            if (output.getPosition() == startPosition) {
                throw new IllegalStateException(
                        "the stored deltas of pool " + plan.getPool().getId() + " have a cycle");
            }
        }
    }

    /** Returns the deferred entries. */
    private List<ChunkSelection> writePass(List<ChunkSelection> selections, PackOutput output) throws IOException {
        List<ChunkSelection> deferred = new ArrayList<>();
        Queue<Supplier<List<ChunkSlicer>>> pending = new ArrayDeque<>();
        long remainingCacheableBytes = computeCacheableBytes();
        for (List<ChunkSelection> batch : splitIntoBatches(selections)) {
            boolean isCacheable = remainingCacheableBytes > 0;
            remainingCacheableBytes -= ChunkSelection.estimateTotalBytes(batch);
            Supplier<List<ChunkSlicer>> loader = () -> loadChunks(batch, isCacheable, output);
            pending.add(!pending.isEmpty() && needsPrefetch(batch) ? startPrefetch(loader) : loader);
            if (pending.size() == MAX_PREFETCHED_BATCH_COUNT) {
                writeChunks(pending.remove().get(), deferred);
            }
        }
        while (!pending.isEmpty()) {
            writeChunks(pending.remove().get(), deferred);
        }
        return deferred;
    }

    /**
     * Returns how many leading bytes are added to the cache. They are the oldest, which most forks share. The others would
     * evict pages and re-encoded entries, which cost far more per byte to restore.
     */
    private long computeCacheableBytes() {
        long cacheBytes = plan.getPool().getCaches().totalBytes();
        return plan.getEstimatedBytes() <= 2 * cacheBytes ? Long.MAX_VALUE : cacheBytes - PROTECTED_CACHE_BYTES;
    }

    /** Starts with small batches for an early first byte, and continues with larger ones, which wake fewer threads. */
    private List<List<ChunkSelection>> splitIntoBatches(List<ChunkSelection> selections) {
        int maxBatchBytes = Math.clamp(getRuntime().getHeapBytes() / 2048, MIN_BATCH_BYTES, 3 * MIN_BATCH_BYTES);
        List<List<ChunkSelection>> batches = new ArrayList<>();
        int start = 0;
        int batchBytes = 0;
        for (int i = 0; i < selections.size(); i++) {
            batchBytes += selections.get(i).chunk().data().size();
            int targetBytes = batches.size() < MAX_PREFETCHED_BATCH_COUNT ? MIN_BATCH_BYTES : maxBatchBytes;
            if (batchBytes >= targetBytes || i == selections.size() - 1) {
                batches.add(selections.subList(start, i + 1));
                start = i + 1;
                batchBytes = 0;
            }
        }
        return batches;
    }

    /** Waking a thread costs more than slicing a cached chunk, unless the selection is sparse and needs re-encoding. */
    private boolean needsPrefetch(List<ChunkSelection> batch) {
        return batch.stream()
                .anyMatch(selection -> (!plan.isThin() && selection.isSparse())
                        || !plan.getPool()
                                .getChunks()
                                .isCached(selection.chunk().data()));
    }

    private List<ChunkSlicer> loadChunks(List<ChunkSelection> batch, boolean isCacheable, PackOutput output) {
        ChunkStore store = plan.getPool().getChunks();
        List<ChunkAddress> addresses = new ArrayList<>();
        batch.forEach(selection -> addresses.add(selection.chunk().data()));
        if (plan.isThin() && isCacheable) {
            // A delta against the client's object needs that object's ID, from the local index.
            batch.stream()
                    .filter(ChunkSelection::isSparse)
                    .forEach(selection -> addresses.add(selection.chunk().index()));
        }
        List<byte[]> chunks = isCacheable ? store.readAll(addresses) : store.readAllWithoutCaching(addresses);
        return IntStream.range(0, batch.size())
                .mapToObj(i -> new ChunkSlicer(plan, batch.get(i), new DataChunk(chunks.get(i)), output))
                .toList();
    }

    private StoreRuntime getRuntime() {
        return plan.getPool().getRuntime();
    }

    private Supplier<List<ChunkSlicer>> startPrefetch(Supplier<List<ChunkSlicer>> loader) {
        var result = Tasks.start(getRuntime(), () -> {
            List<ChunkSlicer> slicers = loader.get();
            slicers.forEach(ChunkSlicer::preencodeEntries);
            return slicers;
        });
        return () -> Tasks.getResult(getRuntime(), result);
    }

    private static void writeChunks(List<ChunkSlicer> slicers, List<ChunkSelection> deferred) throws IOException {
        for (ChunkSlicer slicer : slicers) {
            ChunkSelection unwritten = slicer.writeEntries();
            if (!unwritten.entries().isEmpty()) {
                deferred.add(unwritten);
            }
        }
    }
}
