package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.PackResponse;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Streams a planned pack with a bounded parallel prefetch. Not thread-safe. Reads O(chunks) cells. */
final class PackStreamer implements PackResponse {
    private static final int BATCH_BYTES = 512 << 10;
    private static final int MAX_PREFETCHED_BATCH_COUNT = 6;
    private static final int MIN_OBJECT_COUNT_TO_CACHE_TRAILER = 1000;

    private final PackPlan plan;
    private final StoreContext context;
    private final ShallowUpdate shallowUpdate;

    PackStreamer(PackPlan plan, ShallowUpdate shallowUpdate) {
        this.plan = plan;
        this.shallowUpdate = shallowUpdate;
        context = plan.getPool().getContext();
    }

    @Override
    public ShallowUpdate getShallowUpdate() {
        return shallowUpdate;
    }

    @Override
    public int getObjectCount() {
        return plan.getObjectCount();
    }

    @Override
    public long getEstimatedBytes() {
        return plan.getEstimatedBytes();
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        MessageDigest digest = Codecs.createDigest("SHA-1");
        OutputStream hashedOutput = new DigestOutputStream(output, digest);
        hashedOutput.write(PackHeader.of(getObjectCount()).encode());
        writeSelections(
                plan.getYoungSelections(),
                new WholeObjectEncoder(plan.getPool(), plan.computeMaxUncompressedBytes()),
                hashedOutput);
        TrailerCache.Section stableSection = stream ->
                writeSelections(plan.getStableSelections(), new WholeObjectEncoder(plan.getPool(), 0), stream);
        ByteString trailer = getObjectCount() < MIN_OBJECT_COUNT_TO_CACHE_TRAILER
                ? TrailerCache.writeAndHash(digest, stableSection, output)
                : new TrailerCache(context)
                        .writeLastSection(
                                plan.computeFingerprint(Codecs.peekDigest(digest)),
                                getEstimatedBytes(),
                                digest,
                                stableSection,
                                output);
        output.write(trailer.toByteArray());
    }

    private void writeSelections(List<ChunkSelection> selections, WholeObjectEncoder encoder, OutputStream output)
            throws IOException {
        List<List<ChunkSelection>> batches = splitIntoBatches(selections);
        Queue<Supplier<List<PackPart>>> pending = new ArrayDeque<>();
        for (int i = 0; i < batches.size(); i++) {
            List<ChunkSelection> batch = batches.get(i);
            Supplier<List<PackPart>> loader = () -> loadParts(batch, encoder);
            pending.add(i > 0 && isWorthPrefetching(batch) ? startPrefetch(loader) : loader);
            if (pending.size() == MAX_PREFETCHED_BATCH_COUNT) {
                writeParts(pending.remove().get(), output);
            }
        }
        while (!pending.isEmpty()) {
            writeParts(pending.remove().get(), output);
        }
    }

    /** Waking a thread costs more than slicing a cached chunk, unless the selection is sparse and needs re-encoding. */
    private boolean isWorthPrefetching(List<ChunkSelection> batch) {
        return batch.stream()
                .anyMatch(selection ->
                        !context.chunks().isCached(selection.chunk().data())
                                || (!plan.isThin()
                                        && 2 * selection.estimateBytes()
                                                < selection.chunk().data().size()));
    }

    private static Supplier<List<PackPart>> startPrefetch(Supplier<List<PackPart>> loader) {
        Future<List<PackPart>> parts = Tasks.start(loader::get);
        return () -> Tasks.getResult(parts);
    }

    private static List<List<ChunkSelection>> splitIntoBatches(List<ChunkSelection> selections) {
        List<List<ChunkSelection>> batches = new ArrayList<>();
        int start = 0;
        int batchBytes = 0;
        for (int i = 0; i < selections.size(); i++) {
            batchBytes += selections.get(i).chunk().data().size();
            if (batchBytes >= BATCH_BYTES || i == selections.size() - 1) {
                batches.add(selections.subList(start, i + 1));
                start = i + 1;
                batchBytes = 0;
            }
        }
        return batches;
    }

    private List<PackPart> loadParts(List<ChunkSelection> batch, WholeObjectEncoder encoder) {
        List<byte[]> chunks = context.chunks()
                .readAll(batch.stream()
                        .map(selection -> selection.chunk().data())
                        .toList());
        List<PackPart> parts = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            new ChunkSlicer(plan, batch.get(i), new DataChunk(chunks.get(i)), encoder, parts).appendParts();
        }
        return parts;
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
