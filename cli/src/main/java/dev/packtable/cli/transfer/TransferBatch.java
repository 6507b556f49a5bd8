package dev.packtable.cli.transfer;

import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Prints the progress of many transfers, and counts their failures. Thread-safe. One failure does not stop the others. */
public final class TransferBatch implements AutoCloseable {
    private static final long REPORT_INTERVAL_SECONDS = 10;

    private final int totalCount;
    private final Set<String> runningLabels = new ConcurrentSkipListSet<>();
    private final Future<?> reporter = ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(
                    this::printRunning, REPORT_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS, TimeUnit.SECONDS);
    private int finishedCount;
    private int failedCount;

    /** {@code totalCount} is the expected number of repositories. */
    public TransferBatch(int totalCount) {
        this.totalCount = totalCount;
    }

    /** Runs the transfer of one repository, and prints its summary or its failure. Returns whether it succeeded. */
    public boolean runTransfer(String label, Jobs.Job<String> transfer) throws InterruptedException {
        return runTransfer(label, 1, transfer);
    }

    /** Runs a transfer that counts as {@code repositoryCount} repositories. */
    public boolean runTransfer(String label, int repositoryCount, Jobs.Job<String> transfer)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        runningLabels.add(label);
        try {
            String summary = transfer.run();
            printResult(
                    label,
                    repositoryCount,
                    String.format(Locale.ROOT, "%s (%.1f s)", summary, (System.nanoTime() - startNanos) / 1e9));
            return true;
        } catch (IOException | RuntimeException e) {
            reportFailure(label, repositoryCount, e);
            return false;
        } finally {
            runningLabels.remove(label);
        }
    }

    public synchronized void reportFailure(String label, int repositoryCount, Exception failure) {
        failedCount += repositoryCount;
        printResult(
                label,
                repositoryCount,
                "failed: " + (failure instanceof CommandException ? failure.getMessage() : failure));
    }

    public synchronized void throwIfAnyFailed(String advice) {
        if (failedCount > 0) {
            throw new CommandException(failedCount + " of " + totalCount + " repositories failed; " + advice);
        }
    }

    @Override
    public void close() {
        reporter.cancel(false);
    }

    private synchronized void printResult(String label, int repositoryCount, String summary) {
        finishedCount += repositoryCount;
        System.out.println(formatCounts() + label + ": " + summary);
    }

    private synchronized void printRunning() {
        System.err.println(formatCounts() + "in progress: " + String.join(", ", runningLabels));
    }

    private String formatCounts() {
        return "[" + finishedCount + "/" + Math.max(finishedCount, totalCount) + "] ";
    }
}
