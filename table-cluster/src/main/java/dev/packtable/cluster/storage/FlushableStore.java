package dev.packtable.cluster.storage;

/** The store beneath a {@link SequencedStore}. */
public interface FlushableStore extends KeyValueStore {
    /** Blocks until {@code batch} and earlier writes are in other files than any later write. No write may be pending. */
    void writeAndFlush(Batch batch);
}
