package dev.packtable.store.support;

import dev.packtable.store.RequestScope;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** Buffers of any size in bounded heap: a large one is a mapping of an unlinked file. Thread-safe. */
public final class ScratchSpace {
    /** The largest buffer that is allocated on the heap. */
    public static final int MAX_HEAP_BUFFER_BYTES = 2 << 20;

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);
    private static final long COLLECTION_INTERVAL_BYTES = 2L << 30;

    private final Path directory;
    private final StoreRuntime runtime;
    private final AtomicLong mappedBytes = new AtomicLong();

    public ScratchSpace(Path directory, StoreRuntime runtime) {
        this.runtime = runtime;
        try {
            this.directory = Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the scratch directory " + directory, e);
        }
    }

    public StoreRuntime getRuntime() {
        return runtime;
    }

    /** Returns how many bytes of buffers one worker may keep for reuse. */
    public long getWorkerCacheBytes() {
        return Math.min(64 << 20, runtime.getHeapBytes() / 8 / runtime.getWorkerCount());
    }

    public ByteBuffer allocate(int size) {
        if (size <= MAX_HEAP_BUFFER_BYTES && RequestScope.tryReserveBuffers(size)) {
            return ByteBuffer.allocate(size);
        }
        if (mappedBytes.addAndGet(size) > COLLECTION_INTERVAL_BYTES) {
            freeUnusedBuffers();
        }
        try (FileChannel file = createFile()) {
            // On a full disk, a store into a mapped hole kills the process, whereas a write only fails.
            while (file.position() < size) {
                file.write(ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), size - file.position())));
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, size);
        } catch (IOException e) {
            freeUnusedBuffers();
            throw wrapFailure(e);
        }
    }

    /** Only the garbage collector unmaps buffers, and their disk space puts no pressure on the heap. */
    private void freeUnusedBuffers() {
        mappedBytes.set(0);
        System.gc();
    }

    /** Opens an empty file that disappears when it is closed and unmapped, or when the process dies. */
    public FileChannel createFile() throws IOException {
        return FileChannel.open(
                directory.resolve(Long.toHexString(runtime.getRandom().nextLong())),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    public static UnavailableException wrapFailure(IOException cause) {
        return new UnavailableException("the server cannot write to its scratch directory", cause);
    }

    /** Returns the content of {@code buffer}, without a copy if it covers a whole heap array. */
    @SuppressWarnings("ByteBufferBackingArray") // the length check implies a zero array offset
    public static byte[] toArray(ByteBuffer buffer) {
        if (buffer.hasArray() && buffer.array().length == buffer.remaining()) {
            return buffer.array();
        }
        RequestScope.reserveBuffers(buffer.remaining());
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }
}
