package dev.packtable.store.support;

import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Paces the attempts of one optimistic transaction. Not thread-safe. */
public final class Backoff {
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int MAX_DELAY_MILLIS = 50;

    private final String operation;
    private int attemptCount;

    public Backoff(String operation) {
        this.operation = operation;
    }

    /** Waits a random time before the next attempt, or throws {@link UnavailableException} after too many. */
    public void awaitRetry() {
        if (++attemptCount == MAX_ATTEMPT_COUNT) {
            throw new UnavailableException(operation + " conflicted with other writes " + attemptCount + " times");
        }
        Tasks.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(Math.min(attemptCount, MAX_DELAY_MILLIS))));
    }
}
