package dev.packtable.store.support;

import dev.packtable.store.RequestMemory;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;

/** Buffers of any size in bounded heap: a large one is a mapping of an unlinked file. Thread-safe. */
public final class ScratchSpace {
    /** The largest buffer that is allocated on the heap. */
    public static final int MAX_HEAP_BUFFER_BYTES = 2 << 20;

    /** Sorts a {@code long} in an even number of passes, so that the result ends in the original array. */
    private static final int RADIX_BITS = 11;

    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);
    private static final long MIN_COLLECTION_INTERVAL_BYTES = 128L << 20;
    private static final long MAX_COLLECTION_INTERVAL_BYTES = 2L << 30;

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
        return size <= MAX_HEAP_BUFFER_BYTES && RequestMemory.tryReserveBuffers(size)
                ? ByteBuffer.allocate(size)
                : mapFile(size);
    }

    /** Returns a zeroed array in native byte order. Its heap is covered by the caller's {@link MemoryBudget} reservation. */
    public ByteBuffer allocateBytes(int count) {
        return (isHeapArray(count) ? ByteBuffer.allocate(count) : mapFile(count)).order(ByteOrder.nativeOrder());
    }

    /** Like {@link #allocateBytes}. */
    public IntBuffer allocateInts(int count) {
        int size = Math.multiplyExact(count, Integer.BYTES);
        return isHeapArray(size)
                ? IntBuffer.allocate(count)
                : allocateBytes(size).asIntBuffer();
    }

    /** Returns an array whose element {@code i} is {@code generator.applyAsInt(i)}. */
    public IntBuffer allocateInts(int count, IntUnaryOperator generator) {
        IntBuffer array = allocateInts(count);
        for (int i = 0; i < count; i++) {
            array.put(i, generator.applyAsInt(i));
        }
        return array;
    }

    /** Like {@link #allocateBytes}. */
    public LongBuffer allocateLongs(int count) {
        int size = Math.multiplyExact(count, Long.BYTES);
        return isHeapArray(size)
                ? LongBuffer.allocate(count)
                : allocateBytes(size).asLongBuffer();
    }

    /** Sorts the elements below the limit of {@code array}. A file is radix-sorted, which accesses it in sequential runs. */
    public void sortLongs(LongBuffer array) {
        if (array.hasArray()) {
            Arrays.parallelSort(array.array(), array.arrayOffset(), array.arrayOffset() + array.limit());
            return;
        }
        LongBuffer temporary = allocateLongs(array.limit());
        for (int shift = 0; shift < Long.SIZE; shift += 2 * RADIX_BITS) {
            sortByDigit(array, temporary, shift);
            sortByDigit(temporary, array, shift + RADIX_BITS);
        }
    }

    private static void sortByDigit(LongBuffer input, LongBuffer output, int shift) {
        int[] offsets = new int[(1 << RADIX_BITS) + 1];
        for (int i = 0; i < input.limit(); i++) {
            offsets[getDigit(input.get(i), shift) + 1]++;
        }
        for (int digit = 1; digit < offsets.length; digit++) {
            offsets[digit] += offsets[digit - 1];
        }
        for (int i = 0; i < input.limit(); i++) {
            long element = input.get(i);
            output.put(offsets[getDigit(element, shift)]++, element);
        }
    }

    private static int getDigit(long element, int shift) {
        return (int) ((element ^ Long.MIN_VALUE) >>> shift) & ((1 << RADIX_BITS) - 1);
    }

    private boolean isHeapArray(int size) {
        return !runtime.exceeds(Threshold.HEAP_ARRAY_BYTES, size);
    }

    private ByteBuffer mapFile(int size) {
        if (mappedBytes.addAndGet(size) > getCollectionIntervalBytes()) {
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

    /** An unreachable buffer is resident until it is unmapped, so those must fit the memory that the process leaves unused. */
    private long getCollectionIntervalBytes() {
        return Math.clamp(runtime.getHeapBytes() / 4, MIN_COLLECTION_INTERVAL_BYTES, MAX_COLLECTION_INTERVAL_BYTES);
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
        RequestMemory.reserveBuffers(buffer.remaining());
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }
}
