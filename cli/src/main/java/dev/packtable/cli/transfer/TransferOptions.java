package dev.packtable.cli.transfer;

import dev.packtable.cli.support.CommandException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The concurrency of a command that transfers many repositories. */
public final class TransferOptions {
    private static final int MAX_JOB_COUNT = 256;
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(500);

    @Option(
            names = "--jobs",
            paramLabel = "N",
            defaultValue = "4",
            description = "Concurrent transfers. Default: ${DEFAULT-VALUE}.")
    private int jobCount;

    public Jobs createJobs() {
        if (jobCount < 1 || jobCount > MAX_JOB_COUNT) {
            throw new CommandException("--jobs must be from 1 to " + MAX_JOB_COUNT + ", not " + jobCount);
        }
        return new Jobs(jobCount, INITIAL_BACKOFF);
    }
}
