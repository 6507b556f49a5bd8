package dev.packtable.cluster.storage;

/** The entries of a store at one instant. It keeps overwritten entries on the disk until it is closed. */
public interface StoreView extends StoreReader, AutoCloseable {
    /** Waits for a read in progress. Later reads throw {@link IllegalStateException}. */
    @Override
    void close();
}
