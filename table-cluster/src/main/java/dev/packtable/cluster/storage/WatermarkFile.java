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
import java.util.List;
import java.util.stream.IntStream;

/**
 * Watermarks in a memory-mapped file, which is itself the first of them. Raising one costs one sync. A value that is too low
 * never causes a false alarm.
 *
 * <p>The file holds the format version and the watermarks, each as 8 big-endian bytes.
 */
public final class WatermarkFile implements Watermark, AutoCloseable {
    private static final long FORMAT_VERSION = 1;
    private static final ValueLayout.OfLong FIELD = ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

    private final FileChannel channel;
    private final List<Watermark> watermarks;

    public WatermarkFile(Path file) throws IOException {
        this(file, 1);
    }

    /** Opens or creates {@code file}, and locks it against other processes. */
    public WatermarkFile(Path file, int watermarkCount) throws IOException {
        int sizeBytes = (1 + watermarkCount) * Long.BYTES;
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new IOException(file + " is locked by another storage node");
            }
            int oldSizeBytes = (int) Math.min(channel.size(), sizeBytes);
            if (oldSizeBytes < sizeBytes) {
                // The mapping would extend the file without allocating its blocks.
                channel.write(
                        ByteBuffer.allocate(sizeBytes)
                                .putLong(0, FORMAT_VERSION)
                                .position(oldSizeBytes),
                        oldSizeBytes);
                channel.force(true);
            }
            MemorySegment fields = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, Arena.ofAuto());
            long version = fields.getAtIndex(FIELD, 0);
            if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version " + version + ", expected " + FORMAT_VERSION);
            }
            fields.force();
            watermarks = IntStream.rangeClosed(1, watermarkCount)
                    .<Watermark>mapToObj(index -> new MappedWatermark(fields, index))
                    .toList();
        } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
            channel.close();
            throw e;
        }
    }

    public List<Watermark> getWatermarks() {
        return watermarks;
    }

    @Override
    public long get() {
        return watermarks.getFirst().get();
    }

    @Override
    public void raise(long sequence) {
        watermarks.getFirst().raise(sequence);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static final class MappedWatermark implements Watermark {
        private final MemorySegment fields;
        private final int index;
        private volatile long syncedSequence;

        MappedWatermark(MemorySegment fields, int index) {
            this.fields = fields;
            this.index = index;
            syncedSequence = fields.getAtIndex(FIELD, index);
        }

        @Override
        public long get() {
            return syncedSequence;
        }

        @Override
        public synchronized void raise(long sequence) {
            if (sequence > get()) {
                fields.setAtIndex(FIELD, index, sequence);
                fields.force();
                syncedSequence = sequence;
            }
        }
    }
}
