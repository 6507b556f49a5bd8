package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies one payload that spans continuation chunks. One thread calls it, and it synchronizes with its own watcher.
 *
 * <p>Once a pack has an entry's header, only that very payload can follow, although a compaction may re-encode the object.
 * So the first chunks, which are the whole of most payloads, are read before the header is written. During a longer
 * payload a watcher follows the compactions, and spools the rest to scratch space within the grace period of one that has
 * dropped it. See journal/large-objects.md.
 */
final class ContinuationReader {
    /** {@code releaser} runs once {@code bytes} have been written. */
    private record Part(ByteBuffer bytes, Runnable releaser) {}

    private final StoreServices services;
    private final PoolRefresher refresher;
    private final ReadStrategy strategy;
    private final int number;
    private final StoreRuntime runtime;
    private final Mutex mutex;
    private final Queue<Part> bufferedParts = new ArrayDeque<>();
    private ObjectLoader loader;
    private List<ChunkAddress> chunks;
    private int readChunkCount;

    /** The running read of the chunks from {@link #readChunkCount}. */
    private @Nullable CompletableFuture<List<ChunkLease>> nextWindow;

    private ContinuationReader(StoreServices services, PackPlan plan, int number, List<ChunkAddress> chunks) {
        this.services = services;
        refresher = plan.getRefresher();
        strategy = plan.getReadStrategy();
        loader = plan.getLoader();
        this.number = number;
        this.chunks = chunks;
        runtime = services.runtime();
        mutex = new Mutex(runtime);
    }

    /** Starts to read the payload of object {@code number}, after {@code firstChunks}. The caller must not have written the entry's header yet. */
    static ContinuationReader open(
            StoreServices services, PackPlan plan, int number, DataChunkAddress address, List<ChunkLease> firstChunks) {
        ContinuationReader reader = new ContinuationReader(services, plan, number, address.continuations());
        reader.bufferChunks(firstChunks.isEmpty() ? reader.prepareWindowRead(0).get() : firstChunks);
        if (reader.hasUnreadChunks()) {
            reader.followCompactions(reader.refresher.getRecentLoader());
        }
        return reader;
    }

    void copyTo(PackOutput output) throws IOException {
        output.setAtEntryBoundary(false);
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        if (hasUnreadChunks()) {
            runtime.startIoTask(() -> watchCompactions(completion));
        }
        try {
            for (Optional<Part> part = takePart(); part.isPresent(); part = takePart()) {
                output.write(part.get().bytes());
                part.get().releaser().run();
            }
        } finally {
            completion.complete(true);
        }
        output.setAtEntryBoundary(true);
    }

    /** Returns nothing at the end of the payload. */
    private Optional<Part> takePart() {
        return mutex.callLocked(() -> {
            while (bufferedParts.isEmpty() && hasUnreadChunks()) {
                try {
                    bufferWindow();
                } catch (UnavailableException e) {
                    if (!Relocation.locateAgain(runtime, loader, e, this::tryUseIdenticalCopy)) {
                        throw e;
                    }
                }
            }
            if (strategy.isStreamed() && nextWindow == null && hasUnreadChunks()) {
                nextWindow = Tasks.start(runtime, prepareWindowRead(readChunkCount)::get);
            }
            return Optional.ofNullable(bufferedParts.poll());
        });
    }

    /** Runs on its own thread, because one write to a slow client can block for longer than the grace period. */
    private void watchCompactions(CompletableFuture<Boolean> completion) {
        while (!Tasks.awaitCompletion(runtime, completion, PoolRefresher.INTERVAL)) {
            try {
                ObjectLoader current = refresher.getRecentLoader();
                mutex.callLocked(() -> {
                    followCompactions(current);
                    return true;
                });
            } catch (UnavailableException | DataLossException _) {
                // The next interval tries again. If the chunks are gone by then, takePart reports that.
            }
        }
    }

    private void followCompactions(ObjectLoader current) {
        if (current.getManifest().getVersion() <= loader.getManifest().getVersion() || !hasUnreadChunks()) {
            return;
        }
        List<ChunkAddress> formerChunks = chunks;
        if (!tryUseIdenticalCopy(current)) {
            spoolUnreadChunks();
        } else if (!chunks.equals(formerChunks)) {
            Relocation.countRelocation(runtime);
        }
    }

    private boolean tryUseIdenticalCopy(ObjectLoader current) {
        List<ChunkAddress> copy =
                current.isStored(number) ? current.locate(number).chunk().continuations() : List.of();
        boolean isIdentical = listChunkIds(copy).equals(listChunkIds(chunks));
        if (isIdentical) {
            loader = current;
            chunks = copy;
            nextWindow = null;
        }
        return isIdentical;
    }

    private boolean hasUnreadChunks() {
        return readChunkCount < chunks.size();
    }

    private void bufferWindow() {
        CompletableFuture<List<ChunkLease>> running = nextWindow;
        nextWindow = null;
        bufferChunks(
                running == null ? prepareWindowRead(readChunkCount).get() : ReadStrategy.awaitRead(runtime, running));
    }

    private void bufferChunks(List<ChunkLease> window) {
        for (ChunkLease chunk : window) {
            bufferedParts.add(new Part(ByteBuffer.wrap(chunk.getArray(), 0, chunk.getSizeBytes()), chunk::close));
        }
        readChunkCount += window.size();
    }

    private void spoolUnreadChunks() {
        ByteBuffer spool = services.scratch()
                .allocate(chunks.stream()
                        .skip(readChunkCount)
                        .mapToInt(ChunkAddress::size)
                        .sum());
        for (int index = readChunkCount; index < chunks.size(); ) {
            List<ChunkLease> window = prepareWindowRead(index).get();
            window.forEach(chunk -> spool.put(chunk.getArray(), 0, chunk.getSizeBytes()));
            window.forEach(ChunkLease::close);
            index += window.size();
        }
        bufferedParts.add(new Part(spool.flip(), () -> {}));
        nextWindow = null;
        readChunkCount = chunks.size();
        runtime.getMetrics().counter("packtable.fetch.spooled.bytes").increment(spool.remaining());
    }

    /** Returns a read of the chunks from index {@code start}, which may run on any thread. */
    private Supplier<List<ChunkLease>> prepareWindowRead(int start) {
        List<ChunkAddress> window =
                chunks.subList(start, Math.min(chunks.size(), start + strategy.getContinuationWindowSize()));
        return () -> strategy.leaseChunks(services.chunks(), window, strategy.isStreamed());
    }

    private static List<ByteString> listChunkIds(List<ChunkAddress> chunks) {
        return chunks.stream()
                .map(chunk -> ((ChunkAddress.Stored) chunk).getId())
                .toList();
    }
}
