package dev.packtable.store.runtime;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.UnaryOperator;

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

    /** Applies {@code task} to {@code state}, and again to the result of {@code refresher} while its state is stale. */
    public <S, T> T retryWhileStale(S state, UnaryOperator<S> refresher, Function<S, T> task) {
        for (S current = state; ; current = refresher.apply(current)) {
            try {
                return task.apply(current);
            } catch (StaleSnapshotException _) {
                awaitRetry();
            }
        }
    }

    /** Repeats {@code task}, which reads its own state, while that is stale. */
    public void runWhileStale(Runnable task) {
        retryWhileStale(task, UnaryOperator.identity(), current -> {
            current.run();
            return current;
        });
    }

    /** Waits a random time before the next attempt, or throws {@link UnavailableException} after too many. */
    public void awaitRetry() {
        if (++attemptCount == MAX_ATTEMPT_COUNT) {
            throw new UnavailableException(operation + " conflicted with other writes " + attemptCount + " times");
        }
        Tasks.sleep(runtime, Duration.ofMillis(runtime.getRandom().nextInt(Math.min(attemptCount, MAX_DELAY_MILLIS))));
    }
}
