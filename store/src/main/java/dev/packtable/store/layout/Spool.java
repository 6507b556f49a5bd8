package dev.packtable.store.layout;

import dev.packtable.store.support.ScratchSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Bytes that are appended by one thread, sealed, and then read by any. Moves to a scratch file when it grows. */
public final class Spool implements AutoCloseable {
    /** Small, because a slow upload holds it for long. */
    private static final int MAX_BUFFER_BYTES = 128 << 10;

    private final ScratchSpace scratch;
    private final CRC32C checksum = new CRC32C();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long size;
    private @Nullable FileChannel file;
    private @Nullable Arena mapping;
    private MemorySegment content = MemorySegment.NULL;

    Spool(ScratchSpace scratch) {
        this.scratch = scratch;
    }

    /** Returns another, empty spool in the same scratch space. */
    public Spool createSibling() {
        return new Spool(scratch);
    }

    public long getSize() {
        return size;
    }

    public void append(ByteBuffer bytes) {
        size += bytes.remaining();
        checksum.update(bytes.duplicate());
        if (bytes.remaining() > buffer.remaining() && buffer.capacity() < MAX_BUFFER_BYTES) {
            buffer = ByteBuffer.allocate((int) Math.min(MAX_BUFFER_BYTES, 2 * size))
                    .put(buffer.flip());
        }
        if (bytes.remaining() <= buffer.remaining()) {
            buffer.put(bytes.duplicate());
        } else {
            writeToFile(buffer.flip());
            writeToFile(bytes.duplicate());
            buffer.clear();
        }
    }

    public void seal() {
        if (file == null) {
            content = MemorySegment.ofBuffer(buffer.flip());
            return;
        }
        writeToFile(buffer.flip());
        mapping = Arena.ofShared();
        try {
            content = file.map(FileChannel.MapMode.READ_ONLY, 0, size, mapping);
        } catch (IOException e) {
            throw ScratchSpace.wrapFailure(e);
        }
    }

    /** Throws if the sealed content is no longer what was appended. */
    void verifyChecksum() {
        CRC32C actual = new CRC32C();
        for (long offset = 0; offset < size; offset += ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
            actual.update(slice(offset, (int) Math.min(ScratchSpace.MAX_HEAP_BUFFER_BYTES, size - offset)));
        }
        if (actual.getValue() != checksum.getValue()) {
            throw new IllegalStateException("a spool of " + size + " bytes fails its checksum; check the scratch disk");
        }
    }

    public ByteBuffer slice(long offset, int length) {
        return content.asSlice(offset, length).asByteBuffer();
    }

    @Override
    public void close() {
        try (FileChannel _ = file;
                Arena _ = mapping) {
            content = MemorySegment.NULL;
        } catch (IOException e) {
            throw ScratchSpace.wrapFailure(e);
        }
    }

    private void writeToFile(ByteBuffer bytes) {
        try {
            if (file == null) {
                file = scratch.createFile();
            }
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
        } catch (IOException e) {
            throw ScratchSpace.wrapFailure(e);
        }
    }
}
