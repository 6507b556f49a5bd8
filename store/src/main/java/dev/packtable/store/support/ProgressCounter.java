package dev.packtable.store.support;

import dev.packtable.store.ProgressListener;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the items of one phase, and reports every so many and the last. Thread-safe. */
public final class ProgressCounter {
    private static final int REPORT_INTERVAL = 256;

    private final ProgressListener listener;
    private final String phase;
    private final long totalCount;
    private final AtomicLong completedCount = new AtomicLong();

    public ProgressCounter(ProgressListener listener, String phase, long totalCount) {
        this.listener = listener;
        this.phase = phase;
        this.totalCount = totalCount;
    }

    public void increment() {
        long count = completedCount.incrementAndGet();
        if (count % REPORT_INTERVAL == 0 || count == totalCount) {
            listener.onProgress(phase, count, totalCount);
        }
    }
}
