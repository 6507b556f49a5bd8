package dev.packtable.cli.admin;

import dev.packtable.store.ProgressListener;
import java.time.Duration;

/** Prints progress to standard error: one line when a phase starts, and then at most one a second. */
final class ProgressPrinter implements ProgressListener {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

    private String lastPhase = "";
    private long lastPrintNanos;

    @Override
    public synchronized void onProgress(String phase, long completedCount, long totalCount) {
        long nowNanos = System.nanoTime();
        if (!phase.equals(lastPhase) || nowNanos - lastPrintNanos >= MIN_INTERVAL.toNanos()) {
            System.err.println("  " + phase + ": " + completedCount + (totalCount > 0 ? "/" + totalCount : ""));
            lastPhase = phase;
            lastPrintNanos = nowNanos;
        }
    }
}
