package dev.packtable.cluster.storage;

/** The highest sequence number that a store has acknowledged, kept apart from that store. Thread-safe. */
public interface Watermark {
    long get();

    /** Does nothing if the watermark is already at least {@code sequence}. */
    void raise(long sequence);
}
