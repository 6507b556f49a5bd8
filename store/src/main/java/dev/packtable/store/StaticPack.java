package dev.packtable.store;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;

/** A self-contained pack whose bytes are the same in every process. Immutable and thread-safe. */
public interface StaticPack {
    /** {@code remainderPlanner} is like {@link Repository#planPack}, and omits the objects of {@code pack}. */
    record Offer(StaticPack pack, Supplier<PackResponse> remainderPlanner) {}

    /** Returns the argument of {@link Repository#findStaticPack}: the pool and the hash. It is the same for all forks. */
    String getName();

    /** Returns the pack's trailer. */
    ObjectId getHash();

    long getSizeBytes();

    /** Returns the approximate heap of a running {@link #writeRange} of {@code sizeBytes}. */
    long estimateHeapBytes(long sizeBytes);

    /**
     * Streams the bytes from offset {@code start} to {@code end}, which is exclusive.
     *
     * @throws StaleSnapshotException if some of those bytes are no longer stored
     */
    void writeRange(OutputStream output, long start, long end) throws IOException;
}
