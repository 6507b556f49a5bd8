package dev.packtable.cluster.storage;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads a sorted local store. Thread-safe. Reads block, see only durable writes, and throw {@link StorageException}. */
public interface StoreReader {
    byte @Nullable [] get(byte[] key);

    /** Visits the entries from {@code start} to {@code end}, exclusive, until {@code visitor} returns false. */
    void scan(byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor);
}
