package dev.packtable.store.ingest;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Finds the ends of zlib streams by inflating them. Not thread-safe. */
final class ZlibScanner implements AutoCloseable {
    private static final int PREFIX_BYTES = 16;
    private static final int OUTPUT_BYTES = 16 << 10;

    /** The first byte of a stream with the default window size. */
    private static final byte DEFLATE_METHOD = 0x78;

    private static final int HEADER_CHECK_DIVISOR = 31;

    /** Bounds the bytes that a search reads and inflates, per byte of its block. */
    private static final int MAX_SEARCH_COST_RATIO = 32;

    private static final int MAX_FOUND_STREAM_COUNT = 8192;

    private final Inflater inflater = new Inflater();
    private final byte[] output = new byte[OUTPUT_BYTES];

    /**
     * Returns streams that lie within {@code block}, by offset, without knowing where the pack's entries start. It can
     * miss a stream, and can find one that is only part of another's data.
     */
    static Int2ObjectMap<ZlibStream> findStreams(ByteBuffer block) {
        Int2ObjectMap<ZlibStream> streams = new Int2ObjectOpenHashMap<>();
        try (ZlibScanner scanner = new ZlibScanner()) {
            long budget = (long) MAX_SEARCH_COST_RATIO * block.limit();
            for (int offset = 0;
                    offset < block.limit() - 1 && budget > 0 && streams.size() < MAX_FOUND_STREAM_COUNT;
                    offset++) {
                if (block.get(offset) == DEFLATE_METHOD && block.getShort(offset) % HEADER_CHECK_DIVISOR == 0) {
                    ByteBuffer candidate = block.duplicate().position(offset);
                    try {
                        streams.put(offset, scanner.scanStream(() -> candidate, budget));
                        offset = candidate.position() - 1;
                    } catch (DataFormatException expected) {
                        // The bytes only resemble a header, or the stream continues in the next block.
                    }
                    budget -= scanner.inflater.getBytesRead() + scanner.inflater.getBytesWritten();
                }
            }
        }
        return streams;
    }

    /** Consumes one stream from the buffers that {@code input} returns. An empty buffer is the end of the input. */
    ZlibStream scanStream(Supplier<ByteBuffer> input, long maxInflatedSize) throws DataFormatException {
        inflater.reset();
        while (!inflater.finished()) {
            if (inflater.needsInput()) {
                inflater.setInput(input.get());
            }
            if (inflater.needsInput() || inflater.needsDictionary()) {
                throw new DataFormatException("it is truncated, or needs a dictionary");
            }
            int start = getPrefixLength();
            inflater.inflate(output, start, output.length - start);
            if (inflater.getBytesWritten() > maxInflatedSize) {
                throw createSizeError(maxInflatedSize);
            }
        }
        return new ZlibStream(
                inflater.getBytesRead(),
                inflater.getBytesWritten(),
                ByteBuffer.wrap(Arrays.copyOf(output, getPrefixLength())));
    }

    static DataFormatException createSizeError(long declaredSize) {
        return new DataFormatException("an entry does not inflate to its declared size of " + declaredSize + " bytes");
    }

    @Override
    public void close() {
        inflater.close();
    }

    private int getPrefixLength() {
        return (int) Math.min(inflater.getBytesWritten(), PREFIX_BYTES);
    }
}
