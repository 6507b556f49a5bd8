package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.support.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Streams one section of a pack with a bounded parallel prefetch. Thread-safe. Reads O(chunks) cells. */
record SectionWriter(PackPlan plan, List<ChunkSelection> selections, WholeObjectEncoder encoder)
        implements TrailerCache.Section {
    private static final int MIN_BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 2048, MIN_BATCH_BYTES, 3 * MIN_BATCH_BYTES);
    private static final int MAX_PREFETCHED_BATCH_COUNT = 6;

    /** What a pack that far exceeds the cache leaves of it to other requests. */
    private static final long PROTECTED_CACHE_BYTES = 256 << 20;

    @Override
    public void writeTo(OutputStream output) throws IOException {
        Queue<Supplier<List<PackPart>>> pending = new ArrayDeque<>();
        long remainingUncacheableBytes = computeUncacheableBytes();
        for (List<ChunkSelection> batch : splitIntoBatches()) {
            boolean isCacheable = remainingUncacheableBytes <= 0;
            remainingUncacheableBytes -= ChunkSelection.estimateTotalBytes(batch);
            Supplier<List<PackPart>> loader = () -> loadParts(batch, isCacheable);
            pending.add(!pending.isEmpty() && isWorthPrefetching(batch) ? startPrefetch(loader) : loader);
            if (pending.size() == MAX_PREFETCHED_BATCH_COUNT) {
                writeParts(pending.remove().get(), output);
            }
        }
        while (!pending.isEmpty()) {
            writeParts(pending.remove().get(), output);
        }
    }

    /**
     * Returns how many leading bytes are not added to the cache. They would evict pages and re-encoded entries, which cost
     * far more per byte to restore. The trailing bytes are the oldest, which most forks share.
     */
    private long computeUncacheableBytes() {
        long sectionBytes = ChunkSelection.estimateTotalBytes(selections);
        long cacheBytes = getContext().options().cacheBytes();
        return sectionBytes <= 2 * cacheBytes ? 0 : sectionBytes - (cacheBytes - PROTECTED_CACHE_BYTES);
    }

    /** Starts with small batches for an early first byte, and continues with larger ones, which wake fewer threads. */
    private List<List<ChunkSelection>> splitIntoBatches() {
        List<List<ChunkSelection>> batches = new ArrayList<>();
        int start = 0;
        int batchBytes = 0;
        for (int i = 0; i < selections.size(); i++) {
            batchBytes += selections.get(i).chunk().data().size();
            int targetBytes = batches.size() < MAX_PREFETCHED_BATCH_COUNT ? MIN_BATCH_BYTES : MAX_BATCH_BYTES;
            if (batchBytes >= targetBytes || i == selections.size() - 1) {
                batches.add(selections.subList(start, i + 1));
                start = i + 1;
                batchBytes = 0;
            }
        }
        return batches;
    }

    /** Waking a thread costs more than slicing a cached chunk, unless the selection is sparse and needs re-encoding. */
    private boolean isWorthPrefetching(List<ChunkSelection> batch) {
        return batch.stream()
                .anyMatch(selection -> (!plan.isThin() && selection.isSparse())
                        || !getContext().chunks().isCached(selection.chunk().data()));
    }

    private List<PackPart> loadParts(List<ChunkSelection> batch, boolean isCacheable) {
        ChunkStore store = getContext().chunks();
        List<ChunkAddress> addresses = new ArrayList<>();
        batch.forEach(selection -> addresses.add(selection.chunk().data()));
        if (plan.isThin() && isCacheable) {
            // A delta against the client's object needs that object's ID, from the local index.
            batch.stream()
                    .filter(ChunkSelection::isSparse)
                    .forEach(selection -> addresses.add(selection.chunk().index()));
        }
        List<byte[]> chunks = isCacheable ? store.readAll(addresses) : store.readAllWithoutCaching(addresses);
        List<PackPart> parts = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            new ChunkSlicer(plan, batch.get(i), new DataChunk(chunks.get(i)), encoder, parts).appendParts();
        }
        return parts;
    }

    private StoreContext getContext() {
        return plan.getPool().getContext();
    }

    private static Supplier<List<PackPart>> startPrefetch(Supplier<List<PackPart>> loader) {
        Future<List<PackPart>> parts = Tasks.start(loader::get);
        return () -> Tasks.getResult(parts);
    }

    private static void writeParts(List<PackPart> parts, OutputStream output) throws IOException {
        for (PackPart part : parts) {
            switch (part) {
                case PackPart.Loaded loaded -> writeBuffer(loaded.bytes(), output);
                case PackPart.Deferred deferred -> {
                    for (ByteBuffer bytes : deferred.loader().get()) {
                        writeBuffer(bytes, output);
                    }
                }
            }
        }
    }

    private static void writeBuffer(ByteBuffer bytes, OutputStream output) throws IOException {
        if (bytes.hasArray()) {
            output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        } else {
            Channels.newChannel(output).write(bytes.duplicate());
        }
    }
}
