package dev.packtable.store.chunk;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Reuses the arrays of streamed chunks. Thread-safe. An array that is never recycled is ordinary garbage. */
final class ChunkArrays {
    /** A chunk that would fill less of a pooled array gets an array of its own size. */
    private static final int MAX_ARRAY_BYTES_PER_CHUNK_BYTE = 8;

    private final int arrayBytes;
    private final long maxFreeCount;

    /** A stack, so that the next array is the one that is still in the CPU's cache. */
    private final Deque<byte[]> freeArrays = new ArrayDeque<>();

    ChunkArrays(int arrayBytes, long maxFreeBytes) {
        this.arrayBytes = arrayBytes;
        maxFreeCount = maxFreeBytes / arrayBytes;
    }

    /** Returns an array of at least {@code sizeBytes}, which can hold the bytes of an earlier chunk. */
    byte[] allocate(int sizeBytes) {
        if (sizeBytes > arrayBytes || sizeBytes < arrayBytes / MAX_ARRAY_BYTES_PER_CHUNK_BYTE) {
            return new byte[sizeBytes];
        }
        byte[] array = takeFreeArray();
        return array != null ? array : new byte[arrayBytes];
    }

    synchronized void recycle(byte[] array) {
        if (array.length == arrayBytes && freeArrays.size() < maxFreeCount) {
            freeArrays.push(array);
        }
    }

    private synchronized byte @Nullable [] takeFreeArray() {
        return freeArrays.poll();
    }
}
