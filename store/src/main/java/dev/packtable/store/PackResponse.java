package dev.packtable.store;

import java.io.IOException;
import java.io.OutputStream;

/** A planned answer to a fetch. Not thread-safe. Holds no resources until it is written. */
public interface PackResponse {
    ShallowUpdate getShallowUpdate();

    int getObjectCount();

    /** Returns the approximate stored size of the objects, without reading them. */
    long getEstimatedBytes();

    /** Returns the approximate heap of a running {@link #writeTo}: buffers, prefetched chunks, the plan and the offsets. */
    default long estimateHeapBytes() {
        return (1 << 20) + Math.min(getEstimatedBytes(), 6 << 20) + getObjectCount();
    }

    /**
     * Streams the pack, from header to trailer. Writes range from a few bytes to a whole chunk, so {@code output} should
     * buffer. Blocking in {@code output} is backpressure, and an exception from it ends the prefetch.
     */
    void writeTo(OutputStream output) throws IOException;
}
