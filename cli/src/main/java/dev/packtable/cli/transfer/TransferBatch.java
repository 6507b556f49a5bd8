package dev.packtable.cli.transfer;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs one transfer per repository, a bounded number at a time. One failure does not stop the others. */
final class TransferBatch {
    private static final int MAX_JOB_COUNT = 256;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private final int totalCount;
    private final int jobCount;
    private final Set<String> runningNames = new ConcurrentSkipListSet<>();
    private final Set<RepositoryName> failedNames = ConcurrentHashMap.newKeySet();
    private int finishedCount;

    interface Transfer {
        /** Returns a summary of what was done. */
        String run(RepositoryName name) throws IOException, InterruptedException;
    }

    TransferBatch(int totalCount, int jobCount) {
        if (jobCount < 1 || jobCount > MAX_JOB_COUNT) {
            throw new CommandException("--jobs must be from 1 to " + MAX_JOB_COUNT + ", not " + jobCount);
        }
        this.totalCount = totalCount;
        this.jobCount = jobCount;
    }

    /** Returns when {@code transfer} has run for all {@code names}. */
    void runTransfers(Collection<RepositoryName> names, Transfer transfer) throws InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
            names.forEach(name -> executor.execute(() -> runTransfer(name, transfer)));
            executor.shutdown();
            while (!executor.awaitTermination(REPORT_INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
                System.err.println("in progress: " + String.join(", ", runningNames));
            }
        }
    }

    private void runTransfer(RepositoryName name, Transfer transfer) {
        long startNanos = System.nanoTime();
        runningNames.add(name.value());
        String summary;
        try {
            summary = transfer.run(name);
        } catch (IOException | InterruptedException | RuntimeException e) {
            failedNames.add(name);
            summary = "failed: " + (e instanceof CommandException ? e.getMessage() : e);
        }
        runningNames.remove(name.value());
        synchronized (this) {
            System.out.printf(
                    Locale.ROOT,
                    "[%d/%d] %s: %s (%.1f s)%n",
                    ++finishedCount,
                    totalCount,
                    name,
                    summary,
                    (System.nanoTime() - startNanos) / 1e9);
        }
    }

    void throwIfAnyFailed() {
        if (!failedNames.isEmpty()) {
            throw new CommandException(failedNames.size() + " of " + totalCount
                    + " repositories failed; run the command again to retry them");
        }
    }
}
