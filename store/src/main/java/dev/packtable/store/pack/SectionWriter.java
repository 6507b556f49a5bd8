package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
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
record SectionWriter(StoreServices services, PackPlan plan) implements TrailerCache.Section {
    private static final int MIN_BATCH_BYTES = 512 << 10;

    private static final int MAX_PREFETCHED_BATCH_COUNT = 6;

    /** Bounds what all prefetches re-encode, since a stored delta of a few bytes can become an entry of any size. */
    private static final int MAX_PREENCODED_BYTES = 12 << 20;

    /** A larger pack would evict pages and re-encoded entries from the heap, which cost far more per byte to restore. */
    private static final int HEAP_CACHE_BYTES_PER_PACK_BYTE = 32;

    /** Scanning the keys of this much cache costs less than reading one byte from storage. */
    private static final int SCANNED_CACHE_BYTES_PER_UNCACHED_BYTE = 64;

    /** Writes consecutive chunks. It may have started to load them. */
    private interface Batch {
        void writeChunks() throws IOException;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        evictReplacedSegments();
        PackOutput pack = new PackOutput(output, plan);
        PackPlan currentPlan = plan;
        long lastFailurePosition = -1;
        while (true) {
            try {
                new SectionWriter(services, currentPlan).writeEntries(pack);
                return;
            } catch (UnavailableException e) {
                if (pack.getPosition() == lastFailurePosition) {
                    throw e;
                }
                lastFailurePosition = pack.getPosition();
                currentPlan = Relocation.planRemainder(services.runtime(), currentPlan, pack, e);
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
                        "the stored deltas of pool " + plan.getLoader().getPoolId() + " have a cycle");
            }
        }
    }

    /** Returns the deferred entries. */
    private List<ChunkSelection> writePass(List<ChunkSelection> selections, PackOutput output) throws IOException {
        List<ChunkSelection> deferred = new ArrayList<>();
        Queue<Batch> pending = new ArrayDeque<>();
        byte[] buffer = new byte[bypassesHeapCache() ? ChunkStore.MAX_CHUNK_BYTES : 0];
        for (List<ChunkSelection> batch : splitIntoBatches(selections)) {
            // Re-encoding the entries of a sparse selection reads its chunk again.
            boolean isStreamed = bypassesHeapCache() && batch.stream().noneMatch(ChunkSelection::isSparse);
            if (!pending.isEmpty() && needsPrefetch(batch)) {
                Supplier<List<ChunkSlicer>> slicers = startPrefetch(() -> loadChunks(batch, isStreamed, output));
                pending.add(() -> writeChunks(slicers.get(), deferred));
            } else if (isStreamed && isCached(batch)) {
                pending.add(() -> streamCachedChunks(batch, buffer, output, deferred));
            } else {
                pending.add(() -> writeChunks(loadChunks(batch, isStreamed, output), deferred));
            }
            if (pending.size() == MAX_PREFETCHED_BATCH_COUNT) {
                pending.remove().writeChunks();
            }
        }
        while (!pending.isEmpty()) {
            pending.remove().writeChunks();
        }
        return deferred;
    }

    /** Without a larger cache off the heap, only a pack that far exceeds the heap's cache bypasses it. */
    private boolean bypassesHeapCache() {
        StoreCaches caches = services.caches();
        long maxPackBytes = caches.offHeapBytes() >= caches.heapBytes()
                ? caches.heapBytes() / HEAP_CACHE_BYTES_PER_PACK_BYTE
                : 2 * caches.heapBytes();
        return plan.getEstimatedBytes() > maxPackBytes;
    }

    /** The cache admits by frequency, so the once popular chunks of a compacted segment would keep the new ones out. */
    private void evictReplacedSegments() {
        ObjectLoader loader = plan.getLoader();
        if (!bypassesHeapCache() || !services.chunks().isOffHeapCacheFull()) {
            return;
        }
        long uncachedBytes = plan.listSelections().stream()
                .map(selection -> selection.chunk().data())
                .filter(address -> !services.chunks().isCached(address))
                .mapToLong(ChunkAddress::size)
                .sum();
        if (uncachedBytes * SCANNED_CACHE_BYTES_PER_UNCACHED_BYTE
                > services.caches().offHeapBytes()) {
            services.chunks()
                    .evictOtherWrites(loader.getPoolId(), loader.getManifest().listWriteIds());
        }
    }

    /** Passes every chunk through {@code buffer}, which stays in the CPU's cache and makes no garbage. */
    private void streamCachedChunks(
            List<ChunkSelection> batch, byte[] buffer, PackOutput output, List<ChunkSelection> deferred)
            throws IOException {
        for (ChunkSelection selection : batch) {
            ChunkAddress address = selection.chunk().data();
            DataChunk chunk = new DataChunk(services.chunks().readForStreaming(address, buffer), address.size());
            writeChunks(List.of(new ChunkSlicer(services, plan, selection, chunk, output)), deferred);
        }
    }

    /** Starts with small batches for an early first byte, and continues with larger ones, which wake fewer threads. */
    private List<List<ChunkSelection>> splitIntoBatches(List<ChunkSelection> selections) {
        int maxBatchBytes = Math.clamp(getRuntime().getHeapBytes() / 2048, MIN_BATCH_BYTES, 3 * MIN_BATCH_BYTES);
        List<List<ChunkSelection>> batches = new ArrayList<>();
        int start = 0;
        int batchBytes = 0;
        for (int i = 0; i < selections.size(); i++) {
            DataChunkAddress chunk = selections.get(i).chunk();
            batchBytes += chunk.data().size() + chunk.getContinuationBytes();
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
        return (!plan.isThin() && batch.stream().anyMatch(ChunkSelection::isSparse)) || !isCached(batch);
    }

    private boolean isCached(List<ChunkSelection> batch) {
        return batch.stream()
                .allMatch(selection ->
                        services.chunks().isCached(selection.chunk().data()));
    }

    private List<ChunkSlicer> loadChunks(List<ChunkSelection> batch, boolean isStreamed, PackOutput output) {
        ChunkStore store = services.chunks();
        List<ChunkAddress> addresses = new ArrayList<>();
        batch.forEach(selection -> addresses.add(selection.chunk().data()));
        if (plan.isThin()) {
            // A delta against the client's object needs that object's ID, from the local index.
            batch.stream()
                    .filter(ChunkSelection::isSparse)
                    .forEach(selection -> addresses.add(selection.chunk().index()));
        }
        List<byte[]> chunks = isStreamed ? store.readAllForStreaming(addresses) : store.readAll(addresses);
        return IntStream.range(0, batch.size())
                .mapToObj(i -> new ChunkSlicer(services, plan, batch.get(i), new DataChunk(chunks.get(i)), output))
                .toList();
    }

    private StoreRuntime getRuntime() {
        return services.runtime();
    }

    private Supplier<List<ChunkSlicer>> startPrefetch(Supplier<List<ChunkSlicer>> loader) {
        var result = Tasks.start(getRuntime(), () -> {
            List<ChunkSlicer> slicers = loader.get();
            long remainingBytes = MAX_PREENCODED_BYTES / MAX_PREFETCHED_BATCH_COUNT;
            for (ChunkSlicer slicer : slicers) {
                remainingBytes -= slicer.preencodeEntries(remainingBytes);
            }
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
