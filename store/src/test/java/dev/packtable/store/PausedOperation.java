package dev.packtable.store;

import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** An operation on a store of its own, which is paused before one of its calls to the tables. */
final class PausedOperation implements AutoCloseable {
    private final AtomicInteger callCount = new AtomicInteger();
    private final CompletableFuture<Boolean> isPaused = new CompletableFuture<>();
    private final CompletableFuture<Boolean> shouldContinue = new CompletableFuture<>();
    private final RepositoryStore store;
    private final CompletableFuture<?> result;

    /** Returns when the operation has made {@code step} calls, or has finished with fewer. */
    PausedOperation(StoreFixture fixture, int step, Operation operation) {
        store = fixture.createHookedStore(() -> {
            if (!isAnsweringProbes() && callCount.getAndIncrement() >= step) {
                isPaused.complete(true);
                if (!shouldContinue.join()) {
                    throw new UnavailableException("the process was killed");
                }
            }
        });
        result = Tasks.start(StoreFixture.RUNTIME, () -> {
            try {
                operation.run(store);
                return true;
            } finally {
                isPaused.complete(false);
            }
        });
        isPaused.join();
    }

    /** That background task polls, so its calls have no fixed position among the steps. */
    private static boolean isAnsweringProbes() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("confirmUntilClosed")));
    }

    boolean wasPaused() {
        return isPaused.join();
    }

    void finish() {
        shouldContinue.complete(true);
        Tasks.getResult(StoreFixture.RUNTIME, result);
    }

    /** Lets no further call reach the tables. */
    void kill() {
        shouldContinue.complete(false);
    }

    @Override
    public void close() {
        store.close();
    }

    interface Operation {
        void run(RepositoryStore store) throws IOException;
    }
}
