package dev.packtable.store.format;

import dev.packtable.store.RequestCpu;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** The zlib stream of a pack entry, which holds an object's content or a delta. */
public record Payload(ByteBuffer deflated, int inflatedSize) {
    private static final int MAX_IDLE_DEFLATER_COUNT = 16;
    private static final Queue<Inflater> IDLE_INFLATERS = new ConcurrentLinkedQueue<>();
    private static final Map<Integer, Queue<Deflater>> IDLE_DEFLATERS = new ConcurrentHashMap<>();

    public static Payload deflate(ByteBuffer content, ScratchSpace scratch) {
        return deflate(content, Deflater.DEFAULT_COMPRESSION, scratch);
    }

    public static Payload deflate(ByteBuffer content, int level, ScratchSpace scratch) {
        return RequestCpu.compute(content.remaining(), () -> runDeflater(content, level, scratch));
    }

    private static Payload runDeflater(ByteBuffer content, int level, ScratchSpace scratch) {
        int size = content.remaining();
        // More than zlib's compressBound.
        ByteBuffer output = scratch.allocate(size + (size >> 10) + 64);
        Queue<Deflater> idleDeflaters =
                IDLE_DEFLATERS.computeIfAbsent(level, _ -> new ArrayBlockingQueue<>(MAX_IDLE_DEFLATER_COUNT));
        Deflater deflater = Objects.requireNonNullElseGet(idleDeflaters.poll(), () -> new Deflater(level));
        deflater.setInput(content.duplicate());
        deflater.finish();
        while (!deflater.finished()) {
            deflater.deflate(output);
        }
        deflater.reset();
        if (!idleDeflaters.offer(deflater)) {
            deflater.close();
        }
        return new Payload(output.flip(), size);
    }

    /** Returns the pack entry that consists of {@code header} and this payload. */
    public byte[] toEntry(EntryHeader header) {
        ByteBuffer headerBytes = header.encode();
        return ByteBuffer.allocate(headerBytes.remaining() + deflated.remaining())
                .put(headerBytes)
                .put(deflated.duplicate())
                .array();
    }

    /** Inflates a stream that was validated when it was pushed. */
    public ByteBuffer inflate(ScratchSpace scratch) {
        return RequestCpu.compute(Math.max(inflatedSize, deflated.remaining()), () -> runInflater(scratch));
    }

    private ByteBuffer runInflater(ScratchSpace scratch) {
        ByteBuffer output = scratch.allocate(inflatedSize);
        Inflater inflater = Objects.requireNonNullElseGet(IDLE_INFLATERS.poll(), Inflater::new);
        try {
            inflater.setInput(deflated.duplicate());
            while (output.hasRemaining()) {
                if (inflater.inflate(output) == 0) {
                    throw new DataFormatException("the stream ends after " + output.position() + " bytes");
                }
            }
            return output.flip();
        } catch (DataFormatException e) {
            throw new IllegalStateException("cannot inflate a payload of " + inflatedSize + " bytes", e);
        } finally {
            inflater.reset();
            IDLE_INFLATERS.add(inflater);
        }
    }
}
