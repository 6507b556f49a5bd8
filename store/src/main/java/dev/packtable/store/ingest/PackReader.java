package dev.packtable.store.ingest;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.zip.DataFormatException;

/**
 * Reads the bytes and zlib streams of an incoming pack in order. Not thread-safe.
 *
 * <p>Only inflating an entry shows where the next one starts. For a large pack, workers therefore search the blocks ahead
 * for streams, and the reader inflates only those that they missed.
 */
final class PackReader implements AutoCloseable {

    private static final int READ_AHEAD_BLOCK_BYTES = 500 << 10;
    private static final int BLOCK_BYTES = 16 << 10;

    private final StoreRuntime runtime;
    private final Semaphore readAheadPermits;
    private final PackReceiver receiver;
    private final boolean isReadingAhead;
    private final ZlibScanner zlib = new ZlibScanner();
    private final Queue<CompletableFuture<Block>> nextBlocks = new ArrayDeque<>();
    private Block block = new Block(ByteBuffer.allocate(0), Int2ObjectMaps.emptyMap());
    private long blockOffset;

    PackReader(StoreRuntime runtime, Semaphore readAheadPermits, PackReceiver receiver, long objectCount) {
        this.readAheadPermits = readAheadPermits;
        this.runtime = runtime;
        this.receiver = receiver;
        isReadingAhead =
                runtime.exceeds(Threshold.SERIAL_SCAN_OBJECT_COUNT, objectCount) && readAheadPermits.tryAcquire();
    }

    /** Returns the offset of the next byte in the spool. */
    long getOffset() {
        return blockOffset + block.bytes().position();
    }

    byte readByte() {
        return fillIfEmpty().get();
    }

    ZlibStream readStream(int declaredSize) throws DataFormatException {
        ByteBuffer bytes = fillIfEmpty();
        ZlibStream stream = block.streams().get(bytes.position());
        if (stream == null) {
            stream = zlib.scanStream(this::fillIfEmpty, declaredSize);
        } else {
            bytes.position(bytes.position() + (int) stream.deflatedSize());
        }
        if (stream.inflatedSize() != declaredSize) {
            throw ZlibScanner.createSizeError(declaredSize);
        }
        return stream;
    }

    void checkTrailer() {
        for (int i = 0; i < receiver.getTrailerLength(); i++) {
            readByte();
        }
        if (!receiver.hasValidTrailer()
                || block.bytes().hasRemaining()
                || readNextBlock().bytes().hasRemaining()) {
            throw new InvalidRequestException(
                    "the pack's trailer does not match its checksum: the pack is corrupt, or its object count is wrong");
        }
    }

    @Override
    public void close() {
        zlib.close();
        if (isReadingAhead) {
            readAheadPermits.release();
        }
    }

    private ByteBuffer fillIfEmpty() {
        if (!block.bytes().hasRemaining()) {
            blockOffset = getOffset();
            block = readNextBlock();
            if (!block.bytes().hasRemaining()) {
                throw new InvalidRequestException("the pack is truncated, or its object count is wrong");
            }
        }
        return block.bytes();
    }

    private Block readNextBlock() {
        try {
            while (isReadingAhead
                    && nextBlocks.size() <= runtime.getWorkerCount()
                    && (nextBlocks.isEmpty() || receiver.hasAvailableInput())) {
                ByteBuffer bytes = receiver.readBlock(READ_AHEAD_BLOCK_BYTES, READ_AHEAD_BLOCK_BYTES);
                if (!bytes.hasRemaining()) {
                    break;
                }
                nextBlocks.add(Tasks.start(runtime, () -> new Block(bytes, ZlibScanner.findStreams(bytes))));
            }
            return nextBlocks.isEmpty()
                    ? new Block(receiver.readBlock(1, BLOCK_BYTES), Int2ObjectMaps.emptyMap())
                    : Tasks.getResult(runtime, nextBlocks.remove());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Block(ByteBuffer bytes, Int2ObjectMap<ZlibStream> streams) {}
}
