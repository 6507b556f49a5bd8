package dev.packtable.cluster.storage;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.runtime.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A sorted local store. Thread-safe. */
public interface KeyValueStore extends StoreReader {
    /** Receives the entries that match one of several prefixes. */
    interface PrefixVisitor {
        void visit(int prefixIndex, byte[] key, byte[] value);
    }

    /** Copies nothing. */
    StoreView openView();

    /** Visits the entries that start with each of {@code prefixes} in turn. */
    void scanPrefixes(List<ByteString> prefixes, PrefixVisitor visitor);

    /** Batches become durable in the order of the calls. Once one has failed, all later ones fail. */
    CompletableFuture<Done> write(Batch batch);

    long estimateBytes(byte[] start, byte[] end);

    /**
     * Adds {@code deletedBytes} to the size of the entries that were deleted. Once that exceeds {@code maxGarbageRatio} of
     * the store, their space is freed in the background.
     */
    void reclaimSpace(long deletedBytes, double maxGarbageRatio);
}
