package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.support.Parallel;
import dev.packtable.store.support.Tasks;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.zip.DataFormatException;

/**
 * Reads the bytes and zlib streams of an incoming pack in order. Not thread-safe.
 *
 * <p>Only inflating an entry shows where the next one starts. For a large pack, workers therefore search the blocks ahead
 * for streams, and the reader inflates only those that they missed.
 */
final class PackReader implements AutoCloseable {
    private static final int MIN_READ_AHEAD_OBJECT_COUNT = 10_000;
    private static final int READ_AHEAD_BLOCK_BYTES = 500 << 10;
    private static final int BLOCK_BYTES = 16 << 10;

    /** Bounds the memory of the blocks. One reader already uses every core. */
    private static final Semaphore READ_AHEAD_PERMITS = new Semaphore(2);

    private final PackReceiver receiver;
    private final boolean isReadingAhead;
    private final ZlibScanner zlib = new ZlibScanner();
    private final Queue<Future<Block>> nextBlocks = new ArrayDeque<>();
    private Block block = new Block(ByteBuffer.allocate(0), Int2ObjectMaps.emptyMap());
    private long blockOffset;

    PackReader(PackReceiver receiver, long objectCount) {
        this.receiver = receiver;
        isReadingAhead = objectCount >= MIN_READ_AHEAD_OBJECT_COUNT && READ_AHEAD_PERMITS.tryAcquire();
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
        for (int i = 0; i < OBJECT_ID_LENGTH; i++) {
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
            READ_AHEAD_PERMITS.release();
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
            while (isReadingAhead && nextBlocks.size() <= Parallel.CPU_WORKER_COUNT) {
                ByteBuffer bytes = receiver.readBlock(READ_AHEAD_BLOCK_BYTES, READ_AHEAD_BLOCK_BYTES);
                if (!bytes.hasRemaining()) {
                    break;
                }
                nextBlocks.add(Tasks.start(() -> new Block(bytes, ZlibScanner.findStreams(bytes))));
            }
            return nextBlocks.isEmpty()
                    ? new Block(receiver.readBlock(1, BLOCK_BYTES), Int2ObjectMaps.emptyMap())
                    : Tasks.getResult(nextBlocks.remove());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Block(ByteBuffer bytes, Int2ObjectMap<ZlibStream> streams) {}
}
