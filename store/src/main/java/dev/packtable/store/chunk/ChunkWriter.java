package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Cell;
import dev.packtable.table.ContentTable;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Stores the chunks of one write, in parallel batches. Not thread-safe. They are durable after {@link #flush}. */
public final class ChunkWriter {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int MAX_RUNNING_BATCH_COUNT = 8;
    private static final int SHARED_ROW_CLUSTER_VERSION = 3;
    private static final int SHARED_ROW_KEY_BYTES = 8;

    private final ContentTable table;
    private final StoreRuntime runtime;
    private final IntSupplier clusterVersion;
    private final ByteString writeId;
    private final Counter writtenBytesCounter;
    private final Queue<CompletableFuture<?>> runningBatches = new ArrayDeque<>();
    private List<Cell> batch = new ArrayList<>();
    private int batchBytes;
    private ByteString sharedRow = ByteString.EMPTY;
    private int sharedRowBytes;
    private int chunkCount;
    private long writtenBytes;

    ChunkWriter(
            ContentTable table,
            StoreRuntime runtime,
            IntSupplier clusterVersion,
            WriteId writeId,
            Counter writtenBytesCounter) {
        this.clusterVersion = clusterVersion;
        this.table = table;
        this.runtime = runtime;
        this.writeId = writeId.toBytes();
        this.writtenBytesCounter = writtenBytesCounter;
    }

    public ChunkPointer write(byte[] chunk) {
        return addCell(ChunkPointer.newBuilder().setId(ChunkDigests.computeId(chunk)), chunk);
    }

    /**
     * Writes a chunk of pack entries. Consecutive ones share a row, so that one storage request returns several. See
     * journal/chunk-rows.md.
     */
    public ChunkPointer writePackData(byte[] chunk) {
        if (clusterVersion.getAsInt() < SHARED_ROW_CLUSTER_VERSION) {
            return write(chunk);
        }
        ByteString id = ChunkDigests.computeId(chunk);
        if (sharedRow.isEmpty() || runtime.exceeds(Threshold.CHUNK_ROW_BYTES, sharedRowBytes)) {
            sharedRow = id.substring(0, SHARED_ROW_KEY_BYTES);
            sharedRowBytes = 0;
        }
        sharedRowBytes += chunk.length;
        return addCell(
                ChunkPointer.newBuilder()
                        .setId(id)
                        .setRow(sharedRow)
                        .setFastDigest(ChunkDigests.computeFastDigest(chunk)),
                chunk);
    }

    private ChunkPointer addCell(ChunkPointer.Builder builder, byte[] chunk) {
        ChunkPointer pointer = builder.setSize(chunk.length).build();
        batch.add(new Cell(ChunkAddress.createKey(writeId, pointer), chunk));
        batchBytes += chunk.length;
        chunkCount++;
        writtenBytes += chunk.length;
        writtenBytesCounter.increment(chunk.length);
        if (batchBytes >= BATCH_BYTES) {
            awaitBatches(MAX_RUNNING_BATCH_COUNT - 1);
            List<Cell> cells = takeBatch();
            runningBatches.add(Tasks.start(runtime, Executors.callable(() -> table.write(cells))));
        }
        return pointer;
    }

    /** Splits the payload of a pack entry into chunks. */
    public List<ChunkPointer> writeContinuations(ByteBuffer payload) {
        return writeParts(payload, this::writePackData);
    }

    private List<ChunkPointer> writeParts(ByteBuffer content, Function<byte[], ChunkPointer> writer) {
        List<ChunkPointer> parts = new ArrayList<>();
        for (ByteBuffer input = content.duplicate(); input.hasRemaining(); ) {
            byte[] part = new byte[Math.min(input.remaining(), runtime.getThreshold(Threshold.CHUNK_BYTES))];
            input.get(part);
            parts.add(writer.apply(part));
        }
        return parts;
    }

    public StoredValue writeValue(ByteString content) {
        return StoredValue.newBuilder()
                .setWriteId(writeId)
                .addAllParts(writeParts(content.asReadOnlyByteBuffer(), this::write))
                .build();
    }

    public void flush() {
        if (!batch.isEmpty()) {
            table.write(takeBatch());
        }
        awaitBatches(0);
    }

    public StoreRuntime getRuntime() {
        return runtime;
    }

    public int getChunkCount() {
        return chunkCount;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    private List<Cell> takeBatch() {
        List<Cell> cells = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        return cells;
    }

    private void awaitBatches(int maxRunningCount) {
        while (runningBatches.size() > maxRunningCount) {
            Tasks.getResult(runtime, runningBatches.remove());
        }
    }
}
