package dev.packtable.store.runtime;

import dev.packtable.table.UnavailableException;
import java.time.Duration;

/** Paces the attempts of one optimistic transaction. Not thread-safe. */
public final class Backoff {
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int MAX_DELAY_MILLIS = 50;

    private final StoreRuntime runtime;
    private final String operation;
    private int attemptCount;

    public Backoff(StoreRuntime runtime, String operation) {
        this.runtime = runtime;
        this.operation = operation;
    }

    /** Waits a random time before the next attempt, or throws {@link UnavailableException} after too many. */
    public void awaitRetry() {
        if (++attemptCount == MAX_ATTEMPT_COUNT) {
            throw new UnavailableException(operation + " conflicted with other writes " + attemptCount + " times");
        }
        Tasks.sleep(runtime, Duration.ofMillis(runtime.getRandom().nextInt(Math.min(attemptCount, MAX_DELAY_MILLIS))));
    }
}
