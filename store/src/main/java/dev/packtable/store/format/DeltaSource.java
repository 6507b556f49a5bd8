package dev.packtable.store.format;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Pack entries under integer keys. Thread-safe, unless only one {@link ContentReader} uses it. */
public interface DeltaSource {
    /** The base key of an entry that is not a delta. */
    int NO_BASE = -1;

    Entry getEntry(int key);

    /** Returns the object's content if that needs no walk of this source's delta chain, or else null. */
    @Nullable
    ByteBuffer findContent(int key);

    /** Offers a resolved object to this source, which may return it from {@link #findContent} later. */
    default void offerContent(int key, ByteBuffer content) {}

    /** An object's content, or a delta against {@code baseKey}. */
    record Entry(int baseKey, Payload payload) {}
}
