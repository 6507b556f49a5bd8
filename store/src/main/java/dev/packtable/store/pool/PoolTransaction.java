package dev.packtable.store.pool;

import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.StoreRuntime;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The retry loop of every optimistic write to a pool. Not thread-safe. An attempt reads what it needs, and tries to commit a
 * {@link PoolWrite}. After a conflict the loop backs off and runs another attempt, or throws {@link UnavailableException}
 * after too many. An exception of an attempt ends the loop, so a write with an unknown outcome is never repeated.
 */
public final class PoolTransaction {
    private final PushPause pause;
    private boolean isRetry;

    private PoolTransaction(PushPause pause) {
        this.pause = pause;
    }

    /** Repeats {@code attempt} until it has a result. {@code operation} names the transaction in errors. */
    public static <T> T call(StoreRuntime runtime, String operation, Function<PoolTransaction, Optional<T>> attempt) {
        try (PushPause pause = new PushPause()) {
            PoolTransaction transaction = new PoolTransaction(pause);
            for (Backoff backoff = new Backoff(runtime, operation); ; backoff.awaitRetry()) {
                Optional<T> result = attempt.apply(transaction);
                if (result.isPresent()) {
                    return result.get();
                }
                transaction.isRetry = true;
            }
        }
    }

    /** Repeats {@code attempt} until it returns true. */
    public static void run(StoreRuntime runtime, String operation, Predicate<PoolTransaction> attempt) {
        call(runtime, operation, transaction -> attempt.test(transaction) ? Optional.of(true) : Optional.empty());
    }

    /** Returns whether an earlier attempt has run, so that what was read before the transaction is out of date. */
    public boolean isRetry() {
        return isRetry;
    }

    /**
     * Returns whether {@code write}, which conflicts with every push to {@code member}, was applied. Repeated conflicts pause
     * those pushes until the transaction ends.
     */
    public boolean tryCommitPausingPushes(PoolWrite write, MemberId member) {
        return pause.tryCommitInMember(write, member.member());
    }

    /** Like {@link #tryCommitPausingPushes}, for a write that conflicts with the pushes of every member of its pool. */
    public boolean tryCommitPausingPool(PoolWrite write) {
        return pause.tryCommitInPool(write);
    }
}
