package dev.packtable.store.pack;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/** Consecutive bytes of a pack. */
sealed interface PackPart {
    /** Bytes that are in memory. */
    record Loaded(ByteBuffer bytes) implements PackPart {}

    /** Bytes that are produced only when they are due, which bounds the memory of the prefetch. */
    record Deferred(Supplier<List<ByteBuffer>> loader) implements PackPart {}
}
