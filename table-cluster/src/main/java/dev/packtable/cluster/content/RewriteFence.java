package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps the rewrite of a cell from undoing its concurrent delete. Thread-safe, for one rewrite at a time. */
final class RewriteFence {
    private final KeyValueStore store;
    private final NavigableSet<byte[]> rewritableKeys = new TreeSet<>(Arrays::compareUnsigned);

    RewriteFence(KeyValueStore store) {
        this.store = store;
    }

    /** Blocks until all earlier deletes are visible. The caller then reads the cells, and calls {@link #commitRewrite}. */
    void beginRewrite(List<ByteString> cellKeys) {
        synchronized (this) {
            rewritableKeys.clear();
            for (ByteString key : cellKeys) {
                rewritableKeys.add(key.toByteArray());
                rewritableKeys.add(CellStore.toLocationKey(key.toByteArray()));
            }
        }
        store.write(new Batch()).join();
    }

    /** Writes the puts of {@code batch} whose keys have not been deleted since {@link #beginRewrite}. */
    synchronized CompletableFuture<Done> commitRewrite(Batch batch) {
        batch.getChanges().removeIf(change -> change instanceof Batch.Put put && !rewritableKeys.contains(put.key()));
        rewritableKeys.clear();
        return store.write(batch);
    }

    /** Passes {@code batch} to {@code writer}, which must not block. Every batch that deletes cells takes this path. */
    synchronized CompletableFuture<Done> submitBatch(Batch batch, Function<Batch, CompletableFuture<Done>> writer) {
        if (!rewritableKeys.isEmpty()) {
            for (Batch.Change change : batch.getChanges()) {
                if (change instanceof Batch.Delete delete) {
                    rewritableKeys.remove(delete.key());
                } else if (change instanceof Batch.DeleteRange range) {
                    rewritableKeys.subSet(range.start(), range.end()).clear();
                }
            }
        }
        return writer.apply(batch);
    }
}
