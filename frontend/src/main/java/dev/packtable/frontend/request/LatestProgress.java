package dev.packtable.frontend.request;

import dev.packtable.store.ProgressListener;

/** Keeps the store's last progress report, for a heartbeat to send. Thread-safe. */
public final class LatestProgress implements ProgressListener {
    /** {@code totalCount} is not positive if it is unknown. */
    public record Report(String phase, long completedCount, long totalCount) {}

    private volatile Report report;

    public LatestProgress(String initialPhase) {
        report = new Report(initialPhase, 0, 0);
    }

    @Override
    public void onProgress(String phase, long completedCount, long totalCount) {
        report = new Report(phase, completedCount, totalCount);
    }

    public Report getReport() {
        return report;
    }
}
