package dev.packtable.cluster.storage;

/** The highest sequence number that a store has acknowledged, kept apart from that store. Thread-safe. */
public interface Watermark {
    long get();

    /** Blocks until the watermark is durably at least {@code sequence}. */
    void raise(long sequence);
}
