package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Copies one payload that spans continuation chunks. One thread calls it, and it synchronizes with its own watcher.
 *
 * <p>Once a pack has an entry's header, only that very payload can follow, although a compaction may re-encode the object.
 * So the first chunks, which are the whole of most payloads, are read before the header is written. During a longer
 * payload a watcher follows the compactions, and spools the rest to scratch space within the grace period of one that has
 * dropped it. See journal/large-objects.md.
 */
final class ContinuationReader {
    private static final int WINDOW_CHUNK_COUNT = 6;

    private final ScratchSpace scratch;

    private final PoolRefresher refresher;
    private final int number;
    private final StoreRuntime runtime;
    private final Mutex mutex;
    private final Queue<ByteBuffer> bufferedParts = new ArrayDeque<>();
    private ObjectLoader loader;
    private List<ChunkAddress> chunks;
    private int readChunkCount;

    private ContinuationReader(
            StoreRuntime runtime, ScratchSpace scratch, PackPlan plan, int number, List<ChunkAddress> chunks) {
        this.scratch = scratch;
        refresher = plan.getRefresher();
        loader = plan.getLoader();
        this.number = number;
        this.chunks = chunks;
        this.runtime = runtime;
        mutex = new Mutex(runtime);
    }

    /** Starts to read the payload of object {@code number}. The caller must not have written the entry's header yet. */
    static ContinuationReader open(
            StoreRuntime runtime, ScratchSpace scratch, PackPlan plan, int number, DataChunkAddress address) {
        ContinuationReader reader = new ContinuationReader(runtime, scratch, plan, number, address.continuations());
        reader.bufferWindow();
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
            for (ByteBuffer part = takePart(); part.hasRemaining(); part = takePart()) {
                output.write(part);
            }
        } finally {
            completion.complete(true);
        }
        output.setAtEntryBoundary(true);
    }

    /** Returns an empty buffer at the end of the payload. */
    private ByteBuffer takePart() {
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
            return bufferedParts.isEmpty() ? ByteBuffer.allocate(0) : bufferedParts.remove();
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
        if (current.getManifest().getVersion() > loader.getManifest().getVersion()
                && hasUnreadChunks()
                && !tryUseIdenticalCopy(current)) {
            spoolUnreadChunks();
        }
    }

    private boolean tryUseIdenticalCopy(ObjectLoader current) {
        List<ChunkAddress> copy =
                current.isStored(number) ? current.locate(number).chunk().continuations() : List.of();
        boolean isIdentical = listChunkIds(copy).equals(listChunkIds(chunks));
        if (isIdentical) {
            loader = current;
            chunks = copy;
        }
        return isIdentical;
    }

    private boolean hasUnreadChunks() {
        return readChunkCount < chunks.size();
    }

    private void bufferWindow() {
        List<byte[]> window = readWindow(readChunkCount);
        window.forEach(chunk -> bufferedParts.add(ByteBuffer.wrap(chunk)));
        readChunkCount += window.size();
    }

    private void spoolUnreadChunks() {
        ByteBuffer spool = scratch.allocate(chunks.stream()
                .skip(readChunkCount)
                .mapToInt(ChunkAddress::size)
                .sum());
        for (int index = readChunkCount; index < chunks.size(); ) {
            List<byte[]> window = readWindow(index);
            window.forEach(spool::put);
            index += window.size();
        }
        bufferedParts.add(spool.flip());
        readChunkCount = chunks.size();
        runtime.getMetrics().counter("packtable.fetch.spooled.bytes").increment(spool.remaining());
    }

    private List<byte[]> readWindow(int start) {
        int end = Math.min(chunks.size(), start + WINDOW_CHUNK_COUNT);
        return loader.readChunks(chunks.subList(start, end));
    }

    private static List<ByteString> listChunkIds(List<ChunkAddress> chunks) {
        return chunks.stream()
                .map(chunk -> ((ChunkAddress.Stored) chunk).key().row())
                .toList();
    }
}
