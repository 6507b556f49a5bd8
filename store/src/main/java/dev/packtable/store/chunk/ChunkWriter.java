package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Stores the chunks of one write, in parallel batches. Not thread-safe. They are durable after {@link #flush}. */
public final class ChunkWriter {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int MAX_RUNNING_BATCH_COUNT = 8;

    private final Consumer<List<Cell>> cellWriter;
    private final StoreRuntime runtime;
    private final ByteString writeId;
    private final Counter writtenBytesCounter;
    private final Queue<CompletableFuture<?>> runningBatches = new ArrayDeque<>();
    private List<Cell> batch = new ArrayList<>();
    private int batchBytes;
    private final List<CellKey> keys = new ArrayList<>();
    private final Map<ByteString, CellKey> reusableKeysById = new HashMap<>();
    private final Set<CellKey> reusedKeys = new HashSet<>();
    private long writtenBytes;
    private long reusedBytes;

    ChunkWriter(Consumer<List<Cell>> cellWriter, StoreRuntime runtime, WriteId writeId, Counter writtenBytesCounter) {
        this.cellWriter = cellWriter;
        this.runtime = runtime;
        this.writeId = writeId.toBytes();
        this.writtenBytesCounter = writtenBytesCounter;
    }

    /** Writes a chunk whose row is its ID. */
    public ChunkPointer write(byte[] chunk) {
        return writeCell(ChunkRows.computeId(ByteBuffer.wrap(chunk)), chunk);
    }

    /** Writes a chunk next to the previous ones of {@code sequence}. Requires cluster version 4. */
    public ChunkPointer write(byte[] chunk, ChunkSequence sequence) {
        ByteString row = sequence.createRow(ByteBuffer.wrap(chunk));
        CellKey reusable = reusableKeysById.get(ChunkRows.getId(row));
        if (reusable == null) {
            return writeCell(row, chunk);
        }
        runtime.recordPath(RarePath.CHUNK_REUSED);
        return reuseChunk(new ChunkAddress.Stored(reusable, chunk.length));
    }

    /** Returns a pointer to {@code address}, a chunk of another write for which {@link #canReuse} holds. */
    public ChunkPointer reuseChunk(ChunkAddress.Stored address) {
        reusedKeys.add(address.key());
        reusedBytes += address.size();
        return ChunkPointer.newBuilder()
                .setId(address.key().row())
                .setWriteId(address.key().column())
                .setSize(address.size())
                .build();
    }

    /** A row without a checksum would cost every read a SHA-256. */
    public static boolean canReuse(ChunkAddress.Stored address) {
        return ChunkRows.hasChecksum(address.key().row());
    }

    /** Lets {@link #write(byte[], ChunkSequence)} point to {@code address}, which must be intact, instead of storing an equal chunk. */
    public void allowReuse(ChunkAddress.Stored address) {
        if (canReuse(address)) {
            reusableKeysById.put(address.getId(), address.key());
        }
    }

    /** Returns the cells of other writes that pointers of this one name. */
    public Set<CellKey> getReusedKeys() {
        return Collections.unmodifiableSet(reusedKeys);
    }

    private ChunkPointer writeCell(ByteString row, byte[] chunk) {
        keys.add(new CellKey(row, writeId));
        batch.add(new Cell(keys.getLast(), chunk));
        batchBytes += chunk.length;
        writtenBytes += chunk.length;
        writtenBytesCounter.increment(chunk.length);
        if (batchBytes >= BATCH_BYTES) {
            awaitBatches(MAX_RUNNING_BATCH_COUNT - 1);
            List<Cell> cells = takeBatch();
            runningBatches.add(Tasks.start(runtime, Executors.callable(() -> cellWriter.accept(cells))));
        }
        return ChunkPointer.newBuilder().setId(row).setSize(chunk.length).build();
    }

    /** Splits {@code content} into chunks, and passes each to {@code partWriter}. */
    public List<ChunkPointer> writeParts(ByteBuffer content, Function<byte[], ChunkPointer> partWriter) {
        List<ChunkPointer> parts = new ArrayList<>();
        for (ByteBuffer input = content.duplicate(); input.hasRemaining(); ) {
            byte[] part = new byte[Math.min(input.remaining(), runtime.getThreshold(Threshold.CHUNK_BYTES))];
            input.get(part);
            parts.add(partWriter.apply(part));
        }
        return parts;
    }

    public StoredValue writeValue(ByteString content) {
        return writeValue(content, this::write);
    }

    /** Like {@link #writeValue(ByteString)}, and passes each chunk to {@code partWriter}. */
    public StoredValue writeValue(ByteString content, Function<byte[], ChunkPointer> partWriter) {
        return StoredValue.newBuilder()
                .setWriteId(writeId)
                .addAllParts(writeParts(content.asReadOnlyByteBuffer(), partWriter))
                .build();
    }

    public void flush() {
        if (!batch.isEmpty()) {
            cellWriter.accept(takeBatch());
        }
        awaitBatches(0);
    }

    public StoreRuntime getRuntime() {
        return runtime;
    }

    /** Includes the reused chunks. */
    public int getChunkCount() {
        return keys.size() + reusedKeys.size();
    }

    /** Includes the reused chunks. */
    public long getStoredBytes() {
        return writtenBytes + reusedBytes;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Waits until every running batch has succeeded or failed, and returns the keys of all chunks that may be stored. */
    List<CellKey> abortWrite() {
        runningBatches.forEach(running -> Tasks.join(runtime, running));
        return keys;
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
