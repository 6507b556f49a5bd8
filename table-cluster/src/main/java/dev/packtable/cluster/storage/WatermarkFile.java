package dev.packtable.cluster.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A {@link Watermark} in a memory-mapped file. Raising it costs one sync. A value that is too low never causes a false alarm.
 *
 * <p>The file holds the format version and the watermark, each as 8 big-endian bytes.
 */
public final class WatermarkFile implements Watermark, AutoCloseable {
    private static final long FORMAT_VERSION = 1;
    private static final ValueLayout.OfLong FIELD = ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

    private final FileChannel channel;
    private final MemorySegment fields;
    private volatile long syncedSequence;

    /** Opens or creates {@code file}, and locks it against other processes. */
    public WatermarkFile(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new IOException(file + " is locked by another storage node");
            }
            if (channel.size() == 0) {
                channel.write(ByteBuffer.allocate(2 * Long.BYTES).putLong(0, FORMAT_VERSION));
                channel.force(true);
            }
            fields = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES, Arena.ofAuto());
            long version = fields.getAtIndex(FIELD, 0);
            if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version " + version + ", expected " + FORMAT_VERSION);
            }
            fields.force();
            syncedSequence = fields.getAtIndex(FIELD, 1);
        } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public long get() {
        return syncedSequence;
    }

    @Override
    public synchronized void raise(long sequence) {
        if (sequence > get()) {
            fields.setAtIndex(FIELD, 1, sequence);
            fields.force();
            syncedSequence = sequence;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
