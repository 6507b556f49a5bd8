package dev.packtable.store.format;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RequestCpu;
import java.nio.ByteBuffer;

/** Computes object IDs. Thread-safe. */
@FunctionalInterface
public interface ObjectHasher {
    /** Uses the processor's SHA instructions, and does not detect SHA-1 collision attacks. */
    ObjectHasher DEFAULT =
            (format, type, content) -> RequestCpu.compute(content.remaining(), () -> format.computeId(type, content));

    ObjectId computeId(ObjectFormat format, int type, ByteBuffer content);
}
